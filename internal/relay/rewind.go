package relay

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/changelog"
	"pgfanout/internal/format/entry"
	"pgfanout/internal/format/schema"
	"pgfanout/internal/protocol"
	"pgfanout/internal/publisher/slot"
	"pgfanout/internal/relay/copysource"
	"pgfanout/internal/relay/stream"
)

// rewindSlot answers protocol.Client.RewindSlot. Package copysource describes the copy that follows.
func (o operation) rewindSlot(ctx context.Context, request protocol.RewindRequest) (plan protocol.RewindPlan, err error) {
	name, anchor := request.Subscription, request.Position.GetAnchor()
	subscriber := &subscriptionStream{relay: o.relay, subscription: o.subscription, log: o.log}
	if err = (slotAdministrator{o.relay}).waitForCurrentPrimary(ctx); err != nil {
		return plan, err
	}
	_ = subscriber.waitForFlushedWAL(ctx) // a log that is behind only moves the position further back
	switch err = o.checkAnchor(ctx, o.log, anchor, time.Time{}); {
	case !o.isCurrent(o.log):
		return plan, o.health.newNotReadyError()
	case request.Position.SystemID != o.log.GetEnd().SystemID:
		return plan, errors.New("the subscriber has replicated another cluster")
	case err == nil && anchor.LSN > o.log.GetFloor():
		return plan, errors.New("the publisher has all of the subscriber's transactions")
	}
	if _, err = o.slots.ReadSlots(ctx); err != nil {
		return plan, err
	}
	definition := o.slots.GetSlot(name)
	if definition.CheckSwitches(request.Switches, request.Position.LSN) != nil && definition.Generation != 0 {
		return plan, errors.New("the failover has erased a change of the subscription's publications")
	}
	position, err := o.findSharedPosition(ctx, request.Position, definition.FindSwitchEndLSN(anchor.LSN))
	if err != nil {
		return plan, err
	}
	sender, err := subscriber.buildOptionsFor(definition)
	if err != nil {
		return plan, err
	}
	sender.Position = position.LSN
	if plan, err = copysource.PlanRewind(ctx, sender, &request, o.copyResources); err != nil {
		return plan, err
	}
	oldestLSN := slices.Min(append(slices.Clone(plan.UnresolvedLSNs), position.LSN))
	rewound, err := o.slots.Update(ctx, name, func(current slot.Slot) (slot.Slot, error) {
		floor := o.log.GetFloor()
		switch {
		case !o.isCurrent(o.log):
			return current, o.health.newNotReadyError()
		case !current.HasSameDefinition(definition):
			return current, errors.New("the slot has changed meanwhile")
		case oldestLSN < floor:
			return current, fmt.Errorf("the change log starts at %s, but the subscriber needs it from %s", floor, oldestLSN)
		}
		return current.Rewind(int64(request.Generation), floor, oldestLSN, position)
	})
	if err == nil {
		o.slots.DiscardReport(name)
		o.logger.Info("slot rewound", "subscription", name, "generation", rewound.Generation, "lsn", position.LSN, "erased_lsn", anchor.LSN)
	}
	plan.Generation, plan.Position = protocol.Generation(rewound.Generation), position
	return plan, err
}

// findSharedPosition returns protocol.RewindPlan.Position. Both histories are known to have minLSN.
func (o operation) findSharedPosition(ctx context.Context, erased pg.Position, minLSN pg.LSN) (shared pg.Position, err error) {
	anchor := erased.GetAnchor()
	erasedLog, err := o.store.ErasedLogs.FindLog(ctx, anchor)
	if err != nil {
		return shared, err
	}
	defer erasedLog.Close()
	lsn, err := erasedLog.FindSharedLSN(ctx, o.log, anchor.LSN)
	if err != nil {
		return shared, err
	}
	if lsn = max(lsn, minLSN); lsn >= anchor.LSN || lsn > erased.LSN {
		return shared, errors.New("the publisher has all transactions up to the subscriber's position")
	}
	shared = pg.Position{SystemID: erased.SystemID, Timeline: o.store.GetMetadata().History.FindTimeline(lsn - 1), LSN: lsn}
	shared.Anchor, err = o.log.FindSharedAnchor(ctx, shared)
	return shared, err
}

