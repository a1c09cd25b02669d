package apply

import (
	"time"

	"pgfanout/internal/apply/order"
	"pgfanout/internal/apply/plan"
	"pgfanout/internal/base/pg"
)

// uniqueOrderDuration is how long a failed batch raises the plan.UniqueOrder.
const uniqueOrderDuration = 5 * time.Minute

// replayPolicy is what the applier has learned from failed batches.
type replayPolicy struct {
	replayed       order.LSNRange // the entries that are applied alone and one row at a time
	lastFailedLSN  pg.LSN         // the end of the last failed batch
	uniqueOrder    plan.UniqueOrder
	expirationTime time.Time // of uniqueOrder
}

func (p *replayPolicy) recordFailure(failure *replayError, now time.Time) {
	// Most first failures are false, and batches in the next order find that out much faster than a replay.
	if p.getUniqueOrder(now) != plan.UniqueOrderNone || failure.startLSN <= p.lastFailedLSN {
		p.replayed = order.LSNRange{StartLSN: failure.startLSN, EndLSN: failure.endLSN}
	}
	p.lastFailedLSN = failure.endLSN
	p.uniqueOrder = min(p.getUniqueOrder(now)+1, plan.UniqueOrderByStream)
	p.expirationTime = now.Add(uniqueOrderDuration)
}

func (p *replayPolicy) getUniqueOrder(now time.Time) plan.UniqueOrder {
	if now.After(p.expirationTime) {
		return plan.UniqueOrderNone
	}
	return p.uniqueOrder
}
