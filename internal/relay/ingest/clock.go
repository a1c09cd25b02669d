package ingest

import (
	"time"

	"pgfanout/internal/base/pg"
)

const (
	// flushSampleInterval is the resolution of heartbeatClock. With maxFlushSampleCount it covers a day of lag.
	flushSampleInterval = time.Second
	maxFlushSampleCount = 86400
)

// flushSample is the publisher's flush position at a time.
type flushSample struct {
	lsn  pg.LSN
	time time.Time
}

// heartbeatClock gives a heartbeat the time at which the publisher was at its position, so that the lag
// of a subscriber includes that of its relay.
type heartbeatClock struct {
	pending []flushSample // ascending; the decoder has reached none of them
}

func (c *heartbeatClock) getTime(decodedLSN pg.LSN, latest flushSample) time.Time {
	if count := len(c.pending); count == 0 || count < maxFlushSampleCount && latest.time.Sub(c.pending[count-1].time) >= flushSampleInterval {
		c.pending = append(c.pending, latest)
	}
	for len(c.pending) > 0 && c.pending[0].lsn <= decodedLSN {
		c.pending = c.pending[1:]
	}
	if len(c.pending) == 0 {
		return latest.time
	}
	return c.pending[0].time
}
