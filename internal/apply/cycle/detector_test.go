package cycle

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/entry"
	"pgfanout/internal/format/failure"
	"pgfanout/internal/format/schema"
)

var testTable = (&schema.Table{Name: schema.TableName{Namespace: "public", Name: "item"}}).Seal()

// observeCommit passes a transaction with rowCount rows that is committed and received at the time elapsed.
func observeCommit(detector *Detector, elapsed time.Duration, rowCount int) (time.Duration, error) {
	header := entry.Header{Kind: entry.Commit, Time: pg.Timestamp(elapsed.Microseconds())}
	messages := entry.AppendBegin(nil, &header)
	for index := range rowCount {
		start := len(messages)
		messages = entry.FinishMessage(entry.AppendValue(entry.StartRow(messages, entry.MessageInsert, testTable.ID), fmt.Append(nil, index)), start)
	}
	return detector.ObserveMessages(entry.AppendEnd(messages), header.Time.ToTime())
}

func createDetector(t *testing.T) *Detector {
	detector := &Detector{}
	if err := detector.SetRoute(Route{id: 1}); err != nil {
		t.Fatal(err)
	}
	return detector
}

func TestDetectorEndsCycle(t *testing.T) {
	for name, test := range map[string]struct {
		latency, jitter, period     time.Duration
		applierCount, addedRowCount int
		maxRoundCount               int
	}{
		"fast":           {time.Millisecond, 20 * time.Millisecond, 0, 1, 0, 40},
		"slow":           {time.Minute, time.Second, 0, 1, 0, 1000},
		"periodic flush": {time.Millisecond, 20 * time.Millisecond, flushPeriod, 1, 0, 40},
		"growing":        {time.Millisecond, 20 * time.Millisecond, 0, 1, 10, 80},
		"two appliers":   {10 * time.Millisecond, 20 * time.Millisecond, 0, 2, 0, 100000},
	} {
		t.Run(name, func(t *testing.T) {
			detectors := []*Detector{createDetector(t), createDetector(t)}
			var elapsed time.Duration
			for round := range test.maxRoundCount {
				detector := detectors[round%test.applierCount]
				delay, err := observeCommit(detector, elapsed, 1+round*test.addedRowCount)
				if failure.HasCode(err, failure.CodeReplicationCycle) {
					t.Logf("rounds: %d", round)
					if detector.SetRoute(Route{id: 1}) == nil || detector.SetRoute(Route{id: 2}) != nil {
						t.Error("expected the failure to last exactly as long as the route")
					}
					return
				}
				elapsed = (elapsed + delay + test.latency + rand.N(test.jitter)).Truncate(test.period) + test.period
			}
			t.Errorf("expected a cycle within %d rounds", test.maxRoundCount)
		})
	}
}

func TestDetectorProbesOnlyTablesWithBuiltInOrigin(t *testing.T) {
	for _, isAcyclic := range []bool{false, true} {
		detector := &Detector{}
		err := detector.SetRoute(Route{id: 1, isAcyclic: map[string]bool{testTable.Name.Quote(): isAcyclic}})
		if err == nil {
			_, err = detector.ObserveMessages(entry.AppendTable(nil, testTable), time.Time{})
		}
		// The writer awaits each change on the subscriber, and then repeats it.
		var elapsed, delay, totalDelay time.Duration
		for ; err == nil && elapsed < time.Hour; elapsed += delay + time.Second {
			delay, err = observeCommit(detector, elapsed, 1)
			totalDelay += delay
		}
		if failure.HasCode(err, failure.CodeReplicationCycle) == isAcyclic || (totalDelay == 0) != isAcyclic {
			t.Errorf("isAcyclic = %t: unexpected total delay %s or error %v", isAcyclic, totalDelay, err)
		}
	}
}

func TestDetectorAcceptsRepeatedChanges(t *testing.T) {
	for name, getInterval := range map[string]func(round int) time.Duration{
		"periodic": func(int) time.Duration { return time.Second },
		"random":   func(int) time.Duration { return time.Duration(rand.ExpFloat64() * float64(time.Second/5)) },
		"backoff":  func(round int) time.Duration { return 10 * time.Millisecond << (round % 8) },
	} {
		t.Run(name, func(t *testing.T) {
			detector := createDetector(t)
			var elapsed, totalDelay time.Duration
			for round := 0; elapsed < 12*time.Hour; round++ {
				delay, err := observeCommit(detector, elapsed, 1)
				if err != nil {
					t.Fatal(err)
				}
				totalDelay += delay
				elapsed += getInterval(round)
			}
			t.Logf("total delay: %s", totalDelay)
			if totalDelay > elapsed/100 {
				t.Errorf("expected delays of at most 1%% of %s, actual %s", elapsed, totalDelay)
			}
		})
	}
}
