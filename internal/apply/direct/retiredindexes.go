package direct

import (
	"context"
	"errors"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5/pgconn"

	"pgfanout/internal/apply/sessionerror"
	"pgfanout/internal/apply/target"
	"pgfanout/internal/format/failure"
)

// indexErrorClasses are the SQLSTATE classes with which a non-unique index rejects a row: a data exception, an exceeded limit and RAISE.
var indexErrorClasses = []string{"22", "54", "P0"}

// addIndexRemedy returns err, the error of a statement on table, or a conflict whose repair SQL drops the indexes that only the subscriber
// still has. The server does not name the index whose expression has failed.
func (w *entryWriter) addIndexRemedy(table *target.Table, err error) error {
	raised, isServerError := errors.AsType[*pgconn.PgError](err)
	if !isServerError || !slices.Contains(indexErrorClasses, raised.Code[:2]) || !errors.Is(err, target.ConvertRaisedFailure(err)) {
		return err
	}
	var names []string
	if readErr := w.tables.RunWithTimeout(func(ctx context.Context) (err error) {
		names, err = w.tables.Store.ListRetiredIndexes(ctx, table.OID)
		return err
	}); readErr != nil || len(names) == 0 {
		return err
	}
	w.editor.MarkRepairHarmless()
	indexes := strings.Join(names, ", ")
	return failure.New(failure.CodeConflict, "%s; the cause may be an index that the publisher has dropped: %s", sessionerror.DescribeCause(err), indexes).
		WithTable(table.Source.Name).WithRepairSQL("DROP INDEX " + indexes)
}
