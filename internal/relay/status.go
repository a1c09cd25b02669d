package relay

import (
	"cmp"
	"slices"
	"time"

	"pgfanout/internal/config"
	"pgfanout/internal/format/failure"
	"pgfanout/internal/protocol"
	"pgfanout/internal/publisher/slot"
	"pgfanout/internal/relay/stream"
)

// maxReportAge is the age of the last report above which a subscription is disconnected.
const maxReportAge = 2 * time.Second

// isReportRecent reports whether the applier counts as connected. An idle one that exits also closes its stream.
func isReportRecent(status *protocol.SlotStatus) bool {
	if status.Report != nil && status.Report.IsIdle && status.HasStream {
		return status.ReportAge <= maxReportAge+protocol.IdleReportInterval
	}
	return status.Report != nil && status.ReportAge <= maxReportAge
}

// getIdleHeartbeatInterval stays below protocol.IdleReportInterval, because an applier is idle only while heartbeats arrive.
func getIdleHeartbeatInterval(subscriptionCount int) time.Duration {
	return time.Duration(min(getIntervalFactor(subscriptionCount), 2)) * time.Second
}

// getKeepaliveDelay lets the heartbeats replace the keepalives of a large fleet.
func getKeepaliveDelay(subscriptionCount int) time.Duration {
	if getIntervalFactor(subscriptionCount) == 1 {
		return 0
	}
	return getIdleHeartbeatInterval(subscriptionCount)
}

// getIntervalFactor slows the checks of a large fleet's active appliers.
// The longest interval between reports, 0.85 s, stays below half of maxReportAge.
func getIntervalFactor(subscriptionCount int) int { return min(1+subscriptionCount/100, 4) }

// clockOrigin makes readClock monotonic within a process.
var clockOrigin = time.Now()

func readClock() protocol.RelayTime {
	return protocol.RelayTime(clockOrigin.UnixNano() + int64(time.Since(clockOrigin)))
}

func (r *relay) getRelayStatus() protocol.RelayStatus {
	current := r.health.getState()
	metadata := r.store.GetMetadata()
	primaryCheckTime := r.hosts.GetPrimaryCheckTime() // a later reading could be that of primary's successor
	primary := r.hosts.GetLastPrimary()
	status := protocol.RelayStatus{
		Name: r.name, State: current.state, NeedsRebuild: current.needsRebuild, BootstrapID: metadata.BootstrapID, SystemID: metadata.SystemID,
		PublisherLSN: primary.Status.FlushLSN, CheckpointLSN: r.store.GetCheckpoint().LSN, OldestActiveLSN: metadata.OldestActive.LSN,
		MaxLogSize: r.getMaxLogSize(), MaxSlotLag: int64(r.config.getConfig().MaxSlotLag),
		Epoch: metadata.Epoch, MaxEpoch: metadata.MaxEpoch, FormerPrimaries: metadata.FormerPrimaries,
		Database: metadata.Database, PrimaryCheckAge: time.Since(primaryCheckTime), StandbyWarning: r.gate.GetWarning(), ErasedRanges: r.store.ErasedLogs.ListRanges(),
	}
	status.IsUpgradePrepared, status.Shutdown = r.store.IsUpgradePrepared(), r.store.GetShutdown()
	status.AwaitsArchive, status.ArchiveError = current.awaitsArchive, *cmp.Or(r.health.archiveError.Load(), new(string))
	if current.err != nil {
		status.Error = failure.DescribeError(current.err, "NAME")
	}
	if !primary.ObservedAt.IsZero() {
		status.PublisherIncarnation = primary.Status.GetIncarnation()
		status.PublisherEpoch = primary.Status.Epoch
		status.PublisherAge = time.Since(primary.ObservedAt)
	}
	if log := r.store.GetLog(); log != nil {
		end := log.GetEnd()
		status.Timeline = end.Timeline
		status.FloorLSN = log.GetFloor()
		status.EndLSN = end.LSN
		status.LogSize = log.GetSize()
		if r.slots.GetIncarnation() == metadata.Incarnation && !current.needsRebuild {
			status.Incarnation = metadata.Incarnation
		}
		if !primary.Status.GetRank().IsAbove(status.GetRank()) {
			status.PublisherLSN = max(status.PublisherLSN, end.LSN)
		}
	}
	return status
}

func (r *relay) getStatus() protocol.Status {
	return r.getStatusOf(r.slots.ListSlots(), r.config.getConfig().Subscriptions)
}

