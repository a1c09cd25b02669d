package store

import (
	"context"

	"github.com/jackc/pgx/v5"

	"pgfanout/internal/base/sqlconn"
)

// EstimateSavedRowCount returns the number of the subscription's rows in pgfanout.saved_rows, or nil while that table is locked.
// The number is exact for a table of up to 16 MiB.
func (id ID) EstimateSavedRowCount(ctx context.Context, conn *pgx.Conn) (rowCount *int64, err error) {
	err = conn.QueryRow(ctx, "SELECT pgfanout.estimate_saved_row_count($1)", id).Scan(&rowCount)
	return rowCount, err
}

// HasSavedRows reports whether pgfanout.saved_rows has a row of any subscription. It accepts the schema of an earlier release.
func HasSavedRows(ctx context.Context, conn *pgx.Conn) (hasRows bool, err error) {
	err = conn.QueryRow(ctx, "SELECT EXISTS (SELECT FROM pgfanout.saved_rows)").Scan(&hasRows)
	if sqlconn.HasErrorCode(err, sqlconn.CodeUndefinedTable) {
		return false, nil
	}
	return hasRows, err
}
