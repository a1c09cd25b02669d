package apply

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

// problem is an error as reports show it. Its text is in UTF-8.
type problem struct {
	state protocol.State
	text  string // the cause and the remedy
	lsn   pg.LSN // of the transaction that cannot be applied, or 0
	cause *failure.Error
	// isAtEntry reports that the stream opens, and the error occurs at one of its entries.
	isAtEntry bool
	isCopy    bool // see stopError
	// recurrenceDeadline is that of retryPolicy.getRecurrenceDeadline.
	recurrenceDeadline time.Time
}

// newProblem describes err, whose names and values can be in the given encoding.
func newProblem(err error, subscription, encoding string) *problem {
	if errors.Is(err, codec.ErrMalformed) {
		err = failure.New(failure.CodeFormatMismatch, "%v", err)
	}
	stop, isStop := errors.AsType[*stopError](err)
	if isLockTableFull(err) {
		err = failure.New(failure.CodeLockTableFull, "%v", err)
	} else if isStop && stop.isCopy && sqlconn.GetErrorCode(stop.cause) != "" && classifyError(stop.cause) == protocol.StateConflict {
		err = failure.New(failure.CodeCopyRejected, "%v", err)
	}
	refusal, isRefusal := errors.AsType[*protocol.Error](err)
	convertText := func(text string) string {
		if !isRefusal {
			text = toUTF8(encoding, text)
		}
		return text
	}
	described := &problem{state: classifyError(err), text: convertText(failure.DescribeError(err, subscription))}
	if isRefusal && refusal.Failure != nil { // a stream does not know the subscription's name for the remedy
		described.text = convertText(refusal.Failure.Describe(subscription))
	}
	described.cause = toFailure(err, described.state).ConvertText(convertText)
	described.limitSize()
	if isStop {
		described.lsn = stop.lsn
		described.isAtEntry = stop.isAtEntry
		described.isCopy = stop.isCopy
	}
	if described.lsn != 0 {
		described.cause.LSN = described.lsn
	}
	return described
}

// isLockTableFull relies on the hint, which names the setting in every language.
func isLockTableFull(err error) bool {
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
func (p *problem) limitSize() {
	sql, reference := p.cause.RepairSQL, "run the repair_sql of `pgfanout status --json`"
	if sql != "" && len(p.text) > maxProblemTextSize {
		if encoded, err := json.Marshal(sql); err != nil || len(encoded) > maxRepairSQLSize {
			sql, reference = "", fmt.Sprintf("the SQL is omitted because it exceeds %d bytes", maxRepairSQLSize)
		}
		p.text = strings.Replace(p.text, p.cause.RepairSQL, reference, 1)
	}
	p.text = shortenText(p.text)
	p.cause = p.cause.ConvertText(shortenText).WithRepairSQL(sql)
}

// shortenText removes the middle of a long text, since its end has the remedy.
func shortenText(text string) string {
	if len(text) <= maxProblemTextSize {
		return text
	}
	const partSize = maxProblemTextSize / 2
	return strings.ToValidUTF8(text[:partSize]+" ... "+text[len(text)-partSize:], string(utf8.RuneError))
}
