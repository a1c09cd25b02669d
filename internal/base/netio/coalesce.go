package netio

import (
	"crypto/tls"
	"errors"
	"os"
	"syscall"
	"time"
)

// CoalescingReader is a TimeoutReader whose reads return all data that has arrived. A read from a
// tls.Conn alone returns one record, so its caller cannot tell whether a backlog remains.
type CoalescingReader struct{ TimeoutReader }

func (r CoalescingReader) Read(dst []byte) (int, error) {
	size, err := r.TimeoutReader.Read(dst)
	secure, isTLS := r.Conn.(*tls.Conn)
	for isTLS && err == nil && size < len(dst) {
		// With an expired deadline, a read returns only a record that the TLS layer has buffered.
		var readSize int
		readSize, err = TimeoutReader{Conn: secure, Timeout: -time.Second}.Read(dst[size:])
		if errors.Is(err, os.ErrDeadlineExceeded) {
			if size += readSize; !hasUnreadData(secure) {
				return size, nil
			}
			readSize, err = r.TimeoutReader.Read(dst[size:])
		}
		size += readSize
	}
	return size, err
}

// hasUnreadData reports whether the socket of conn holds data. The next read reports any error.
func hasUnreadData(conn *tls.Conn) bool {
	return controlSocket(conn, func(descriptor int) error {
		var first [1]byte
		_, _, err := syscall.Recvfrom(descriptor, first[:], syscall.MSG_PEEK) // the socket is non-blocking
		return err
	}) == nil
}
