package status

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/config"
	"pgfanout/internal/format/failure"
	"pgfanout/internal/protocol"
)

// maxConnectingReportAge is the age above which a report does not show that its applier still runs.
const maxConnectingReportAge = 2 * time.Second

// relaySlot is one relay's view of a slot.
type relaySlot struct {
	*protocol.SlotStatus
	relay            *protocol.RelayStatus
	primaryCheckTime time.Time // see protocol.RelayStatus.PrimaryCheckAge
}

// isBetterThan orders the views of one slot by accuracy.
func (s relaySlot) isBetterThan(other relaySlot) bool {
	switch {
	case other.SlotStatus == nil:
		return true
	case s.Generation != other.Generation:
		return s.Generation > other.Generation
	case (s.State == protocol.StateLost) != (other.State == protocol.StateLost):
		return s.State == protocol.StateLost
	case s.Report == nil || other.Report == nil:
		return s.Report != nil || (other.Report == nil && s.ConfirmedLSN > other.ConfirmedLSN)
	case s.Report.Epoch != other.Report.Epoch && s.hasAdmittedApplier() && other.hasAdmittedApplier():
		return s.Report.Epoch > other.Report.Epoch // the other applier is about to exit
	}
	return s.ReportAge < other.ReportAge
}

// hasAdmittedApplier reports whether the report is recent, and the relay accepts its positions.
func (s relaySlot) hasAdmittedApplier() bool {
	return s.State != protocol.StateDisconnected && s.Report.ConfirmedLSN != 0
}

// isApplierStarting reports whether the applier is connecting, or waits for the turn of its first copy.
func (s relaySlot) isApplierStarting() bool {
	return s.Report != nil && s.ReportAge <= maxConnectingReportAge && s.Report.NeedsCopyTurn
}

// mergeStatuses builds a report from one status for each relay of cfg.
func mergeStatuses(cfg *config.Config, statuses []*protocol.Status, now time.Time) *Report {
	report := &Report{Time: now, Subscriptions: []Subscription{}}
	slots := map[string]relaySlot{}
	appliers := applierSet{}
	canRewind := map[string]bool{}
	var publisherLSN pg.LSN
	for index, status := range statuses {
		report.Relays = append(report.Relays, Relay{RelayStatus: status.Relay, Address: cfg.Relays[index].Address})
		publisherLSN = max(publisherLSN, status.Relay.PublisherLSN)
		for slotIndex := range status.Slots {
			appliers.addSlot(&status.Slots[slotIndex])
			if slot := &status.Slots[slotIndex]; slot.CanRewind {
				canRewind[slot.Name] = true
			}
			if slot := (relaySlot{&status.Slots[slotIndex], &status.Relay, now.Add(-status.Relay.PrimaryCheckAge)}); slot.isBetterThan(slots[slot.Name]) {
				slots[slot.Name] = slot
			}
		}
	}
	for _, configured := range cfg.Subscriptions {
		subscription := Subscription{Name: configured.Name, State: protocol.StateDisconnected, IsConfigured: true}
		if slot, isKnown := slots[configured.Name]; isKnown {
			subscription = newSubscription(slot, publisherLSN, report.getMaxRank(), now)
		} else if slices.ContainsFunc(report.Relays, func(relay Relay) bool { return relay.State != RelayUnreachable }) {
			subscription.Error = "no relay knows this subscription: add it to the relays' configuration file"
		} else {
			subscription.Error = noRelayError
		}
		subscription.machineCount = len(configured.Machine)
		report.Subscriptions = append(report.Subscriptions, subscription)
		delete(slots, configured.Name)
	}
	for _, name := range slices.Sorted(maps.Keys(slots)) {
		report.Subscriptions = append(report.Subscriptions, newSubscription(slots[name], publisherLSN, report.getMaxRank(), now))
	}
	report.separateConsumerSlots()
	for index := range report.Subscriptions {
		subscription := &report.Subscriptions[index]
		subscription.NextSteps = subscription.listNextSteps()
		if canRewind[subscription.Name] && subscription.State == protocol.StateLost {
			subscription.NextSteps = slices.Insert(subscription.NextSteps, 0,
				"pgfanout resync "+subscription.Name+" --rewind  # discards the erased transactions, and copies only the changed rows")
		}
		subscription.Appliers = appliers.listAppliers(subscription.Name)
		subscription.Prepared = append([]protocol.PreparedTransaction{}, subscription.Prepared...)
	}
	return report
}

