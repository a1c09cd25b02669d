package ingest

import "time"

// A read that reaches the end of the publisher's WAL wakes the decoder and costs one write for each
// stream, whatever its size. After a burst of maxBurstReadCount, such reads are therefore spaced by an
// interval that grows with the number of streams. See journal/relay-ingestion.md.
const (
	maxBurstReadCount     = 16
	readIntervalPerStream = 250 * time.Microsecond
	minReadInterval       = 2 * time.Millisecond
	maxReadInterval       = 10 * time.Millisecond
)

// readLimiter is a token bucket. The zero value is full.
type readLimiter struct {
	fullAt time.Time // when the bucket is full again
}

// recordRead takes a token, and returns the time at which the next one is available. That may have
// passed, and is at most one interval after now.
func (l *readLimiter) recordRead(now time.Time, streamCount int) time.Time {
	interval := min(max(time.Duration(streamCount)*readIntervalPerStream, minReadInterval), maxReadInterval)
	burstDuration := (maxBurstReadCount - 1) * interval
	l.fullAt = now.Add(min(max(l.fullAt.Sub(now), 0), burstDuration) + interval)
	return l.fullAt.Add(-burstDuration)
}
