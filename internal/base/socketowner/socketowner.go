// Package socketowner identifies the operating system user at the other end of a loopback TCP
// connection, as PostgreSQL's peer authentication does for a Unix socket.
package socketowner

import (
	"errors"
	"net"
	"net/netip"
	"os"

	"golang.org/x/sys/unix"
)

// UID identifies an operating system user.
type UID uint32

const rootUID UID = 0

var errNoSocket = errors.New("no process on this machine holds the socket")

// IsClientTrusted reports whether the client of an accepted connection runs as this process's user
// or as root. Both can read the server's files anyway.
func IsClientTrusted(conn net.Conn) bool {
	client, err := findOwner(toAddrPort(conn.RemoteAddr()), toAddrPort(conn.LocalAddr()))
	return err == nil && isTrusted(client, UID(os.Geteuid()))
}

// IsTrustMutual reports whether the server of a dialed connection trusts this process, and itself runs as
// this process's user or as the owner of serverDirectory. Any user can listen on a free port.
func IsTrustMutual(conn net.Conn, serverDirectory string) bool {
	// The server's socket has no owner until it is accepted, so the listening socket is looked up.
	server, err := findOwner(toAddrPort(conn.RemoteAddr()), netip.AddrPort{})
	client := UID(os.Geteuid())
	return err == nil && isTrusted(client, server) && (server == client || isOwner(server, serverDirectory))
}

func isOwner(user UID, path string) bool {
	var status unix.Stat_t
	return unix.Stat(path, &status) == nil && UID(status.Uid) == user
}

func isTrusted(client, server UID) bool { return client == server || client == rootUID }

func toAddrPort(address net.Addr) netip.AddrPort {
	parsed, _ := netip.ParseAddrPort(address.String()) // the zero value matches no socket
	return parsed
}