func newSubscription(slot relaySlot, publisherLSN pg.LSN, maxRank pg.PrimaryRank, now time.Time) Subscription {
	s := Subscription{
		Name: slot.Name, State: slot.State, Generation: slot.Generation, Relay: slot.relay.Name, view: slot, IsConfigured: slot.IsConfigured,
		AppliedLSN: slot.AppliedLSN, ConfirmedLSN: slot.ConfirmedLSN, RestartLSN: slot.RestartLSN, LagBytes: slot.LagBytes,
		RemainingLagBytes: slot.RemainingLagBytes, RemainingLogBytes: slot.RemainingLogBytes,
	}
	if s.AppliedLSN != 0 && publisherLSN > s.AppliedLSN {
		s.LagBytes = max(s.LagBytes, int64(publisherLSN-s.AppliedLSN)) // the slot's relay may be unable to reach the publisher
	}
	var errorLSN pg.LSN
	if report := slot.Report; report != nil {
		s.reportTime = now.Add(-slot.ReportAge)
		s.CopyRate = report.CopyRate
		checkAge, hasPendingCopy := slot.getCheck()
		s.checkTime = now.Add(-checkAge)
		s.HasPendingCopy = hasPendingCopy
		s.Error = report.Error
		errorLSN = report.ErrorLSN
		if s.State == report.State {
			s.Failure = report.Failure
		}
		s.TransactionCount = report.TransactionCount
		s.CopiedRowCount = report.CopiedRowCount
		s.EstimatedRowCount = report.EstimatedRowCount
		s.SavedRowCount = report.SavedRowCount
		s.VerdictFlushShare = report.VerdictFlushShare
		s.PreparedCount = report.PreparedCount
		s.Prepared = report.OldestPrepared
		if s.LagBytes > 0 && !report.AppliedTime.IsZero() {
			s.LagSeconds = new(max(now.Sub(report.AppliedTime).Seconds(), 0))
		}
	}
	if s.LagBytes == 0 && s.AppliedLSN != 0 {
		s.LagSeconds = new(0.0)
	}
	switch {
	case slot.LostReason != "":
		s.Error = slot.LostReason
		errorLSN = slot.LostLSN
	case s.GetHealth() == Healthy && slot.relay.State != protocol.RelayStreaming:
		// Nothing that the publisher commits arrives, although the applier's stream is open.
		s.State = protocol.StateDisconnected
		s.Failure = failure.New(failure.CodeRelayStalled, "%s", slot.relay.DescribeStall())
		s.Error = s.Failure.Cause
	case s.GetHealth() == Healthy && slot.followsFormerPrimary(maxRank):
		s.State = protocol.StateDisconnected
		s.Failure = failure.New(failure.CodeRelayStalled, "relay %s follows a former primary on %s, and another relay has seen %s",
			slot.relay.Name, slot.relay.GetIncarnationRank(), maxRank)
		s.Error = s.Failure.Cause
	case s.State == protocol.StateDisconnected && s.Error == "":
		s.Error = describeDisconnection(slot)
	}
	if errorLSN != 0 {
		s.ErrorLSN = &errorLSN
	}
	if s.Failure == nil && s.GetHealth() != Healthy {
		s.Failure = &failure.Error{Code: s.State.GetDefaultFailureCode(), LSN: errorLSN, Cause: s.Error}
	}
	return s
}

func describeDisconnection(slot relaySlot) string {
	switch {
	case !slot.IsConfigured:
		return "the slot retains the change log, but its subscription is not in the relay's configuration file"
	case slot.Report == nil:
		return "the applier has not reported to any relay"
	case slot.Report.State == protocol.StateDisconnected && slot.ReportAge <= maxConnectingReportAge:
		return "the applier is connecting"
	}
	return fmt.Sprintf("the applier last reported %s ago", slot.ReportAge.Round(time.Second))
}

func (s *Subscription) listNextSteps() []string {
	switch {
	case !s.IsConfigured:
		return []string{fmt.Sprintf("pgfanout drop %s  # or restore its [[subscription]] table", s.Name)}
	case s.Failure != nil:
		return append([]string{}, s.Failure.ListCommands(s.Name)...)
	}
	return []string{}
}
