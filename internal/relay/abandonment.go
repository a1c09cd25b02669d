package relay

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"pgfanout/internal/base/task"
	"pgfanout/internal/protocol/credential"
	"pgfanout/internal/publisher/slot"
	"pgfanout/internal/relay/archive"
	"pgfanout/internal/relay/datastore"
	"pgfanout/internal/relay/peers"
)

// A new change log loses every slot, whereas an operator may still mount a volume, restore a data directory or add restore_command.
// A relay therefore starts a new log only when no slot retains the old one. Until then it displays the slots as lost without
// storing that, and an operator's resync stores it.

// lossDecisionTimeout is the time for which a resync waits until a relay without usable data knows whether the slots are lost.
const lossDecisionTimeout = 4 * maxRetryDelay

// unstoredLossError reports that no relay can continue the change log that the slots need.
type unstoredLossError struct{ reason string }

func (e *unstoredLossError) Error() string { return e.reason }

// requireNoRetainingSlot returns nil if a new change log loses nothing.
func (p *replicator) requireNoRetainingSlot(ctx context.Context, polled []peers.Peer) error {
	slots, err := p.slots.ReadSlots(ctx)
	if err != nil || !slices.ContainsFunc(slots, slot.Slot.IsRetainingLog) {
		return err
	}
	// A failure of the archive may end by itself, so it is no loss, and no resync gives up the other slots.
	if errors.Is(p.unusableErr, archive.ErrUnavailable) {
		return fmt.Errorf("%w; to give up all slots instead, remove restore_command and run resync", p.unusableErr)
	}
	if index := slices.IndexFunc(polled, func(peer peers.Peer) bool { return peer.Status.AwaitsArchive }); index >= 0 {
		return fmt.Errorf("%w: relay %s can continue once it can read the archive", errWaitingForPeer, polled[index].Name)
	}
	remedy := "restart a relay with intact data"
	if errors.Is(p.unusableErr, datastore.ErrRemovedWAL) {
		remedy = "give a relay a restore_command that reads that WAL from an archive"
	}
	return &unstoredLossError{fmt.Sprintf("%s; nothing is discarded yet, so %s, or run resync with the operator's credential, which gives up all slots", p.describeLoss(), remedy)}
}

func (p *replicator) describeLoss() string {
	return fmt.Sprintf("no relay has its change log (relay %s: %v)", p.name, p.unusableErr)
}

// findUnstoredLoss returns nil unless the relay waits for an operator to save or give up the slots.
func (r *relay) findUnstoredLoss() *unstoredLossError {
	loss, _ := errors.AsType[*unstoredLossError](r.health.getIngestionState().err)
	return loss
}

// abandonSlots stores an unstored loss for every slot. The credential of one subscription gives up only its own slot.
func (a slotAdministrator) abandonSlots(ctx context.Context, sender caller) error {
	// A relay that has just started has yet to ask the publisher and its peers.
	task.Poll(ctx, minRetryDelay, lossDecisionTimeout, func() bool { return a.checkLogContinues() == nil || a.findUnstoredLoss() != nil })
	if a.findUnstoredLoss() == nil || sender.requireRole(credential.RoleOperator) != nil {
		return nil
	}
	// A peer may have received restore_command or its data since the last attempt.
	if slices.ContainsFunc(a.peers.Poll(ctx), func(peer peers.Peer) bool { return !peer.Status.NeedsRebuild || peer.Status.AwaitsArchive }) {
		return nil
	}
	return a.slots.MarkAllLost(ctx, "no relay has its change log, and a resync has started a new one")
}

// checkLogContinues refuses a new slot in a change log that cannot grow, because that slot would prevent a new log.
func (r *relay) checkLogContinues() error {
	if r.health.getIngestionState().needsRebuild {
		return r.health.newNotReadyError()
	}
	return nil
}
