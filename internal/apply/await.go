package apply

import (
	"runtime"
	"time"

	"pgfanout/internal/apply/pipeline"
	"pgfanout/internal/apply/plan"
	"pgfanout/internal/config"
)

const (
	// busyWaitTime is how long the backend that commits next polls before it sleeps. It covers the flush
	// of a fast disk; beside that of a slow one, a wake-up is negligible.
	busyWaitTime = time.Millisecond
	// minBusyWaitCPUCount is the number of cores from which busy_wait is on by default. It raises the rate of
	// verdicts by 10 to 20% where a core is idle, and lowers it by 18% on two cores. Set it for a large
	// subscriber whose applier runs on a small machine (journal/applier-handover.md).
	minBusyWaitCPUCount = 8
)

func getPollTime(subscription *config.Subscription) time.Duration {
	isEnabled := runtime.NumCPU() >= minBusyWaitCPUCount
	if subscription.BusyWait != nil {
		isEnabled = *subscription.BusyWait
	}
	if isEnabled {
		return busyWaitTime
	}
	return 0
}

// queueAwait queues a wait for point, given that passed has passed, and returns the point that has
// passed afterwards. last is the latest point that the waiting transaction awaits.
//
// A backend wakes the waiters for its lock before it goes on, which would delay its verdict. So they
// sleep until a job has finished instead: that of point, or, if they need it at once, the one before.
func (s *session) queueAwait(conn *pipeline.Conn, passed, point, last plan.Point) plan.Point {
	if point <= passed {
		return passed
	}
	sequence := point.GetSequence()
	verdict := s.verdicts[sequence%int64(len(s.verdicts))]
	var pollTime time.Duration
	if verdict != nil && sequence == last.GetSequence() {
		pollTime = s.pollTime
	}
	if plan.GetCommitPoint(sequence) > passed {
		s.store.ID.QueueAwaitCommit(conn, sequence, min(sequence, last.GetSequence()-1), pollTime)
	}
	if verdict == nil {
		return plan.GetVerdictPoint(sequence)
	}
	if point.IsVerdict() {
		s.store.ID.QueueAwaitVerdict(conn, verdict, pollTime)
	}
	return point
}
