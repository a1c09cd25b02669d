package protocol

import (
	"errors"
	"fmt"
	"net"
	"os"
	"time"

	"pgfanout/internal/base/netio"
)

const (
	// suspicionTimeout, plus two round trips, is the silence after which a client looks for another relay.
	suspicionTimeout = 2 * KeepaliveInterval
	// confirmationTimeout, plus a round trip, is the time in which the relay can still send what that one has.
	confirmationTimeout = 100 * time.Millisecond
)

// silenceReader fails a read that receives nothing for ReadTimeout, or earlier if another relay has
// changes that this one should have sent. Time between reads does not count.
type silenceReader struct {
	conn           net.Conn
	roundTripTime  time.Duration
	keepaliveDelay time.Duration // see StreamInfo; extends both timeouts
	hasAlternative func() bool   // may be nil
}

func (r *silenceReader) Read(dst []byte) (int, error) {
	startedAt := time.Now().Add(r.keepaliveDelay)
	timeout := r.keepaliveDelay + min(suspicionTimeout+2*r.roundTripTime, ReadTimeout)
	// The last read starts after the decision, so a pause of this process does not count against the relay.
	for isLast := false; ; timeout = confirmationTimeout + r.roundTripTime {
		size, err := netio.TimeoutReader{Conn: r.conn, Timeout: timeout}.Read(dst)
		switch {
		case !errors.Is(err, os.ErrDeadlineExceeded):
			return size, err
		case size > 0:
			return size, nil
		case isLast:
			return 0, fmt.Errorf("the stream is silent: %w", os.ErrDeadlineExceeded)
		}
		isLast = time.Since(startedAt) >= ReadTimeout-confirmationTimeout || (r.hasAlternative != nil && r.hasAlternative())
	}
}

// SetAlternative sets the function that tells Receive whether a silent stream should be abandoned before
// ReadTimeout. It must not be called during Receive.
func (s *Stream) SetAlternative(hasAlternative func() bool) { s.source.hasAlternative = hasAlternative }
