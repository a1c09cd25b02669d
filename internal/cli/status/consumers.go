package status

import (
	"fmt"
	"slices"
	"strings"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/failure"
	"pgfanout/internal/protocol"
	"pgfanout/internal/publisher/slot"
)

// ConsumerSlot is the status of a slot of a pgoutput client.
type ConsumerSlot struct {
	Name     string         `json:"name"` // CONSUMER/SLOT
	Consumer string         `json:"consumer"`
	Slot     string         `json:"slot"`
	State    protocol.State `json:"state"`
	Relay    string         `json:"relay"` // of its stream; empty unless State is streaming
	// IsConfigured is false for a slot whose consumer was removed from the configuration.
	IsConfigured      bool           `json:"configured"`
	ConfirmedLSN      pg.LSN         `json:"confirmed_lsn"`
	RestartLSN        pg.LSN         `json:"restart_lsn"`
	LagBytes          int64          `json:"lag_bytes"`
	RemainingLagBytes int64          `json:"remaining_lag_bytes"`
	RemainingLogBytes int64          `json:"remaining_log_bytes"`
	TransactionCount  int64          `json:"transaction_count"`
	Error             string         `json:"error"`
	ErrorLSN          *pg.LSN        `json:"error_lsn"`
	Failure           *failure.Error `json:"failure"`
	NextSteps         []string       `json:"next_steps"`
}

// separateConsumerSlots moves the slots of consumers out of the report's subscriptions.
func (r *Report) separateConsumerSlots() {
	r.ConsumerSlots = []ConsumerSlot{}
	r.Subscriptions = slices.DeleteFunc(r.Subscriptions, func(s Subscription) bool {
		consumer, slotName, isConsumerSlot := slot.SplitConsumerSlotName(s.Name)
		if isConsumerSlot {
			r.ConsumerSlots = append(r.ConsumerSlots, newConsumerSlot(&s, consumer, slotName))
		}
		return isConsumerSlot
	})
}

func newConsumerSlot(s *Subscription, consumer, slotName string) ConsumerSlot {
	result := ConsumerSlot{
		Name: s.Name, Consumer: consumer, Slot: slotName, State: s.State, IsConfigured: s.IsConfigured, ConfirmedLSN: s.ConfirmedLSN, RestartLSN: s.RestartLSN,
		LagBytes: s.LagBytes, RemainingLagBytes: s.RemainingLagBytes, RemainingLogBytes: s.RemainingLogBytes, TransactionCount: s.TransactionCount,
		Error: s.Error, ErrorLSN: s.ErrorLSN, Failure: s.Failure, NextSteps: []string{},
	}
	dropCommand := "pgfanout drop " + s.Name
	switch {
	case s.State == protocol.StateStreaming:
		result.Relay = s.Relay
	case s.State == protocol.StateLost:
		result.NextSteps = []string{dropCommand + "  # then let the client create the slot again, and copy its tables"}
	case s.State == protocol.StateBlocked:
		result.NextSteps = []string{"# the client's error has the command that skips this transaction"}
	case s.Failure.Code != failure.CodeRelayStalled:
		result.Error = "no client is streaming, and the slot retains the change log"
		if !s.IsConfigured {
			result.Error = "the slot retains the change log, but its consumer is not in the relay's configuration file"
		}
		result.Failure = failure.New(failure.CodeDisconnected, "%s", result.Error)
		result.NextSteps = []string{dropCommand + "  # if its client is permanently gone"}
	}
	return result
}

// GetConsumerSlot returns the slot of the given name, or nil.
func (r *Report) GetConsumerSlot(name string) *ConsumerSlot {
	index := slices.IndexFunc(r.ConsumerSlots, func(s ConsumerSlot) bool { return s.Name == name })
	if index < 0 {
		return nil
	}
	return &r.ConsumerSlots[index]
}

func (r *Report) writeConsumerRows(text *strings.Builder) {
	if len(r.ConsumerSlots) == 0 {
		return
	}
	rows := [][]string{{"CONSUMER SLOT", "STATE", "RELAY", "CONFIRMED LSN", "LAG", "UNTIL CAP"}}
	for _, s := range r.ConsumerSlots {
		row := []string{s.Name, string(s.State), unknown, s.ConfirmedLSN.String(), formatSize(s.LagBytes), unknown}
		if s.Relay != "" {
			row[2] = s.Relay
		}
		if s.State != protocol.StateLost {
			row[5] = formatSize(s.RemainingLagBytes) + " WAL, " + formatSize(s.RemainingLogBytes) + " log"
		}
		rows = append(rows, row)
	}
	writeRows(text, rows)
	text.WriteString("\n")
}

func (r *Report) writeConsumerProblems(text *strings.Builder) {
	for _, s := range r.ConsumerSlots {
		if s.State == protocol.StateStreaming {
			continue
		}
		fmt.Fprintf(text, "\n%s\n", (&Subscription{Name: s.Name, State: s.State, ErrorLSN: s.ErrorLSN, Error: s.Error}).DescribeState())
		for _, step := range s.NextSteps {
			fmt.Fprintf(text, "  %s\n", step)
		}
	}
}
