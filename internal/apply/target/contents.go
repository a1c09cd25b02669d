package target

import (
	"context"
	"errors"

	"github.com/jackc/pgx/v5"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/schema"
)

// HasRows reports whether the subscriber's table has a row. It waits at most ten seconds for a lock,
// whose holder can be a prepared transaction that awaits a later entry of the stream.
func (t *Table) HasRows(ctx context.Context, conn *pgx.Conn) (hasRows bool, err error) {
	err = pgx.BeginTxFunc(ctx, conn, pgx.TxOptions{BeginQuery: "BEGIN; SET LOCAL lock_timeout = '10s'"}, func(pgx.Tx) error {
		return conn.QueryRow(ctx, "SELECT EXISTS (SELECT FROM "+t.name+")", pgx.QueryExecModeExec).Scan(&hasRows)
	})
	return hasRows && err == nil, err
}

// Locate returns the subscriber's table with the given name, without its columns, or nil if it does not exist.
func Locate(ctx context.Context, conn *pgx.Conn, name schema.TableName) (*Table, error) {
	var relation relationRow
	var batch pgx.Batch
	queueRelation(&batch, &relation, name)
	if err := readCatalog(ctx, conn, func() error { return conn.SendBatch(ctx, &batch).Close() }); err != nil || relation.OID == 0 {
		return nil, err
	}
	return newTable(&schema.Table{Name: name}, &relation), nil
}

// LocateColumn returns the subscriber's OID of a table and attnum of its column, or zeros if either
// does not exist. It takes no lock on the table.
func LocateColumn(ctx context.Context, conn *pgx.Conn, table schema.TableName, column string) (tableOID pg.OID, number int16, err error) {
	err = conn.QueryRow(ctx, `SELECT attrelid, attnum FROM pg_catalog.pg_attribute
		WHERE attrelid = (SELECT oid FROM pg_catalog.pg_class c WHERE `+tableNameSQL+`) AND attname = $3`,
		table.Namespace, table.Name, column).Scan(&tableOID, &number)
	if errors.Is(err, pgx.ErrNoRows) {
		return 0, 0, nil
	}
	return tableOID, number, err
}
