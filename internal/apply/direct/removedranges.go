package direct

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/jackc/pgx/v5/pgconn"

	"pgfanout/internal/apply/alter"
	"pgfanout/internal/apply/plan"
	"pgfanout/internal/apply/store"
	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/entry"
	"pgfanout/internal/format/failure"
)

// addRangeRemedy returns err, the error of statement, or a conflict whose repair SQL gives the range of a removed partition to the
// default partition, as on the publisher, or detaches an intermediate parent with an outdated bound.
func (w *entryWriter) addRangeRemedy(statement plan.Statement, err error) error {
	const classIntegrityViolation = "23"
	raised, isServerError := errors.AsType[*pgconn.PgError](err)
	// A Copy entry may have claimed a partition that is still retired outside its transaction. A violated NOT NULL is usually the root's.
	if !isServerError || !strings.HasPrefix(raised.Code, classIntegrityViolation) || raised.TableName == "" || raised.ColumnName != "" || w.header.Kind == entry.Copy {
		return err
	}
	table, rejectingSQL := statement.Table, pg.QuoteIdentifier(raised.SchemaName, raised.TableName)
	violatesBound := raised.Routine == "ExecPartitionCheckEmitError" && statement.IsRowByRow
	var removed, outdated *store.RemovedPartition
	if readErr := w.tables.RunWithTimeout(func(ctx context.Context) (err error) {
		if !violatesBound {
			removed, err = w.tables.Store.FindRemovedAncestor(ctx, rejectingSQL, raised.ConstraintName, table.OID)
			return err
		}
		rowSQL, err := table.FormatBoundOperands(statement.Operations[0].New)
		if err == nil {
			removed, err = w.tables.Store.FindRemovedSibling(ctx, rejectingSQL, rowSQL)
		}
		if err == nil && removed == nil {
			outdated, err = w.tables.Store.FindRejectingParent(ctx, rejectingSQL, rowSQL)
		}
		return err
	}); readErr != nil || removed == nil && outdated == nil {
		return err
	}
	if outdated != nil {
		return failure.New(failure.CodeConflict, "%s (SQLSTATE %s); the cause is the range of %s, %s", raised.Message, raised.Code, outdated.NameSQL, alter.OutdatedBoundRemedy).
			WithTable(table.Source.Name).WithRepairSQL(outdated.DetachSQL)
	}
	effect, repairSQL := "detaches it, so that only the detached table keeps its rows", removed.DetachSQL
	if !violatesBound {
		// Neither a trigger nor a foreign key may observe the move.
		effect, repairSQL = "detaches it and moves its rows there", "DO "+pg.QuoteLiteral(fmt.Sprintf("BEGIN %s; PERFORM pgfanout.accept_table(%d::oid); IF EXISTS (TABLE %s) THEN "+
			"SET LOCAL session_replication_role = replica; WITH moved AS (DELETE FROM %[3]s WHERE true RETURNING %s) INSERT INTO %s (%[4]s) OVERRIDING SYSTEM VALUE TABLE moved; END IF; END",
			removed.DetachSQL, table.OID, removed.NameSQL, removed.ColumnsSQL, table.Source.Name.Quote()))
	}
	return failure.New(failure.CodeConflict, "%s (SQLSTATE %s); the row is in the range of %s, which the publisher has given to its default partition; the repair SQL %s",
		raised.Message, raised.Code, removed.NameSQL, effect).WithTable(table.Source.Name).WithRepairSQL(repairSQL)
}
