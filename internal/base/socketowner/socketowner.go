// Package socketowner identifies the operating system user at the other end of a loopback TCP
// connection, as PostgreSQL's peer authentication does for a Unix socket.
package socketowner

import (
	"errors"
	"net"
	"net/netip"
	"os"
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

// IsTrustedByServer reports what IsClientTrusted returns at the other end of a dialed connection.
func IsTrustedByServer(conn net.Conn) bool {
	// The server's socket has no owner until it is accepted, so the listening socket is looked up.
	server, err := findOwner(toAddrPort(conn.RemoteAddr()), netip.AddrPort{})
	return err == nil && isTrusted(UID(os.Geteuid()), server)
}

func isTrusted(client, server UID) bool { return client == server || client == rootUID }

func toAddrPort(address net.Addr) netip.AddrPort {
	parsed, _ := netip.ParseAddrPort(address.String()) // the zero value matches no socket
	return parsed
}
