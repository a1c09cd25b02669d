package socketowner

import (
	"encoding/binary"
	"errors"
	"math"
	"net/netip"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// socketID mirrors struct inet_diag_sockid. Ports and addresses are big-endian.
type socketID struct {
	LocalPort, RemotePort       [2]byte
	LocalAddress, RemoteAddress [16]byte
	Interface                   uint32
	Cookie                      uint64
}

// diagRequest mirrors struct inet_diag_req_v2 after its netlink header.
type diagRequest struct {
	Header           unix.NlMsghdr
	Family, Protocol uint8
	_                uint16
	States           uint32
	ID               socketID
}

// diagResponse mirrors struct inet_diag_msg after its netlink header.
type diagResponse struct {
	Header unix.NlMsghdr
	_      uint32
	ID     socketID
	_      [3]uint32
	UID    UID
	Inode  uint32
}

// findOwner returns the owner of the TCP socket with the given ends; a zero remote selects a listening
// socket. A socket that its process has closed has inode 0 and may show UID 0, so it has no owner.
func findOwner(local, remote netip.AddrPort) (UID, error) {
	owner, err := queryNetlink(local, remote)
	if err != nil && !errors.Is(err, errNoSocket) {
		// A kernel without the module tcp_diag, or a sandbox, refuses the query.
		return scanProcFiles(local, remote)
	}
	return owner, err
}

func queryNetlink(local, remote netip.AddrPort) (UID, error) {
	request := diagRequest{Family: unix.AF_INET6, Protocol: unix.IPPROTO_TCP, States: math.MaxUint32, ID: socketID{Cookie: math.MaxUint64}}
	request.Header = unix.NlMsghdr{Len: uint32(binary.Size(request)), Type: unix.SOCK_DIAG_BY_FAMILY, Flags: unix.NLM_F_REQUEST}
	if local.Addr().Is4() {
		request.Family = unix.AF_INET
	}
	binary.BigEndian.PutUint16(request.ID.LocalPort[:], local.Port())
	binary.BigEndian.PutUint16(request.ID.RemotePort[:], remote.Port())
	copy(request.ID.LocalAddress[:], local.Addr().AsSlice())
	copy(request.ID.RemoteAddress[:], remote.Addr().AsSlice())
	response, err := sendRequest(request)
	switch {
	case err != nil:
		return 0, err
	case response.Header.Type != unix.SOCK_DIAG_BY_FAMILY:
		return 0, errors.ErrUnsupported
	// Without a connected socket, the kernel returns one that listens on the local port.
	case response.Inode == 0 || response.ID.RemotePort != request.ID.RemotePort:
		return 0, errNoSocket
	}
	return response.UID, nil
}

func sendRequest(request diagRequest) (response diagResponse, err error) {
	encoded, err := binary.Append(nil, binary.NativeEndian, request)
	if err != nil {
		return response, err
	}
	socket, err := unix.Socket(unix.AF_NETLINK, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, unix.NETLINK_SOCK_DIAG)
	if err != nil {
		return response, err
	}
	defer func() { _ = unix.Close(socket) }()
	if err := unix.Sendto(socket, encoded, 0, &unix.SockaddrNetlink{Family: unix.AF_NETLINK}); err != nil {
		return response, err
	}
	buffer := make([]byte, binary.Size(response))
	if _, _, err := unix.Recvfrom(socket, buffer, unix.MSG_DONTWAIT); err != nil { // the kernel responds within Sendto
		return response, err
	}
	_, err = binary.Decode(buffer, binary.NativeEndian, &response)
	return response, err
}

// scanProcFiles takes time in proportion to all sockets of the machine.
func scanProcFiles(local, remote netip.AddrPort) (UID, error) {
	filesystem, err := procfs.NewDefaultFS()
	if err != nil {
		return 0, err
	}
	sockets, err := filesystem.NetTCP() //nolint:staticcheck // its replacement, netlink, has failed
	if err != nil {
		return 0, err
	}
	ipv6Sockets, _ := filesystem.NetTCP6() //nolint:staticcheck // likewise; the file is absent without IPv6
	for _, socket := range append(sockets, ipv6Sockets...) {
		if socket.Inode == 0 || socket.LocalPort != uint64(local.Port()) || socket.RemPort != uint64(remote.Port()) {
			continue
		}
		hasLocalAddress := socket.LocalAddr.IsUnspecified() || socket.LocalAddr.Equal(local.Addr().AsSlice())
		if hasLocalAddress && (!remote.IsValid() || socket.RemAddr.Equal(remote.Addr().AsSlice())) {
			return UID(socket.UID), nil
		}
	}
	return 0, errNoSocket
}
