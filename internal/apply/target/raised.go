package target

import (
	"crypto/rand"
	"encoding/hex"
	"errors"
	"fmt"
	"regexp"
	"strings"

	"github.com/jackc/pgx/v5/pgconn"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/base/sqlconn"
	"pgfanout/internal/format/failure"
	"pgfanout/internal/format/schema"
)

// codeRaisedFailure is the SQLSTATE of pgfanout.raise_failure.
const codeRaisedFailure = "PF001"

// GetRaiseSQL returns a boolean expression whose evaluation fails with cause.
func GetRaiseSQL(cause *failure.Error) string {
	return fmt.Sprintf("pgfanout.raise_failure(%s, %s, %s, %s, %s)", pg.QuoteLiteral(string(cause.Code)),
		pg.QuoteLiteral(cause.Table.Namespace), pg.QuoteLiteral(cause.Table.Name), pg.QuoteLiteral(cause.Cause), pg.QuoteLiteral(cause.RepairSQL))
}

// ConvertRaisedFailure returns the argument of GetRaiseSQL if that caused err, and otherwise err.
func ConvertRaisedFailure(err error) error {
	raised, isServerError := errors.AsType[*pgconn.PgError](err)
	if !isServerError {
		return err
	}
	if decodeFailure(raised); raised.Code != codeRaisedFailure {
		return err
	}
	return failure.New(failure.Code(raised.ConstraintName), "%s", raised.Message).WithRepairSQL(raised.Hint).
		WithTable(schema.TableName{Namespace: raised.SchemaName, Name: raised.TableName})
}

var encodedCausePattern = regexp.MustCompile(causePrefix + `(\w+) ([0-9a-f]+)`)

// decodeCause returns the text that formatInvalidCast has received in hexadecimal, after the word kind.
func decodeCause(raised *pgconn.PgError, kind string) (cause string, exists bool) {
	match := encodedCausePattern.FindStringSubmatch(raised.Message)
	if raised.Code != codeInvalidText || match == nil || match[1] != kind {
		return "", false
	}
	text, err := hex.DecodeString(match[2])
	return string(text), err == nil
}

// encodeFailure returns a cause for formatInvalidCast.
func encodeFailure(cause *failure.Error) string {
	return fmt.Sprintf("failure %x", strings.Join([]string{string(cause.Code), cause.Table.Namespace, cause.Table.Name, cause.Cause, cause.RepairSQL}, "\x00"))
}

// decodeFailure converts an error with the result of encodeFailure to that of pgfanout.raise_failure.
func decodeFailure(raised *pgconn.PgError) {
	text, exists := decodeCause(raised, "failure")
	if fields := strings.Split(text, "\x00"); exists && len(fields) == 5 {
		raised.Code = codeRaisedFailure
		raised.ConstraintName, raised.SchemaName, raised.TableName, raised.Message, raised.Hint = fields[0], fields[1], fields[2], fields[3], fields[4]
	}
}

// The causes with which the statement of a change fails.
const (
	causeMissingRow   = "the row does not exist"
	causeOwnStatement = "the row needs its own statement"
	causeAmbiguousRow = "several rows have this replica identity; if they belong to different partitions " +
		"of the publisher, give those a replica identity that includes the partition key"
	causeNoAssignment   = "UPDATE cannot assign a GENERATED ALWAYS identity column, and has no other column with which to fire the triggers"
	causeIdentityChange = "UPDATE cannot change a GENERATED ALWAYS identity column, and DELETE and INSERT would fire other triggers"
)

const (
	codeInvalidText             = "22P02"
	codeUntranslatableCharacter = "22P05"
	codeUniqueViolation         = "23505"
	codeConflict                = "23000" // of pgfanout.raise_conflict
)

// causePrefix marks a cause in the error of an invalid cast. It is random because such an error also quotes the value of a row.
var causePrefix = "pgfanout " + rand.Text() + ": "

