package slot

import (
	"cmp"
	"fmt"
	"slices"

	"pgfanout/internal/base/pg"
)

// RelayLog describes the change log of one relay.
type RelayLog struct {
	Name       string `json:"name"`
	Floor      pg.LSN `json:"floor"`
	SyncedLSN  pg.LSN `json:"synced_lsn"` // the durable end
	MaxLogSize int64  `json:"max_log_size"`
}

// hasPriorityOver orders relays by MaxLogSize, then by Name. A relay leaves a range only to a peer that
// has priority over it, so two relays never delete a range because each saw the other hold it.
func (r RelayLog) hasPriorityOver(other RelayLog) bool {
	return cmp.Or(cmp.Compare(r.MaxLogSize, other.MaxLogSize), cmp.Compare(r.Name, other.Name)) > 0
}

// RetentionInput is what one relay knows when it decides on retention.
type RetentionInput struct {
	// Slots holds every slot as it is durably stored.
	Slots []Slot
	Local RelayLog
	// Peers holds the other relays that answered. HasUnreachablePeer is true if any did not.
	Peers              []RelayLog
	HasUnreachablePeer bool
	// EndLSN is the position from which lag is measured.
	EndLSN     pg.LSN
	MaxSlotLag int64
	// SizeFloor is the lowest floor at which the local log fits in Local.MaxLogSize.
	SizeFloor pg.LSN
	// OldestActiveLSN is the position from which a new copy reads the log, or 0 if it is unknown. The log
	// is retained from there unless it exceeds its size, in which case new copies must wait.
	OldestActiveLSN pg.LSN
	// ReleaseLSN is the position, well within the limits, up to which a slot at a limit gives up the log that its subscriber has confirmed.
	ReleaseLSN pg.LSN
}

// RetentionPlan is the result of PlanRetention.
type RetentionPlan struct {
	// Lost holds the slots that must be stored as lost. They retain their log until a later
	// RetentionInput shows them as lost.
	Lost []Slot
	// Released holds the slots whose RestartLSN must be raised instead. Their subscribers use two-phase commit, and so
	// need only the verdicts of the transactions that they have prepared.
	Released []Slot
	// DeleteBefore is the position below which the local log may be deleted at once.
	DeleteBefore pg.LSN
}

// PlanRetention decides which slots are lost and how much of the local log is obsolete.
func PlanRetention(input RetentionInput) RetentionPlan {
	plan := RetentionPlan{DeleteBefore: max(input.OldestActiveLSN, input.SizeFloor)}
	for _, current := range input.Slots {
		if !current.IsRetainingLog() {
			continue
		}
		retainedLSN := current.RestartLSN
		if input.isHeldByPeer(current) {
			retainedLSN = max(retainedLSN, input.SizeFloor)
		}
		plan.DeleteBefore = min(plan.DeleteBefore, retainedLSN)
		reason := input.findLossReason(current)
		if reason == "" {
			continue
		}
		released := current
		released.RestartLSN = min(current.ConfirmedLSN, input.ReleaseLSN)
		if current.IsTwoPhase && released.RestartLSN > current.RestartLSN && input.findLossReason(released) == "" {
			plan.Released = append(plan.Released, released)
		} else {
			plan.Lost = append(plan.Lost, current.MarkLost(reason, current.RestartLSN))
		}
	}
	return plan
}

// isHeldByPeer reports whether a peer durably holds the part of the slot's log below SizeFloor.
func (input *RetentionInput) isHeldByPeer(current Slot) bool {
	return slices.ContainsFunc(input.Peers, func(peer RelayLog) bool {
		return peer.hasPriorityOver(input.Local) && peer.Floor <= current.RestartLSN && peer.SyncedLSN >= input.SizeFloor
	})
}

// findLossReason returns the reason for which a slot is lost, or an empty string.
func (input *RetentionInput) findLossReason(current Slot) string {
	restartLSN := current.RestartLSN
	switch startLSN := current.GetLagStartLSN(); {
	case input.EndLSN > startLSN && uint64(input.EndLSN-startLSN) > uint64(input.MaxSlotLag):
		return fmt.Sprintf("its position %s is %d bytes behind LSN %s, which exceeds max_slot_lag = %d",
			startLSN, uint64(input.EndLSN-startLSN), input.EndLSN, input.MaxSlotLag)
	case restartLSN < input.Local.Floor:
		// The local log is of no use to the slot until a peer has served it up to the local floor.
		if input.HasUnreachablePeer || slices.ContainsFunc(input.Peers, func(peer RelayLog) bool { return peer.Floor <= restartLSN }) {
			return ""
		}
		return fmt.Sprintf("no relay has the change log at restart_lsn %s; the log of relay %q starts at %s",
			restartLSN, input.Local.Name, input.Local.Floor)
	case restartLSN < input.SizeFloor && !input.isHeldByPeer(current):
		return fmt.Sprintf("the change log from restart_lsn %s exceeds max_log_size = %d on relay %q",
			restartLSN, input.Local.MaxLogSize, input.Local.Name)
	}
	return ""
}
