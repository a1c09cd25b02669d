package netio

import (
	"errors"
	"net"
	"time"

	"golang.org/x/sys/unix"
)

// SetAcknowledgmentTimeout makes a TCP connection fail once the peer's kernel has acknowledged nothing for
// timeout. Otherwise the retransmission delay doubles, and a partition can cost twice its duration. The
// peer must read promptly, because a full receive buffer counts too.
func SetAcknowledgmentTimeout(conn net.Conn, timeout time.Duration) error {
	err := controlSocket(conn, func(descriptor int) error {
		return errors.Join(
			unix.SetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(timeout.Milliseconds())),
			unix.SetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_KEEPIDLE, 1),
			unix.SetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_KEEPINTVL, 1),
		)
	})
	if errors.Is(err, errors.ErrUnsupported) {
		return nil
	}
	return err
}
