package direct

import (
	"context"
	"errors"

	"github.com/jackc/pgx/v5/pgconn"

	"pgfanout/internal/apply/target"
	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/failure"
)

// addKeyRemedy returns err, the error of a statement on table, or a conflict whose repair SQL drops the violated local key.
func (w *entryWriter) addKeyRemedy(table *target.Table, err error) error {
	raised, isServerError := errors.AsType[*pgconn.PgError](err)
	if !isServerError || raised.ConstraintName == "" {
		return err
	}
	var repairSQL string
	if readErr := w.tables.RunWithTimeout(func(ctx context.Context) (err error) {
		repairSQL, err = w.tables.Store.BuildLocalKeyRemoval(ctx, pg.QuoteIdentifier(raised.SchemaName, raised.ConstraintName))
		return err
	}); readErr != nil || repairSQL == "" {
		return err
	}
	w.editor.MarkRepairHarmless()
	return failure.New(failure.CodeConflict, "%s (SQLSTATE %s); the publisher's table had no such key at the last resync, so drop it unless it is the subscriber's own",
		raised.Message, raised.Code).WithTable(table.Source.Name).WithRepairSQL(repairSQL)
}
