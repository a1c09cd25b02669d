package ingest

import "time"

// A read that reaches the end of the publisher's WAL wakes the decoder and costs one write for each
// stream, whatever its size. Such reads are spaced only while the publisher sends so many messages that a
// read for each would exceed maxReadRate or maxWriteRate. See journal/decisions/relay-ingestion.md.
const (
	maxReadRate           = 4000 // a second
	maxWriteRate          = 50_000
	rateWindow            = 100 * time.Millisecond
	readIntervalPerStream = 250 * time.Microsecond
	minReadInterval       = 2 * time.Millisecond
	maxReadInterval       = 10 * time.Millisecond
)

// readLimiter measures the rate of WAL messages. The zero value does not delay reads.
type readLimiter struct {
	windowStart        time.Time
	windowMessageCount int
	messageRate        float64 // in the previous window
}

// recordRead returns the delay after a read that has reached the end of WAL with messageCount messages.
func (l *readLimiter) recordRead(now time.Time, messageCount, streamCount int) time.Duration {
	l.windowMessageCount += messageCount
	if elapsed := now.Sub(l.windowStart); elapsed >= rateWindow {
		*l = readLimiter{windowStart: now, messageRate: float64(l.windowMessageCount) / elapsed.Seconds()}
	}
	if l.messageRate <= maxReadRate && l.messageRate*float64(streamCount) <= maxWriteRate {
		return 0
	}
	return min(max(time.Duration(streamCount)*readIntervalPerStream, minReadInterval), maxReadInterval)
}