func mayContain(ranges []protocol.ErasedRange, lsn pg.LSN) bool {
	return slices.ContainsFunc(ranges, func(erased protocol.ErasedRange) bool { return erased.MayContain(lsn) })
}

// canRewind returns protocol.SlotStatus.CanRewind.
func canRewind(current slot.Slot, local *protocol.RelayStatus) bool {
	return current.HasErasedAnchor() && mayContain(local.ErasedRanges, current.LostLSN)
}

// addRewoundTables sets options.RewoundTables, and adds their copies to those that the applier has recorded.
func (s *subscriptionStream) addRewoundTables(options *stream.Sender) {
	isPending := map[schema.TableName]bool{}
	for _, pending := range options.PendingCopies {
		isPending[pending.Table] = true
	}
	for _, requested := range s.request.RewoundTables {
		table := entry.RewoundTable{Table: requested.ToSchema(), Anchor: requested.Anchor, Method: requested.Method}
		if isPending[table.Table] || !mayContain(s.store.ErasedLogs.ListRanges(), table.Anchor.LSN) {
			table.Method = entry.RewindWhole
		}
		if table.Method != entry.RewindRevert && !isPending[table.Table] {
			options.PendingCopies = append(options.PendingCopies, entry.PendingCopy{Table: table.Table, Mode: entry.CopyModePause})
		}
		options.RewoundTables = append(options.RewoundTables, table)
	}
}

// checkErasedLogs sends an applier to a peer that has the erased entries of its rewind. Without them, this relay would copy whole tables.
func (s *subscriptionStream) checkErasedLogs() error {
	for _, table := range s.request.RewoundTables {
		lsn := table.Anchor.LSN
		if mayContain(s.store.ErasedLogs.ListRanges(), lsn) {
			continue
		}
		for _, peer := range s.peers.ListPeers() {
			if peer.IsStreaming(s.store.GetMetadata().BootstrapID) && mayContain(peer.Status.ErasedRanges, lsn) && peer.Status.FloorLSN <= s.request.Position.LSN {
				return fmt.Errorf("relay %s lacks the erased transactions of the rewind, which relay %s has", s.name, peer.Name)
			}
		}
	}
	return nil
}

// limitToRewinds lowers deleteBefore to the log that the rewind of a lost subscription would need, as far as that is at or above minLSN.
func (m *maintainer) limitToRewinds(deleteBefore pg.LSN, slots []slot.Slot, minLSN pg.LSN) pg.LSN {
	for _, erased := range m.store.ErasedLogs.ListRanges() {
		for _, current := range slots {
			if _, err := m.config.getConfig().GetSubscription(current.Name); err != nil || current.State != slot.StateLost || current.RestartLSN == 0 || current.RestartLSN > erased.EndLSN {
				continue
			}
			for _, lsn := range []pg.LSN{current.RestartLSN, erased.ForkLSN} {
				if lsn >= minLSN {
					deleteBefore = min(deleteBefore, lsn)
				}
			}
		}
	}
	return deleteBefore
}

// removeErasedLogs removes the erased logs that no rewind can use, and all if the data would otherwise exceed max_log_size.
func (m *maintainer) removeErasedLogs(log *changelog.Log) error {
	erasedLogs := m.store.ErasedLogs
	isTooLarge := erasedLogs.GetSize() > 0 && erasedLogs.GetSize()+log.GetSize() > m.getMaxLogSize()
	return erasedLogs.RemoveLogs(func(erased protocol.ErasedRange) bool { return isTooLarge || erased.EndLSN <= log.GetFloor() })
}
