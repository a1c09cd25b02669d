package sessionerror

import (
	"cmp"
	"errors"
	"fmt"
	"strings"

	"github.com/jackc/pgx/v5/pgconn"

	"pgfanout/internal/apply/order"
	"pgfanout/internal/apply/store"
	"pgfanout/internal/apply/target"
	"pgfanout/internal/base/codec"
	"pgfanout/internal/base/pg"
	"pgfanout/internal/base/sqlconn"
	"pgfanout/internal/format/datum"
	"pgfanout/internal/format/entry"
	"pgfanout/internal/format/failure"
	"pgfanout/internal/protocol"
)

var (
	// ErrLost reports that the subscription's slot is lost or dropped, and only resync continues it.
	ErrLost = errors.New("the slot is lost")
	// ErrSuperseded reports that another applier has started for the subscription.
	ErrSuperseded = store.ErrSuperseded

	// ErrExternallyCommitted is the conflict at a PREPARE whose rows the subscriber already has.
	ErrExternallyCommitted = &Stop{State: protocol.StateConflict, Text: "it was committed manually on the subscriber; " +
		"skip it, and then resync its tables if the publisher rolls it back or they were copied in the meantime"}
)

// Stop stops the subscription until its cause is removed.
type Stop struct {
	State protocol.State
	LSN   pg.LSN // of the transaction that cannot be applied, or 0
	// EntryTime and IsPrepare describe the entry at lsn.
	EntryTime pg.Timestamp
	IsPrepare bool
	// IsAtEntry reports that the stream opens, and the error occurs at one of its entries.
	IsAtEntry bool
	IsCopy    bool   // the error is that of a copy, which cannot be skipped
	Text      string // in the publisher's encoding
	Cause     error  // what text describes, or nil
}

func (e *Stop) Error() string { return e.Text }

func (e *Stop) Unwrap() error { return e.Cause }

// Replay reports a failure of merged or reordered changes. It is a conflict only if it recurs
// when the entries between StartLSN and EndLSN are replayed exactly.
type Replay struct {
	StartLSN, EndLSN pg.LSN
	Cause            error
}

func (e *Replay) Error() string { return e.Cause.Error() }

var statesByFailureCode = map[failure.Code]protocol.State{
	failure.CodeConflict: protocol.StateConflict,
	failure.CodeSlotLost: protocol.StateLost,
}

// Classify returns the state in which err leaves a subscription.
func Classify(err error) protocol.State {
	if stop, isStop := errors.AsType[*Stop](err); isStop {
		return stop.State
	}
	if cause, isFailure := errors.AsType[*failure.Error](err); isFailure {
		return cmp.Or(statesByFailureCode[cause.Code], protocol.StateBlocked)
	}
	if refusal, isRefusal := errors.AsType[*protocol.Error](err); isRefusal {
		switch refusal.Code {
		case protocol.CodeLost:
			return protocol.StateLost
		case protocol.CodeBlocked, protocol.CodeForbidden:
			return protocol.StateBlocked
		}
	}
	if errors.Is(err, codec.ErrMalformed) {
		return protocol.StateBlocked
	}
	sqlState := sqlconn.GetErrorCode(err)
	if len(sqlState) < 2 {
		return protocol.StateDisconnected
	}
	switch sqlState[:2] {
	case "08", "57": // connection exception, operator intervention
		return protocol.StateDisconnected
	case "21", "22", "23", "27", "44", "P0": // cardinality, data, constraint, trigger, check option, RAISE
		return protocol.StateConflict
	default:
		return protocol.StateBlocked
	}
}

// GetRootCause returns the innermost error, which lacks details that differ between attempts, such as ports.
func GetRootCause(err error) error {
	if joined, isJoined := err.(interface{ Unwrap() []error }); isJoined {
		causes := joined.Unwrap()
		return GetRootCause(causes[len(causes)-1])
	}
	if cause := errors.Unwrap(err); cause != nil {
		return GetRootCause(cause)
	}
	return err
}

// IsRejection reports whether err is the subscriber's answer to a change, not a loss of connection.
func IsRejection(err error) bool {
	state := Classify(err)
	return state == protocol.StateConflict || state == protocol.StateBlocked
}

// DescribeCause returns the text of an error, with a server's detail and hint.
func DescribeCause(err error) string {
	serverError, isServerError := errors.AsType[*pgconn.PgError](err)
	if !isServerError {
		return err.Error()
	}
	parts := []string{serverError.Message + " (SQLSTATE " + serverError.Code + ")"}
	for _, part := range []string{serverError.Detail, serverError.Hint} {
		if part != "" {
			parts = append(parts, part)
		}
	}
	return strings.Join(parts, ": ")
}

// NewStop describes the rejection of an entry. subject names the change, if it is known.
func NewStop(header *entry.Header, subject string, cause error) *Stop {
	if raised := target.ConvertRaisedFailure(cause); !errors.Is(cause, raised) {
		return NewStop(header, "", raised)
	}
	if header.Kind == entry.Copy {
		return &Stop{State: protocol.StateBlocked, IsAtEntry: true, IsCopy: true, Cause: cause, Text: "copy: " + subject + DescribeCause(cause)}
	}
	if serverError, isServerError := errors.AsType[*pgconn.PgError](cause); isServerError && serverError.Code == sqlconn.CodeFeatureNotSupported &&
		(serverError.Routine == "PrepareTransaction" || strings.HasPrefix(serverError.Routine, "AtPrepare_") || serverError.Routine == "PreCommit_Portals") {
		cause = failure.New(failure.CodeSubscriberSchema, "a trigger prevents its PREPARE: %s; change that trigger, or set two_phase = false and run `pgfanout resync`", DescribeCause(cause))
	}
	text := fmt.Sprintf("transaction %d at LSN %s", header.XID, header.LSN)
	if header.XID == 0 {
		text = fmt.Sprintf("the transaction at LSN %s", header.LSN)
	}
	if header.Kind != entry.Commit && (header.XID != 0 || header.GID != "") {
		text += fmt.Sprintf(" with GID %q", header.GID)
	}
	return &Stop{
		State: Classify(cause), LSN: header.LSN, EntryTime: header.Time, IsPrepare: header.Kind == entry.Prepare, IsAtEntry: true,
		Cause: cause, Text: text + ": " + subject + DescribeCause(cause),
	}
}

// ToUTF8 converts text for display. Text that cannot be converted is quoted instead.
func ToUTF8(encoding, text string) string {
	if encoding == "" {
		return text
	}
	converted, err := datum.ToUTF8(encoding, []byte(text))
	if err != nil {
		return fmt.Sprintf("%+q", text)
	}
	return converted
}

var NewUnexpectedMessage = order.NewSequenceError

var ErrStreamPaused = order.NewRestart("an entry requires a copy")

// PrecedingEntry ends a session at an entry that would hold the stream while a fileChecker's copy is pending. That copy can be
// the only reason, as for the publisher's counterpart of a local ALTER TABLE, so the entry is first applied without it.
type PrecedingEntry struct{ LSN pg.LSN }

func (e *PrecedingEntry) Error() string { return e.Unwrap().Error() }

func (e *PrecedingEntry) Unwrap() error {
	return order.NewRestart("the automatic copies are delayed until after the entry at LSN %s", e.LSN)
}
