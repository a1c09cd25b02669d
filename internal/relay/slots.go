package relay

import (
	"cmp"
	"context"
	"errors"
	"time"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/config"
	"pgfanout/internal/protocol"
	"pgfanout/internal/publisher/slot"
)

// refreshTimeout limits the time for which an applier's request waits for the publisher, when the
// local copy of the slots may suffice.
const refreshTimeout = time.Second

// findSubscription rereads the configuration before it refuses, so that a new applier need not retry.
func (r *relay) findSubscription(name string) (*config.Subscription, error) {
	subscription, err := r.config.getConfig().GetSubscription(name)
	if err != nil && r.config.reloadFile() == nil {
		subscription, err = r.config.getConfig().GetSubscription(name)
	}
	if err != nil {
		return nil, protocol.NewError(protocol.CodeBlocked, "subscription %q is not in the configuration file of relay %s; add it there", name, r.name)
	}
	return subscription, nil
}

// checkSlot returns a *slot.LostError unless a subscriber of the given generation may use the slot. It
// refuses only after it has read the table, unless the local copy proves the loss.
func (r *relay) checkSlot(ctx context.Context, name string, generation int64, appliedLSN pg.LSN) error {
	readLSN := r.slots.GetReadLSN()
	local := r.slots.GetSlot(name)
	if local.CheckStarted(generation) == nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, refreshTimeout)
	defer cancel()
	_, err := r.slots.Update(ctx, name, func(current slot.Slot) (slot.Slot, error) { return current, current.CheckStarted(generation) })
	if _, isLost := errors.AsType[*slot.LostError](err); err == nil || isLost {
		return err
	}
	// A copy that was read before the subscriber's position may describe an earlier slot of that name.
	if local.Generation >= generation && appliedLSN != 0 && appliedLSN < readLSN {
		return cmp.Or(local.CheckGeneration(generation), err)
	}
	return err
}

func (r *relay) acceptReport(ctx context.Context, report protocol.Report) error {
	if _, err := r.findSubscription(report.Subscription); err != nil {
		return err
	}
	// The report of a lost slot lists its in-doubt transactions.
	r.slots.RecordReport(report)
	if report.Generation == 0 {
		return nil
	}
	return r.checkSlot(ctx, report.Subscription, int64(report.Generation), report.AppliedLSN)
}

func (r *relay) resetSlot(ctx context.Context, name string) error {
	subscription, err := r.findSubscription(name)
	if err != nil {
		return err
	}
	if err := r.acceptFormerPrimary(r.findSoleFormerPrimary()); err != nil {
		return err
	}
	if err := r.hosts.WaitForPrimary(ctx); err != nil {
		return err
	}
	next, err := r.slots.Update(ctx, name, func(current slot.Slot) (slot.Slot, error) {
		current.Publications = subscription.Publications
		return current.Reset(), nil
	})
	if err == nil {
		r.slots.DiscardReport(name)
		r.logger.Info("slot reset", "subscription", name, "generation", next.Generation)
	}
	return err
}

func (r *relay) dropSlot(ctx context.Context, name string) error {
	if err := r.hosts.WaitForPrimary(ctx); err != nil {
		return err
	}
	err := r.slots.Drop(ctx, name)
	if err == nil {
		r.logger.Info("slot dropped", "subscription", name)
	}
	return err
}