// formatRaise returns a boolean expression whose evaluation fails with cause. A table's owner has no access
// to the schema pgfanout, so its statements fail by an invalid cast, whose error TranslateError converts.
func (b *builder) formatRaise(cause string) string {
	if !b.runsAsOwner(b.shape.kinds) {
		return "pgfanout.raise_conflict(" + pg.QuoteLiteral(cause) + ")"
	}
	return formatInvalidCast(fmt.Sprintf("conflict %x", cause))
}

// formatFailure is formatRaise for a cause that is no conflict.
func (b *builder) formatFailure(cause *failure.Error) string {
	if !b.runsAsOwner(b.shape.kinds) {
		return GetRaiseSQL(cause)
	}
	return formatInvalidCast(encodeFailure(cause))
}

// formatInvalidCast uses a volatile function to keep the planner from evaluating the cast.
func formatInvalidCast(cause string) string {
	return "(CASE WHEN pg_catalog.random() >= 0::pg_catalog.float8 THEN " + pg.QuoteLiteral(causePrefix+cause) + " END)::pg_catalog.bool"
}

// sqlParserFilePattern matches the server's source files whose syntax errors quote only SQL.
var sqlParserFilePattern = regexp.MustCompile(`^(scan\.l|gram\.y|parse_\w+\.c|tablecmds\.c)$`)

// TranslateError is an error hook for the connection of a Writer. It also removes the column values
// that the server quotes when it rejects a row.
func TranslateError(serverError *pgconn.PgError) {
	if cause, exists := decodeCause(serverError, "conflict"); exists {
		serverError.Code = codeConflict
		serverError.Message = cause
	}
	decodeFailure(serverError)
	serverError.Where = ""
	serverError.InternalQuery = ""
	switch {
	case serverError.Routine == "exec_stmt_raise": // the text is that of a function's author
	case serverError.Code == codeUntranslatableCharacter: // quotes only the names of encodings
	case serverError.Code == codeUniqueViolation && strings.HasPrefix(serverError.Routine, "comparetup_"): // an index build; only this key identifies the rows
	case strings.HasPrefix(serverError.Code, "22"), // data exception
		serverError.Code == sqlconn.CodeSyntaxError && !sqlParserFilePattern.MatchString(serverError.File): // of a value, such as a tsquery
		serverError.Detail = ""
		serverError.Message = removeQuotedText(serverError.Message)
	case strings.HasPrefix(serverError.Code, "23"), strings.HasPrefix(serverError.Code, "44"): // constraint, check option
		serverError.Detail = ""
	}
}

// AddRemedy returns err, the error of a statement on the table, or a failure with the SQL that repairs its cause.
func (t *Table) AddRemedy(err error) error {
	if raised, isServerError := errors.AsType[*pgconn.PgError](err); isServerError && t.IsConfined() && raised.Code == sqlconn.CodeInsufficientPrivilege {
		return t.newExecutorPrivilegeError(raised.Message)
	}
	raised, isServerError := errors.AsType[*pgconn.PgError](err)
	if !isServerError || raised.Message != causeIdentityChange && raised.Message != causeNoAssignment {
		return err
	}
	var clauses []string
	for _, column := range t.Columns {
		if column.isIdentityAlways {
			clauses = append(clauses, "ALTER COLUMN "+column.name+" SET GENERATED BY DEFAULT")
		}
	}
	return t.newSchemaError("%s", raised.Message).WithRepairSQL("ALTER TABLE " + t.Source.Name.Quote() + " " + strings.Join(clauses, ", "))
}

// removeQuotedText removes everything from the first quotation mark to the last, in any language of the server.
func removeQuotedText(message string) string {
	const marks = `"«»„“”「」`
	start := strings.IndexAny(message, marks)
	if start < 0 {
		return message
	}
	return message[:start] + "(value omitted)" + strings.TrimLeft(message[strings.LastIndexAny(message, marks):], marks)
}
