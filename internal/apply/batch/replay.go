package batch

import (
	"time"

	"pgfanout/internal/apply/order"
	"pgfanout/internal/apply/plan"
	"pgfanout/internal/apply/sessionerror"
	"pgfanout/internal/apply/target"
	"pgfanout/internal/base/pg"
)

const (
	// uniqueOrderDuration is how long a failed batch raises the plan.UniqueOrder.
	uniqueOrderDuration = 5 * time.Minute
	// After maxRecurrenceCount failures of different batches, each within recurrenceInterval of the
	// last, batches neither merge nor reorder rows for rowByRowDuration.
	maxRecurrenceCount = 3
	recurrenceInterval = 5 * time.Second
	rowByRowDuration   = 30 * time.Second
)

// ReplayPolicy is what the applier has learned from failed batches.
type ReplayPolicy struct {
	Replayed       order.LSNRange // the entries that are applied alone and one row at a time
	lastFailedLSN  pg.LSN         // the end of the last failed batch
	uniqueOrder    plan.UniqueOrder
	expirationTime time.Time // of uniqueOrder

	recurrenceCount    int
	recurrenceDeadline time.Time
	rowByRowEndTime    time.Time
}

func (p *ReplayPolicy) RecordFailure(failure *sessionerror.Replay, now time.Time) {
	isOutdated := target.IsOutdatedModel(failure.Cause)
	// Most first failures are false, and batches in the next order find that out much faster than a replay.
	if !isOutdated && p.getUniqueOrder(now) != plan.UniqueOrderNone || failure.StartLSN <= p.lastFailedLSN {
		p.Replayed = order.LSNRange{StartLSN: failure.StartLSN, EndLSN: failure.EndLSN}
	}
	if isOutdated {
		p.lastFailedLSN = failure.EndLSN
		return
	}
	if failure.StartLSN >= p.lastFailedLSN {
		p.recordRecurrence(now)
	}
	p.lastFailedLSN = failure.EndLSN
	p.uniqueOrder = min(p.getUniqueOrder(now)+1, plan.UniqueOrderByStream)
	p.expirationTime = now.Add(uniqueOrderDuration)
}

// recordRecurrence bounds the cost of any false conflict that no plan.UniqueOrder prevents.
func (p *ReplayPolicy) recordRecurrence(now time.Time) {
	if now.After(p.recurrenceDeadline) {
		p.recurrenceCount = 0
	}
	p.recurrenceCount++
	p.recurrenceDeadline = now.Add(recurrenceInterval)
	if p.recurrenceCount >= maxRecurrenceCount {
		p.rowByRowEndTime = now.Add(rowByRowDuration)
		p.recurrenceDeadline = p.rowByRowEndTime.Add(recurrenceInterval)
	}
}

func (p *ReplayPolicy) isRowByRow(now time.Time) bool { return now.Before(p.rowByRowEndTime) }

func (p *ReplayPolicy) getUniqueOrder(now time.Time) plan.UniqueOrder {
	if now.After(p.expirationTime) {
		return plan.UniqueOrderNone
	}
	return p.uniqueOrder
}
