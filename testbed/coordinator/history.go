package coordinator

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"sync"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"pgfanout/internal/base/pg"
)

// Operation is a step of the two-phase commit protocol.
type Operation string

// The operations. A decision goes to the decision log, and the others to a participant.
const (
	OperationPrepare      Operation = "prepare"
	OperationDecideCommit Operation = "decide_commit"
	OperationCommit       Operation = "commit"
	OperationRollback     Operation = "rollback"
)

// Outcome is what the coordinator knows about an operation.
type Outcome string

// The outcomes. OutcomeSent precedes each request; if no other outcome follows, the coordinator
// crashed and the outcome is unknown.
const (
	OutcomeSent         Outcome = "sent"
	OutcomeAcknowledged Outcome = "acknowledged"
	OutcomeRefused      Outcome = "refused" // this request had no effect
	OutcomeUnknown      Outcome = "unknown"
)

// Event is one line of the history file.
type Event struct {
	Time      time.Time `json:"time"`
	Operation Operation `json:"operation"`
	Outcome   Outcome   `json:"outcome"`
	// Payment is the key of the payment: payments.card_token and ledger_entries.payment_key.
	Payment     string `json:"payment"`
	Participant string `json:"participant,omitempty"` // ParticipantPublisher or ParticipantLedger
	GID         string `json:"gid,omitempty"`
	Details            // of OperationPrepare only
	SQLState    string `json:"sqlstate,omitempty"`
	Error       string `json:"error,omitempty"`
}

// Details identifies what a payment wrote.
type Details struct {
	XID       pg.XID `json:"xid,omitempty"` // on the event's participant
	PaymentID int64  `json:"payment_id,omitempty"`
	OrderID   int64  `json:"order_id,omitempty"`
	Region    int16  `json:"region,omitempty"`
}

// history writes each event with one unbuffered write, so that SIGKILL loses none.
type history struct {
	mutex  sync.Mutex
	output io.Writer // nil if no history is kept
	fail   func(error)
}

// recordRequest calls send, and records event before it and again with the outcome.
func (h *history) recordRequest(event Event, send func() error) error {
	event.Outcome = OutcomeSent
	if err := h.writeEvent(event); err != nil {
		return err
	}
	err := send()
	event.Outcome = OutcomeAcknowledged
	if err != nil {
		event.Outcome = OutcomeUnknown
		event.Error = err.Error()
	}
	// A FATAL error may follow a command that took effect.
	if serverError, isFound := errors.AsType[*pgconn.PgError](err); isFound && serverError.SeverityUnlocalized == "ERROR" {
		event.Outcome = OutcomeRefused
		event.SQLState = serverError.Code
	}
	return errors.Join(err, h.writeEvent(event))
}

func (h *history) writeEvent(event Event) error {
	if h.output == nil {
		return nil
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	event.Time = time.Now()
	err := json.NewEncoder(h.output).Encode(event)
	if err != nil {
		h.fail(fmt.Errorf("write the history: %w", err))
	}
	return err
}
