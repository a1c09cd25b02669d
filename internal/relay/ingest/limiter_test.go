package ingest

import (
	"testing"
	"time"
)

func TestLimiterDelaysOnlySustainedReads(t *testing.T) {
	var limiter readLimiter
	now := time.Unix(1_000_000, 0)
	requireDelay := func(streamCount int, expected time.Duration) {
		t.Helper()
		actual := max(limiter.recordRead(now, streamCount).Sub(now), 0)
		if actual != expected {
			t.Fatalf("delay with %d streams: expected %s, actual %s", streamCount, expected, actual)
		}
		now = now.Add(actual)
	}
	for streamCount, interval := range map[int]time.Duration{0: minReadInterval, 14: 3500 * time.Microsecond, 100: maxReadInterval} {
		now = now.Add(maxBurstReadCount * maxReadInterval)
		for range 100 {
			requireDelay(streamCount, 0)
			now = now.Add(interval)
		}
		for range maxBurstReadCount - 1 {
			requireDelay(streamCount, 0)
		}
		for range 100 {
			requireDelay(streamCount, interval)
		}
		requireDelay(0, minReadInterval)
	}
}
