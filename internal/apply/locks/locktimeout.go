package locks

import (
	"slices"
	"time"

	"pgfanout/internal/apply/sessionerror"
	"pgfanout/internal/apply/store"
	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/failure"
	"pgfanout/internal/protocol"
)

const (
	minLockTimeout = 250 * time.Millisecond
	maxLockTimeout = 8 * time.Second
	// RetryDelay is the time for which the queries that were queued run before the next attempt.
	RetryDelay = time.Second
)

// TimeoutError ends a session whose lock request has made other processes wait.
type TimeoutError struct {
	cause    *failure.Error
	wait     *store.LockWait
	lsn      pg.LSN        // the applied position
	Duration time.Duration // that lock waits have cost at that position
}

func (e *TimeoutError) Error() string { return e.cause.Error() }

// ToStop returns the error to report until the position advances.
func (e *TimeoutError) ToStop() *sessionerror.Stop {
	return &sessionerror.Stop{State: protocol.StateBlocked, LSN: e.lsn, IsAtEntry: true, Text: e.Error(), Cause: e.cause}
}

// TimeoutPolicy limits the time for which queries queue behind DDL or TRUNCATE that waits for another
// process. Unlike lock_timeout, it lets a request keep its position while it delays nobody.
//
// No timeout passes a deadlock or one long query, so it stays short in the former, and while a holder remains from the
// previous attempt. Queries that overlap each other are passed only by a timeout above their duration, so otherwise it doubles.
type TimeoutPolicy struct {
	GetAppliedLSN func() pg.LSN

	// The other fields describe the attempts at lsn.
	lsn      pg.LSN
	timeout  time.Duration
	holders  []string // at the last timeout that has doubled
	last     *TimeoutError
	lastTime time.Time
}

// checkWaits returns nil unless the session must release its locks. sessionPIDs has all of its backends.
func (p *TimeoutPolicy) checkWaits(graph *waitGraph, sessionPIDs []int64) *TimeoutError {
	if lsn := p.GetAppliedLSN(); lsn != p.lsn || p.timeout == 0 {
		*p = TimeoutPolicy{GetAppliedLSN: p.GetAppliedLSN, lsn: lsn, timeout: minLockTimeout}
	}
	wait := graph.findExternalWait(minLockTimeout)
	if wait == nil || len(wait.Holders) == 0 {
		return nil
	}
	isWaitFutile := graph.isInTableDeadlock(wait) || hasAnyHolder(wait, p.holders)
	timeout := p.timeout
	if isWaitFutile {
		timeout = minLockTimeout
	}
	if wait.Duration < timeout || !graph.delaysOthers(sessionPIDs, timeout) {
		return nil
	}
	// Only a holder that remains explains the time between two attempts, which can also be an outage or the staging of a copy.
	duration := wait.Duration
	if graph.isInTableDeadlock(wait) {
		duration = timeout
	}
	if p.last != nil && hasAnyHolder(wait, p.last.wait.Holders) {
		duration = p.last.Duration + time.Since(p.lastTime)
	} else if p.last != nil {
		duration += p.last.Duration + RetryDelay
	}
	if !isWaitFutile {
		p.timeout = min(2*p.timeout, maxLockTimeout)
		p.holders = wait.Holders
	}
	p.last = &TimeoutError{cause: graph.describeWait(wait), wait: wait, lsn: p.lsn, Duration: duration}
	p.lastTime = time.Now()
	return p.last
}

func hasAnyHolder(wait *store.LockWait, holders []string) bool {
	return slices.ContainsFunc(wait.Holders, func(holder string) bool { return slices.Contains(holders, holder) })
}

// delaysOthers reports whether a process outside sessionPIDs has waited for minDuration for a table that an own
// backend has locked or requested.
func (g *waitGraph) delaysOthers(sessionPIDs []int64, minDuration time.Duration) bool {
	for pid, wait := range g.waits {
		if wait.IsForTable && wait.Duration >= minDuration && !slices.Contains(sessionPIDs, pid) && slices.ContainsFunc(wait.BlockingPIDs, g.isOwn) {
			return true
		}
	}
	return false
}
