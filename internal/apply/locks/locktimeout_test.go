package locks

import (
	"testing"
	"time"

	"pgfanout/internal/apply/store"
	"pgfanout/internal/base/pg"
)

// measureTimeout returns the time for which a reader queues behind the applier's request before that is withdrawn.
func measureTimeout(policy *TimeoutPolicy, holder string) (duration time.Duration) {
	const ownPID, holderPID, readerPID = 1, 2, 3
	for duration = minLockTimeout / 2; duration < time.Minute; duration *= 2 {
		graph := &waitGraph{ownPIDs: []int64{ownPID}, waits: map[int64]*store.LockWait{
			ownPID:    {Duration: duration, BlockingPIDs: []int64{holderPID}, Holders: []string{holder}},
			readerPID: {Duration: duration, BlockingPIDs: []int64{ownPID}, IsForTable: true},
		}}
		if policy.checkWaits(graph, graph.ownPIDs) != nil {
			break
		}
	}
	return duration
}

func TestLockTimeoutGrowsOnlyForChangingHolders(t *testing.T) {
	var lsn pg.LSN
	policy := &TimeoutPolicy{GetAppliedLSN: func() pg.LSN { return lsn }}
	for index, attempt := range []struct {
		lsn            pg.LSN
		holder         string
		expectedFactor time.Duration
	}{{8, "report", 1}, {8, "report", 1}, {8, "report", 1}, {8, "a", 2}, {8, "b", 4}, {8, "b", 1}, {8, "c", 8}, {16, "d", 1}} {
		lsn = attempt.lsn
		if expected, actual := attempt.expectedFactor*minLockTimeout, measureTimeout(policy, attempt.holder); actual != expected {
			t.Errorf("timeout of attempt %d: expected %s, actual %s", index, expected, actual)
		}
	}
}

func TestOutageBetweenAttemptsCountsOnlyForRemainingHolder(t *testing.T) {
	for holder, expectsReport := range map[string]bool{"first": true, "second": false} {
		policy := &TimeoutPolicy{GetAppliedLSN: func() pg.LSN { return 0 }}
		measureTimeout(policy, "first")
		policy.lastTime = policy.lastTime.Add(-time.Minute)
		if measureTimeout(policy, holder); policy.last.Duration >= StallReportDelay != expectsReport {
			t.Errorf("holder %s: expected a report: %t, actual duration %s", holder, expectsReport, policy.last.Duration)
		}
	}
}
