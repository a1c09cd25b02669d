package status

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/config"
	"pgfanout/internal/protocol"
)

// relaySlot is one relay's view of a slot.
type relaySlot struct {
	*protocol.SlotStatus
	relay string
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
	}
	return s.ReportAge < other.ReportAge
}

// mergeStatuses builds a report from one status for each relay of cfg.
func mergeStatuses(cfg *config.Config, statuses []*protocol.Status, now time.Time) *Report {
	report := &Report{Time: now, Subscriptions: []Subscription{}}
	slots := map[string]relaySlot{}
	var publisherLSN pg.LSN
	for index, status := range statuses {
		report.Relays = append(report.Relays, Relay{RelayStatus: status.Relay, Address: cfg.Relays[index].Address})
		publisherLSN = max(publisherLSN, status.Relay.PublisherLSN)
		for slotIndex := range status.Slots {
			if slot := (relaySlot{&status.Slots[slotIndex], status.Relay.Name}); slot.isBetterThan(slots[slot.Name]) {
				slots[slot.Name] = slot
			}
		}
	}
	for _, configured := range cfg.Subscriptions {
		subscription := Subscription{Name: configured.Name, State: protocol.StateDisconnected, IsConfigured: true}
		if slot, isKnown := slots[configured.Name]; isKnown {
			subscription = newSubscription(slot, publisherLSN, now)
		} else if slices.ContainsFunc(report.Relays, func(relay Relay) bool { return relay.State != RelayUnreachable }) {
			subscription.Error = "no relay knows this subscription: add it to the relays' configuration file"
		} else {
			subscription.Error = noRelayError
		}
		report.Subscriptions = append(report.Subscriptions, subscription)
		delete(slots, configured.Name)
	}
	for _, name := range slices.Sorted(maps.Keys(slots)) {
		report.Subscriptions = append(report.Subscriptions, newSubscription(slots[name], publisherLSN, now))
	}
	for index := range report.Subscriptions {
		subscription := &report.Subscriptions[index]
		subscription.NextSteps = subscription.listNextSteps()
		subscription.Prepared = append([]protocol.PreparedTransaction{}, subscription.Prepared...)
	}
	return report
}

func newSubscription(slot relaySlot, publisherLSN pg.LSN, now time.Time) Subscription {
	s := Subscription{
		Name: slot.Name, State: slot.State, Generation: slot.Generation, Relay: slot.relay, IsConfigured: slot.IsConfigured,
		AppliedLSN: slot.AppliedLSN, ConfirmedLSN: slot.ConfirmedLSN, RestartLSN: slot.RestartLSN, LagBytes: slot.LagBytes,
		RemainingLagBytes: slot.RemainingLagBytes, RemainingLogBytes: slot.RemainingLogBytes,
	}
	if s.AppliedLSN != 0 && publisherLSN > s.AppliedLSN {
		s.LagBytes = max(s.LagBytes, int64(publisherLSN-s.AppliedLSN)) // the slot's relay may be unable to reach the publisher
	}
	var errorLSN pg.LSN
	if report := slot.Report; report != nil {
		s.reportTime = now.Add(-slot.ReportAge)
		s.Error, errorLSN = report.Error, report.ErrorLSN
		s.TransactionCount, s.CopiedRowCount, s.EstimatedRowCount = report.TransactionCount, report.CopiedRowCount, report.EstimatedRowCount
		s.CopyRate = report.CopyRate
		s.PreparedCount, s.Prepared = report.PreparedCount, report.OldestPrepared
		if s.LagBytes > 0 && !report.AppliedTime.IsZero() {
			s.LagSeconds = new(max(now.Sub(report.AppliedTime).Seconds(), 0))
		}
	}
	if s.LagBytes == 0 && s.AppliedLSN != 0 {
		s.LagSeconds = new(0.0)
	}
	switch {
	case slot.LostReason != "":
		s.Error, errorLSN = slot.LostReason, slot.LostLSN
	case s.State == protocol.StateDisconnected && s.Error == "":
		s.Error = describeDisconnection(slot)
	}
	if errorLSN != 0 {
		s.ErrorLSN = &errorLSN
	}
	return s
}

func describeDisconnection(slot relaySlot) string {
	switch {
	case !slot.IsConfigured:
		return "the slot retains the change log, but its subscription is not in the relay's configuration file"
	case slot.Report == nil:
		return "the applier has not reported to any relay"
	case slot.Report.State == protocol.StateDisconnected:
		return "the applier is connecting"
	}
	return fmt.Sprintf("the applier last reported %s ago", slot.ReportAge.Round(time.Second))
}

func (s *Subscription) listNextSteps() []string {
	switch {
	case !s.IsConfigured:
		return []string{fmt.Sprintf("pgfanout drop %s  # or restore its [[subscription]] table", s.Name)}
	case s.State == protocol.StateLost:
		return []string{fmt.Sprintf("pgfanout resync %s  # replaces the subscriber's rows with a new copy", s.Name)}
	case s.State == protocol.StateConflict && s.ErrorLSN != nil:
		return []string{
			fmt.Sprintf("pgfanout dump --lsn %s  # shows the transaction; repair the row and the applier resumes", s.ErrorLSN),
			fmt.Sprintf("pgfanout skip %s --lsn %s  # or discard the whole transaction", s.Name, s.ErrorLSN),
		}
	case s.State == protocol.StateBlocked:
		return []string{fmt.Sprintf("pgfanout check %s  # lists the fixes; the applier retries by itself", s.Name)}
	case s.State == protocol.StateDisconnected && s.Relay != "":
		return []string{fmt.Sprintf("pgfanout apply %s  # if it is not running; otherwise read its log", s.Name)}
	}
	return []string{}
}
