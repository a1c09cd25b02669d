package target

import (
	"errors"
	"fmt"

	"github.com/jackc/pgx/v5/pgconn"

	"pgfanout/internal/base/pg"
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
	if !isServerError || raised.Code != codeRaisedFailure {
		return err
	}
	return failure.New(failure.Code(raised.ConstraintName), "%s", raised.Message).WithRepairSQL(raised.Hint).
		WithTable(schema.TableName{Namespace: raised.SchemaName, Name: raised.TableName})
}
