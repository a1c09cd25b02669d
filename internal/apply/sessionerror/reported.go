package sessionerror

import (
	"encoding/json"
	"errors"
	"fmt"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/jackc/pgx/v5/pgconn"

	"pgfanout/internal/base/codec"
	"pgfanout/internal/base/pg"
	"pgfanout/internal/base/sqlconn"
	"pgfanout/internal/format/failure"
	"pgfanout/internal/protocol"
)

// The limits keep a report, whose error can quote a row, below the relay's limit.
const (
	maxProblemTextSize = 4 << 10
	maxRepairSQLSize   = 192 << 10 // in JSON
)

// Reported is an error as reports show it. Its text is in UTF-8.
type Reported struct {
	State protocol.State
	Text  string // the cause and the remedy
	LSN   pg.LSN // of the transaction that cannot be applied, or 0
	Cause *failure.Error
	// IsAtEntry reports that the stream opens, and the error occurs at one of its entries.
	IsAtEntry bool
	IsCopy    bool // see Stop
	// RecurrenceDeadline is that of retryPolicy.getRecurrenceDeadline.
	RecurrenceDeadline time.Time
}

// NewReported describes err, whose names and values can be in the given encoding.
func NewReported(err error, subscription, encoding string) *Reported {
	if errors.Is(err, codec.ErrMalformed) {
		err = failure.New(failure.CodeFormatMismatch, "%v", err)
	}
	stop, isStop := errors.AsType[*Stop](err)
	if IsLockTableFull(err) {
		err = failure.New(failure.CodeLockTableFull, "%v", err)
	} else if isStop && stop.IsCopy && sqlconn.GetErrorCode(stop.Cause) != "" && Classify(stop.Cause) == protocol.StateConflict {
		err = failure.New(failure.CodeCopyRejected, "%v", err)
	}
	refusal, isRefusal := errors.AsType[*protocol.Error](err)
	convertText := func(text string) string {
		if !isRefusal {
			text = ToUTF8(encoding, text)
		}
		return text
	}
	described := &Reported{State: Classify(err), Text: convertText(failure.DescribeError(err, subscription))}
	if isRefusal && refusal.Failure != nil { // a stream does not know the subscription's name for the remedy
		described.Text = convertText(refusal.Failure.Describe(subscription))
	}
	described.Cause = toFailure(err, described.State).ConvertText(convertText)
	described.limitSize()
	if isStop {
		described.LSN = stop.LSN
		described.IsAtEntry = stop.IsAtEntry
		described.IsCopy = stop.IsCopy
	}
	if described.LSN != 0 {
		described.Cause.LSN = described.LSN
	}
	return described
}

// IsLockTableFull relies on the hint, which names the setting in every language.
func IsLockTableFull(err error) bool {
	serverError, isServerError := errors.AsType[*pgconn.PgError](err)
	return isServerError && serverError.Code == sqlconn.CodeOutOfMemory && strings.Contains(serverError.Hint, "max_locks_per_transaction")
}

// toFailure returns the failure that err carries, or else one whose code follows from state.
func toFailure(err error, state protocol.State) *failure.Error {
	if refusal, isRefusal := errors.AsType[*protocol.Error](err); isRefusal && refusal.Failure != nil {
		return refusal.Failure
	}
	return failure.FromError(err, state.GetDefaultFailureCode())
}

// limitSize never leaves a part of the repair SQL, which could drop an object without creating it again.
func (p *Reported) limitSize() {
	sql, reference := p.Cause.RepairSQL, "run the repair_sql of `pgfanout status --json`"
	if sql != "" && len(p.Text) > maxProblemTextSize {
		if encoded, err := json.Marshal(sql); err != nil || len(encoded) > maxRepairSQLSize {
			sql, reference = "", fmt.Sprintf("the SQL is omitted because it exceeds %d bytes", maxRepairSQLSize)
		}
		p.Text = strings.Replace(p.Text, p.Cause.RepairSQL, reference, 1)
	}
	p.Text = shortenText(p.Text)
	p.Cause = p.Cause.ConvertText(shortenText).WithRepairSQL(sql)
}

// shortenText removes the middle of a long text, since its end has the remedy.
func shortenText(text string) string {
	if len(text) <= maxProblemTextSize {
		return text
	}
	const partSize = maxProblemTextSize / 2
	return strings.ToValidUTF8(text[:partSize]+" ... "+text[len(text)-partSize:], string(utf8.RuneError))
}
