package slotstore

import (
	"fmt"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/publisher/slot"
)

// recoverErasedProgress reconciles a slot of a promoted standby with its last value on the former
// primary, whose WAL after forkLSN is erased. The log may already be deleted up to that value.
func recoverErasedProgress(current, former slot.Slot, forkLSN pg.LSN) slot.Slot {
	switch {
	case current.Generation != former.Generation || current.ConfirmedLSN > forkLSN:
		return current
	case former.State == slot.StateLost:
		return current.MarkLost(former.LostReason, former.LostLSN)
	case former.ConfirmedLSN > forkLSN:
		return current.MarkLost(DescribeErasedPosition(former.ConfirmedLSN, forkLSN), forkLSN)
	default:
		next, _ := current.Advance(former.Generation, former.RestartLSN, former.ConfirmedLSN) // a lost slot is returned unchanged
		return next
	}
}

// DescribeErasedPosition returns the reason for which a subscriber that is ahead of a failover is lost.
func DescribeErasedPosition(appliedLSN, forkLSN pg.LSN) string {
	return fmt.Sprintf("the subscriber applied LSN %s, but a failover of the publisher erased the WAL after %s", appliedLSN, forkLSN)
}
