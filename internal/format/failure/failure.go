// Package failure describes why a subscription makes no progress.
//
// The decoder, the filter, the relay and the applier state only facts: a code, the table, the column,
// the LSN and the cause. Those are stored and transmitted. The remedy follows from the code when a
// failure is displayed (remedy.go), so no stored text names a command.
package failure

import (
	"errors"
	"fmt"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/schema"
)

// Error is a failure. Its strings are in the publisher's encoding, except in JSON, which needs
// ConvertText. A zero field does not apply or is unknown.
type Error struct {
	Code   Code             `json:"code"`
	Table  schema.TableName `json:"table,omitzero"`
	Column string           `json:"column,omitzero"`
	LSN    pg.LSN           `json:"lsn,omitzero"`
	Cause  string           `json:"cause"` // without the table, the column and the remedy
	// RepairSQL is a statement that removes the cause, on the server that the code's remedy names.
	RepairSQL string `json:"repair_sql,omitzero"`
}

// New returns a failure with a formatted cause.
func New(code Code, format string, arguments ...any) *Error {
	return &Error{Code: code, Cause: fmt.Sprintf(format, arguments...)}
}

// FromError returns the failure that err wraps, or else a new one with defaultCode and the text of err.
func FromError(err error, defaultCode Code) *Error {
	if wrapped, isFailure := errors.AsType[*Error](err); isFailure {
		return wrapped
	}
	return &Error{Code: defaultCode, Cause: err.Error()}
}

// HasCode reports whether err wraps a failure with the given code.
func HasCode(err error, code Code) bool {
	wrapped, isFailure := errors.AsType[*Error](err)
	return isFailure && wrapped.Code == code
}

// WithTable returns a copy that names a table.
func (e *Error) WithTable(table schema.TableName) *Error {
	result := *e
	result.Table = table
	return &result
}

// WithColumn returns a copy that names a column.
func (e *Error) WithColumn(column string) *Error {
	result := *e
	result.Column = column
	return &result
}

// WithLSN returns a copy that names an LSN.
func (e *Error) WithLSN(lsn pg.LSN) *Error {
	result := *e
	result.LSN = lsn
	return &result
}

// WithRepairSQL returns a copy with a statement that removes the cause.
func (e *Error) WithRepairSQL(statement string) *Error {
	result := *e
	result.RepairSQL = statement
	return &result
}

// ConvertText returns a copy with convert applied to each string that can hold a name or a value.
func (e *Error) ConvertText(convert func(string) string) *Error {
	result := *e
	for _, text := range []*string{&result.Table.Namespace, &result.Table.Name, &result.Column, &result.Cause, &result.RepairSQL} {
		*text = convert(*text)
	}
	return &result
}

// Error returns the column, the table and the cause.
func (e *Error) Error() string {
	hasTable := e.Table != schema.TableName{}
	switch {
	case hasTable && e.Column != "":
		return fmt.Sprintf("column %s of table %s: %s", pg.QuoteIdentifier(e.Column), e.Table, e.Cause)
	case hasTable:
		return fmt.Sprintf("table %s: %s", e.Table, e.Cause)
	case e.Column != "":
		return fmt.Sprintf("column %s: %s", pg.QuoteIdentifier(e.Column), e.Cause)
	default:
		return e.Cause
	}
}

// NewUnsafeCopy reports a table that needs a copy which only an operator may request.
func NewUnsafeCopy(reason string) *Error {
	return New(CodeCopyRequired, "it differs from its publication because %s; it is not copied automatically, "+
		"because not all of its changes were published and a copy would remove the rows that only the subscriber has", reason)
}
