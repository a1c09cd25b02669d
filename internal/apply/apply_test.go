package apply

import (
	"testing"
	"time"
)

// The session between two resyncs can end with nothing but the second loss.
func TestLossTimerRestartsForEachGeneration(t *testing.T) {
	var timer lossTimer
	start := time.Now()
	actual := [...]time.Duration{timer.recordLoss(1, start), timer.recordLoss(1, start.Add(time.Second)), timer.recordLoss(2, start.Add(time.Hour))}
	if expected := [...]time.Duration{0, time.Second, 0}; actual != expected {
		t.Fatalf("durations of the losses: expected %v, actual %v", expected, actual)
	}
}
