package apply

import (
	"time"

	"pgfanout/internal/apply/connection"
	"pgfanout/internal/apply/order"
	"pgfanout/internal/apply/status"
	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/failure"
	"pgfanout/internal/protocol"
)

const (
	// An operator's repair takes effect within seconds.
	minStopRetryDelay = time.Second
	maxStopRetryDelay = 8 * time.Second
	// backoffDivisor relates a delay to the time for which sessions have been failing.
	backoffDivisor = 10
	// Retrying is unlikely to help after loopLength equal errors in open streams, and minLoopDuration without progress.
	loopLength      = 3
	minLoopDuration = 5 * time.Second
)

// retryPolicy tracks the consecutive sessions that failed without progress.
type retryPolicy struct {
	last           status.FailedSession
	firstFailureAt time.Time
	repeatCount    int // of the last error, in sessions that had a stream
}

func (r *retryPolicy) recordFailure(next status.FailedSession) {
	if next.HasAdvanced || next.State != r.last.State {
		*r = retryPolicy{firstFailureAt: next.EndTime}
	}
	if next.Text != r.last.Text {
		r.repeatCount = 0
	}
	if next.HadStream {
		r.repeatCount++
	}
	r.last = next
}

// isLooping reports whether an error that looks transient recurs although both connections succeed.
func (r *retryPolicy) isLooping() bool {
	return r.last.State == protocol.StateDisconnected && !r.last.IsSourceUnavailable && r.repeatCount >= loopLength &&
		r.last.EndTime.Sub(r.firstFailureAt) >= minLoopDuration
}

// getDelay returns the time until the next session. At most about half of the time is spent on a
// transaction or copy that keeps failing.
func (r *retryPolicy) getDelay() time.Duration {
	if r.last.State == protocol.StateDisconnected && r.last.HasAdvanced && r.getSessionDuration() >= minStopRetryDelay {
		return 0 // the next relay is probably ready
	}
	backoff := r.last.EndTime.Sub(r.firstFailureAt) / backoffDivisor
	if r.last.State == protocol.StateLost || r.last.State == protocol.StateDisconnected && !r.isLooping() {
		return min(max(backoff, connection.MinReconnectDelay), connection.MaxReconnectDelay)
	}
	delay := min(max(backoff, minStopRetryDelay), maxStopRetryDelay)
	if r.last.HasAdvanced {
		return delay
	}
	return max(delay, min(r.getSessionDuration(), time.Minute))
}

// getRecurrenceDeadline returns the time by which the next session fails if the error recurs, or the
// zero time if the error has not been recurring. Until then the subscription does not count as streaming.
func (r *retryPolicy) getRecurrenceDeadline() time.Time {
	if r.repeatCount < 2 {
		return time.Time{}
	}
	return r.last.EndTime.Add(r.getDelay() + 2*r.getSessionDuration() + time.Second)
}

func (r *retryPolicy) getSessionDuration() time.Duration { return r.last.EndTime.Sub(r.last.StartTime) }

// restartLimiter detects restarts that recur without progress.
type restartLimiter struct {
	position      pg.LSN // the applied position at the counted restarts
	firstTime     time.Time
	countsByCause map[string]int
	loopError     error // stays the same while several causes alternate
}

// recordRestart returns the error to report instead of restarting at once, or nil. wasIdle reports that the
// session has applied all entries.
func (l *restartLimiter) recordRestart(restart *order.Restart, position pg.LSN, wasIdle bool, now time.Time) error {
	if wasIdle || position != l.position || l.countsByCause == nil {
		*l = restartLimiter{position: position, firstTime: now, countsByCause: map[string]int{}}
	}
	if restart.IsBounded {
		return nil
	}
	l.countsByCause[restart.Cause]++
	if l.countsByCause[restart.Cause] < loopLength || now.Sub(l.firstTime) < minLoopDuration {
		return nil
	}
	if l.loopError == nil {
		l.loopError = failure.New(failure.CodeRepeatedError, "every attempt to continue after LSN %s restarts: %s", position, restart.Cause)
	}
	return l.loopError
}
