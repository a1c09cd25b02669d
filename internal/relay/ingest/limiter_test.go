package ingest

import (
	"testing"
	"time"
)

func TestReadsAreDelayedOnlyAtHighRates(t *testing.T) {
	var limiter readLimiter
	now := time.Now()
	for _, step := range []struct {
		messageRate, streamCount int
		expected                 time.Duration
	}{
		{2000, 14, 0},
		{2000, 100, maxReadInterval},
		{20_000, 14, 3500 * time.Microsecond},
		{20_000, 1, minReadInterval},
		{3000, 1, 0},
		{10, 100, 0},
	} {
		var actual time.Duration
		for range step.messageRate {
			now = now.Add(time.Second / time.Duration(step.messageRate))
			actual = limiter.recordRead(now, 1, step.streamCount)
		}
		if actual != step.expected {
			t.Errorf("%d messages a second, %d streams: expected a delay of %s, actual %s", step.messageRate, step.streamCount, step.expected, actual)
		}
	}
}
