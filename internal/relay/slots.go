package relay

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/jackc/pgx/v5"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/base/sqlconn"
	"pgfanout/internal/protocol"
	"pgfanout/internal/publisher/slot"
	"pgfanout/internal/relay/hosts"
)

// refreshTimeout limits the time for which an applier's request waits for the publisher, when the
// local copy of the slots may suffice.
const refreshTimeout = time.Second

// slotAdministrator performs the requests on a slot that need no change log.
type slotAdministrator struct{ *relay }

// checkSlot returns a *slot.LostError unless a subscriber of the given generation may use the slot. It
// refuses only after it has read the table, unless the local copy proves the loss.
func (a slotAdministrator) checkSlot(ctx context.Context, name string, generation int64, appliedLSN pg.LSN) error {
	readLSN := a.slots.GetReadLSN()
	local := a.slots.GetSlot(name)
	if local.CheckStarted(generation) == nil {
		return a.supervisor.findLossOnPeer(name, generation)
	}
	ctx, cancel := context.WithTimeout(ctx, refreshTimeout)
	defer cancel()
	_, err := a.slots.Update(ctx, name, func(current slot.Slot) (slot.Slot, error) { return current, current.CheckStarted(generation) })
	if _, isLost := errors.AsType[*slot.LostError](err); err == nil || isLost {
		return err
	}
	// A copy that was read before the subscriber's position may describe an earlier slot of that name.
	if local.Generation >= generation && appliedLSN != 0 && appliedLSN < readLSN {
		return cmp.Or(local.CheckGeneration(generation), err)
	}
	return err
}

func (a slotAdministrator) acceptReport(ctx context.Context, report protocol.Report) error {
	if _, err := a.config.findSubscription(report.Subscription); err != nil {
		return err
	}
	// The report of a lost slot lists its in-doubt transactions.
	a.slots.RecordReport(report)
	if report.Generation == 0 || a.checkEpoch(report.FollowedEpoch) != nil {
		return nil
	}
	return a.checkSlot(ctx, report.Subscription, int64(report.Generation), report.AppliedLSN)
}

func (a slotAdministrator) resetSlot(ctx context.Context, request *protocol.ResetRequest, sender caller) error {
	name := request.Subscription
	_ = a.config.reloadFile() // the periodic reload logs a failure
	subscription, err := a.config.findSubscription(name)
	if err != nil {
		return err
	}
	if err := a.choosePrimary(ctx, request, sender); err != nil {
		return err
	}
	if err := a.abandonSlots(ctx, sender); err != nil {
		return err
	}
	next, err := a.slots.Update(ctx, name, func(current slot.Slot) (slot.Slot, error) {
		current.Publications = subscription.Publications
		return current.Reset(time.Now()), nil
	})
	if err == nil {
		a.slots.DiscardReport(name)
		a.logger.Info("slot reset", "subscription", name, "generation", next.Generation)
	}
	return err
}

// checkStandby implements protocol.Client.CheckStandby.
func (a slotAdministrator) checkStandby(ctx context.Context, _ string, _ caller) error {
	err := a.hosts.UsePrimary(ctx, func(ctx context.Context, conn *pgx.Conn, _ hosts.Primary) error {
		return sqlconn.RequireSynchronousStandby(ctx, conn, "publisher")
	})
	if errors.Is(err, sqlconn.ErrStandbyAbsent) {
		return protocol.NewError(protocol.CodeBlocked, "%v", err)
	}
	return err
}

func (a slotAdministrator) dropSlot(ctx context.Context, name string, _ caller) error {
	if err := a.waitForCurrentPrimary(ctx); err != nil {
		return err
	}
	err := a.slots.Drop(ctx, name)
	if err == nil {
		a.logger.Info("slot dropped", "subscription", name)
	}
	return err
}

// waitForCurrentPrimary fails if a peer streams from a successor of this relay's primary, whose slots are then obsolete.
func (a slotAdministrator) waitForCurrentPrimary(ctx context.Context) error {
	if err := a.hosts.WaitForPrimary(ctx); err != nil {
		return err
	}
	rank := a.hosts.GetLastPrimary().Status.GetRank()
	for _, peer := range a.peers.ListPeers() {
		if peer.IsStreaming(a.store.GetMetadata().BootstrapID) && peer.Status.GetIncarnationRank().IsAbove(rank) {
			return fmt.Errorf("relay %s follows a former primary on %s, and relay %s its successor", a.name, rank, peer.Name)
		}
	}
	return nil
}
