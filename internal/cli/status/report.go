// Package status combines the relays' views into one report of every subscription and relay.
package status

import (
	"slices"
	"time"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/failure"
	"pgfanout/internal/protocol"
)

// RelayUnreachable is the state of a relay that did not answer.
const RelayUnreachable protocol.RelayState = "unreachable"

const noRelayError = "no relay is reachable"

// Report is the output of `pgfanout status --json`.
type Report struct {
	Time          time.Time      `json:"time"`
	Subscriptions []Subscription `json:"subscriptions"`
	ConsumerSlots []ConsumerSlot `json:"consumer_slots"`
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
	protocol.CopyRate
	HasPendingCopy bool  `json:"pending_copy"`
	SavedRowCount  int64 `json:"saved_row_count"`
	// Appliers has the processes that compete for the lease. It is empty without a standby applier.
	Appliers []protocol.Applier `json:"appliers"`
	// VerdictFlushShare is that of protocol.Report.
	VerdictFlushShare float64 `json:"verdict_flush_share"`
	// Failure is the typed form of Error.
	Failure *failure.Error `json:"failure"`
	// NextSteps holds the commands that an operator should consider, each with a shell comment.
	NextSteps []string `json:"next_steps"`

	reportTime   time.Time // when the relay received the applier's report; zero if there is none
	checkTime    time.Time // see protocol.StateCheck
	view         relaySlot
	machineCount int // of the key machine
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
	for _, slot := range r.ConsumerSlots {
		health = max(health, getStateHealth(slot.State))
	}
	if slices.ContainsFunc(r.Relays, func(relay Relay) bool { return relay.State != protocol.RelayStreaming }) {
		health = max(health, Degraded)
	}
	return health
}

// GetHealth returns the health of the subscription.
func (s *Subscription) GetHealth() Health { return getStateHealth(s.State) }

func getStateHealth(state protocol.State) Health {
	return map[protocol.State]Health{
		protocol.StateDisconnected: Degraded, protocol.StateConflict: Stopped, protocol.StateBlocked: Stopped, protocol.StateLost: Lost,
	}[state]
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
