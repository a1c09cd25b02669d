package target

import (
	"context"

	"github.com/jackc/pgx/v5"

	"pgfanout/internal/base/sqlconn"
	"pgfanout/internal/format/schema"
)

// HasRows reports whether the subscriber's table has a row. It waits at most ten seconds for a lock,
// whose holder can be a prepared transaction that awaits a later entry of the stream.
func (t *Table) HasRows(ctx context.Context, conn *pgx.Conn) (hasRows bool, err error) {
	if t.definition == nil {
		if t, err = LoadOwner(ctx, conn, t.Source.Name); t == nil {
			return false, err
		}
	}
	err = sqlconn.RunInTransaction(ctx, conn, "SET LOCAL lock_timeout = '10s'", func() error {
		return conn.QueryRow(ctx, "SELECT "+t.ConfineCondition("EXISTS (SELECT FROM "+t.name+")"), pgx.QueryExecModeExec).Scan(&hasRows)
	})
	return hasRows && err == nil, err
}

// Locate returns the subscriber's table with the given name, without its columns, or nil if it does not exist.
func Locate(ctx context.Context, conn *pgx.Conn, name schema.TableName) (*Table, error) {
	var relation relationRow
	var batch pgx.Batch
	queueRelations(&batch, []schema.TableName{name}, func(_ int, row relationRow) { relation = row })
	if err := readCatalog(ctx, conn, func() error { return conn.SendBatch(ctx, &batch).Close() }); err != nil || relation.OID == 0 {
		return nil, err
	}
	return newTableBuilder(&schema.Table{Name: name}, &relation).Table, nil
}
