// Package netio detects silent network peers, and pauses receiving without wake-ups.
package netio

import (
	"net"
	"time"
)

// TimeoutReader fails a read that receives nothing for Timeout. Time between reads does not count,
// so the caller can apply backpressure indefinitely.
type TimeoutReader struct {
	Conn    net.Conn
	Timeout time.Duration
}

func (r TimeoutReader) Read(dst []byte) (int, error) {
	if err := r.Conn.SetReadDeadline(time.Now().Add(r.Timeout)); err != nil {
		return 0, err
	}
	return r.Conn.Read(dst)
}