// getSubscriptionStatus omits the slots of other subscriptions.
func (r *relay) getSubscriptionStatus(name string) protocol.Status {
	subscription, err := r.config.getConfig().GetSubscription(name)
	if err != nil {
		return r.getStatusOf(nil, nil)
	}
	current := r.slots.GetSlot(name)
	current.Name = name
	return r.getStatusOf([]slot.Slot{current}, []config.Subscription{*subscription})
}

func (r *relay) getStatusOf(stored []slot.Slot, subscriptions []config.Subscription) protocol.Status {
	status := protocol.Status{Relay: r.getRelayStatus(), Slots: []protocol.SlotStatus{}, IsDecoding: r.health.isDecoding.Load()}
	slots := slices.Clone(stored)
	isStored := make(map[string]bool, len(stored))
	for index := range stored {
		isStored[stored[index].Name] = true
	}
	for index := range subscriptions {
		if name := subscriptions[index].Name; !isStored[name] {
			slots = append(slots, slot.Slot{Name: name})
		}
	}
	slices.SortFunc(slots, func(a, b slot.Slot) int { return cmp.Compare(a.Name, b.Name) })
	for _, current := range slots {
		slotStatus := r.getSlotStatus(r.addUnrecordedLoss(current), &status.Relay)
		slotStatus.IsLossStored = current.State == slot.StateLost
		slotStatus.Appliers = r.appliers.ListAppliers(current.Name, time.Now())
		status.Slots = append(status.Slots, slotStatus)
	}
	return status
}

func (r *relay) getSlotStatus(current slot.Slot, local *protocol.RelayStatus) protocol.SlotStatus {
	subscription, configErr := r.config.getConfig().GetSubscription(current.Name)
	if current.Generation == 0 && configErr == nil {
		current.Publications = subscription.Publications
	}
	status := protocol.SlotStatus{
		Name: current.Name, Generation: protocol.Generation(current.Generation), Publications: current.Publications,
		IsTwoPhase: current.IsTwoPhase, IsConfigured: current.IsConfigured(r.config.getConfig()), State: protocol.StateDisconnected,
		RestartLSN: current.RestartLSN, ConfirmedLSN: current.ConfirmedLSN, AppliedLSN: current.ConfirmedLSN,
		RemainingLagBytes: local.MaxSlotLag, RemainingLogBytes: local.MaxLogSize, LostReason: current.LostReason, LostLSN: current.LostLSN,
		SwitchLSN: current.FindSwitchEndLSN(stream.NoLimit), CanRewind: configErr == nil && canRewind(current, local),
		HasStream: r.streams.hasAdmittedStream(current) || r.consumers.IsSlotHeld(current.Name),
	}
	// An applier reports generation 0 until it has a position.
	if report := r.slots.GetReport(current.Name); !report.ReceivedAt.IsZero() && (report.Generation == status.Generation || report.Generation == 0) {
		status.Report = &report.Report
		status.ReportAge = time.Since(report.ReceivedAt)
		status.AppliedLSN = max(status.AppliedLSN, report.AppliedLSN)
		status.ConfirmedLSN = max(status.ConfirmedLSN, report.ConfirmedLSN)
		// The slot of a restored subscriber moves back only while a primary is reachable.
		if report.ConfirmedLSN != 0 && isReportRecent(&status) {
			status.AppliedLSN = report.AppliedLSN
			status.ConfirmedLSN = report.ConfirmedLSN
		}
		if report.Check != nil {
			// A time of an earlier process can be ahead of the clock.
			status.CheckAge = time.Duration(readClock() - report.Check.After).Abs()
		}
		if isReportRecent(&status) {
			status.State = report.State
		}
	}
	if current.State == slot.StateLost {
		status.State = protocol.StateLost
	}
	if start := cmp.Or(status.AppliedLSN, current.RestartLSN); start != 0 {
		status.LagBytes = int64(max(local.PublisherLSN, start) - start)
	}
	if current.IsRetainingLog() {
		status.RemainingLagBytes = max(0, local.MaxSlotLag-int64(max(local.PublisherLSN, current.GetLagStartLSN())-current.GetLagStartLSN()))
		if log := r.store.GetLog(); log != nil {
			status.RemainingLogBytes = max(0, local.MaxLogSize-log.GetRetainedSize(current.RestartLSN))
		}
	}
	return status
}
