package slot

import (
	"testing"
	"time"

	"pgfanout/internal/base/pg"
)

func TestShouldWrite(t *testing.T) {
	current := Slot{Generation: 1, State: StateActive, RestartLSN: 100, ConfirmedLSN: 200}
	for name, test := range map[string]struct {
		activityLSN, restartLSN, confirmedLSN pg.LSN
		isDue, expected                       bool
	}{
		"only the relays' own WAL":       {activityLSN: 90, restartLSN: 300, confirmedLSN: 300, isDue: true},
		"restart_lsn awaits a verdict":   {activityLSN: 150, restartLSN: 100, confirmedLSN: 300, isDue: true},
		"restart_lsn passes transaction": {activityLSN: 150, restartLSN: 200, confirmedLSN: 200, isDue: true, expected: true},
		"transaction":                    {activityLSN: 250, confirmedLSN: 300, isDue: true, expected: true},
		"transaction, not due":           {activityLSN: 250, confirmedLSN: 300},
		"large advance":                  {confirmedLSN: 1200, expected: true},
	} {
		next, _ := current.Advance(1, test.restartLSN, pg.Position{LSN: test.confirmedLSN})
		policy := WritePolicy{ActivityLSN: test.activityLSN, IsDue: test.isDue, MinDistance: 1000}
		if actual := policy.ShouldWrite(current, next); actual != test.expected {
			t.Errorf("%s: expected %t, actual %t", name, test.expected, actual)
		}
	}
}

func TestWriteCountDuringOneDayOfTransaction(t *testing.T) {
	writeCount := 0
	var writtenAt time.Duration
	for age := time.Duration(0); age < 24*time.Hour; age += time.Second {
		if interval, _ := GetWriteLimits(age, 1<<30); age-writtenAt >= interval {
			writtenAt = age
			writeCount++
		}
	}
	if writeCount > 50 {
		t.Fatalf("expected at most 50 writes, actual %d", writeCount)
	}
}
