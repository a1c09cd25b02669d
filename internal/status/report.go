// Package status combines the relays' views into one report of every subscription and relay.
package status

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"pgfanout/internal/config"
	"pgfanout/internal/pg"
	"pgfanout/internal/protocol"
)

// RelayUnreachable is the state of a relay that did not answer.
const RelayUnreachable protocol.RelayState = "unreachable"

const noRelayError = "no relay is reachable"

// Report is the output of `pgfanout status --json`.
type Report struct {
	Time          time.Time      `json:"time"`
	Subscriptions []Subscription `json:"subscriptions"`
	Relays        []Relay        `json:"relays"`
}

// Relay is the status of a relay.
type Relay struct {
	protocol.RelayStatus
	Address string `json:"address"`
}

// Subscription is the status of a subscription. A nil field is unknown.
type Subscription struct {
	Name         string         `json:"name"`
	State        protocol.State `json:"state"`
	AppliedLSN   pg.LSN         `json:"applied_lsn"`
	ConfirmedLSN pg.LSN         `json:"confirmed_lsn"`
	RestartLSN   pg.LSN         `json:"restart_lsn"`
	LagBytes     int64          `json:"lag_bytes"`
	Error        string         `json:"error"`
	ErrorLSN     *pg.LSN        `json:"error_lsn"`

	Generation protocol.Generation `json:"generation"` // 0 if there is no slot, or no relay answered
	Relay      string              `json:"relay"`      // the relay with the latest report
	// IsConfigured is false for a slot whose subscription was removed from the configuration.
	IsConfigured          bool     `json:"configured"`
	LagSeconds            *float64 `json:"lag_seconds"`
	TransactionCount      int64    `json:"transaction_count"`
	TransactionsPerSecond *float64 `json:"transactions_per_second"`
	// CatchUpSeconds is nil also while the lag does not shrink.
	CatchUpSeconds    *float64                       `json:"catch_up_seconds"`
	RemainingLagBytes int64                          `json:"remaining_lag_bytes"`
	RemainingLogBytes int64                          `json:"remaining_log_bytes"`
	PreparedCount     int                            `json:"prepared_count"`
	Prepared          []protocol.PreparedTransaction `json:"prepared"` // the oldest first
	CopiedRowCount    int64                          `json:"copied_row_count"`
	EstimatedRowCount int64                          `json:"estimated_row_count"`
	// NextSteps holds the commands that an operator should consider, each with a shell comment.
	NextSteps []string `json:"next_steps"`

	reportTime time.Time // when the relay received the applier's report; zero if there is none
}

// Health summarizes a report. Greater values are worse.
type Health int

// The degrees of health.
const (
	Healthy  Health = iota
	Degraded        // a subscription is disconnected, or a relay is not streaming
	Stopped         // a subscription is in conflict or blocked
	Lost
)

// GetHealth returns the worst health of the report's subscriptions and relays.
func (r *Report) GetHealth() Health {
	health := Healthy
	for index := range r.Subscriptions {
		health = max(health, r.Subscriptions[index].GetHealth())
	}
	if slices.ContainsFunc(r.Relays, func(relay Relay) bool { return relay.State != protocol.RelayStreaming }) {
		health = max(health, Degraded)
	}
	return health
}

// GetHealth returns the health of the subscription.
func (s *Subscription) GetHealth() Health {
	return map[protocol.State]Health{
		protocol.StateDisconnected: Degraded, protocol.StateConflict: Stopped, protocol.StateBlocked: Stopped, protocol.StateLost: Lost,
	}[s.State]
}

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
		s.LagBytes = max(s.LagBytes, int64(publisherLSN-s.AppliedLSN)) // the slot's relay may be cut off from the publisher
	}
	var errorLSN pg.LSN
	if report := slot.Report; report != nil {
		s.reportTime = now.Add(-slot.ReportAge)
		s.Error, errorLSN = report.Error, report.ErrorLSN
		s.TransactionCount, s.CopiedRowCount, s.EstimatedRowCount = report.TransactionCount, report.CopiedRowCount, report.EstimatedRowCount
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

// GetSubscription returns the subscription of the given name, or nil.
func (r *Report) GetSubscription(name string) *Subscription {
	index := slices.IndexFunc(r.Subscriptions, func(s Subscription) bool { return s.Name == name })
	if index < 0 {
		return nil
	}
	return &r.Subscriptions[index]
}

// ComputeRates sets the fields that need two samples.
func (r *Report) ComputeRates(previous *Report) {
	for index := range r.Subscriptions {
		current := &r.Subscriptions[index]
		earlier := previous.GetSubscription(current.Name)
		if earlier == nil || earlier.reportTime.IsZero() || current.State != protocol.StateStreaming ||
			earlier.Generation != current.Generation || current.TransactionCount < earlier.TransactionCount {
			continue
		}
		if seconds := current.reportTime.Sub(earlier.reportTime).Seconds(); seconds > 0.1 {
			current.TransactionsPerSecond = new(float64(current.TransactionCount-earlier.TransactionCount) / seconds)
			if current.LagSeconds != nil && *current.LagSeconds < 1 {
				current.CatchUpSeconds = new(0.0)
			} else if decrease := earlier.LagBytes - current.LagBytes; decrease > 0 {
				current.CatchUpSeconds = new(seconds * float64(current.LagBytes) / float64(decrease))
			}
		}
	}
}
