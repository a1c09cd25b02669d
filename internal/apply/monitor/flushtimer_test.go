package monitor

import (
	"testing"
	"time"
)

func TestFlushTimerIgnoresRoundTripsAndOutliers(t *testing.T) {
	t.Parallel()
	var timer flushTimer
	const roundTripTime = 5 * time.Millisecond
	timer.addSample(roundTripTime+maxFastFlushTime/2, roundTripTime)
	for count := 1; count <= flushSampleCount; count++ {
		if actual, expected := timer.addSample(roundTripTime+2*maxFastFlushTime, roundTripTime), count < flushSampleCount; actual != expected {
			t.Fatalf("isFast after %d slow samples: expected %t, actual %t", count, expected, actual)
		}
	}
}
