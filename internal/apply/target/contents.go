package target

import (
	"context"
	"errors"

	"github.com/jackc/pgx/v5"

	"pgfanout/internal/schema"
)

// HasRows reports whether the subscriber's table has a row.
func (t *Table) HasRows(ctx context.Context, conn *pgx.Conn) (hasRows bool, err error) {
	err = conn.QueryRow(ctx, "SELECT EXISTS (SELECT FROM "+t.name+")", pgx.QueryExecModeExec).Scan(&hasRows)
	return hasRows, err
}

// LocateRows returns the subscriber's table with the given name, without its columns, or nil if it
// does not exist or is empty.
func LocateRows(ctx context.Context, conn *pgx.Conn, name schema.TableName) (*Table, error) {
	relation, err := queryRelation(ctx, conn, name)
	if errors.Is(err, pgx.ErrNoRows) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	table := newTable(&schema.Table{Name: name}, &relation)
	if hasRows, err := table.HasRows(ctx, conn); err != nil || !hasRows {
		return nil, err
	}
	return table, nil
}

// ReadColumnNumber returns the subscriber's attnum of the named column, or 0 if it does not exist.
func (t *Table) ReadColumnNumber(ctx context.Context, conn *pgx.Conn, name string) (number int16, err error) {
	err = conn.QueryRow(ctx, "SELECT coalesce(max(attnum), 0)::int2 FROM pg_catalog.pg_attribute WHERE attrelid = $1 AND attname = $2",
		t.OID, name).Scan(&number)
	return number, err
}
