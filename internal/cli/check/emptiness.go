package check

import (
	"context"
	"errors"

	"github.com/jackc/pgx/v5"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/base/sqlconn"
)

var errFirstRow = errors.New("the table has a row")

// firstRowWriter ends a COPY at its first row.
type firstRowWriter struct{}

func (firstRowWriter) Write([]byte) (int, error) { return 0, errFirstRow }

// hasStoredRows reports whether a table or one of its partitions has a row. It uses COPY, because planning a query can call
// functions of the table's owner. Ending a COPY closes its connection, so that is a second one.
func hasStoredRows(ctx context.Context, conn *pgx.Conn, table pg.OID) (bool, error) {
	const leavesSQL = `SELECT ARRAY(SELECT leaf::text FROM (SELECT $1::oid::regclass UNION SELECT relid FROM pg_catalog.pg_partition_tree($1::oid)) tree (leaf)
		WHERE pg_catalog.pg_relation_size(leaf) > 0 AND pg_catalog.has_table_privilege(leaf, 'SELECT') AND NOT pg_catalog.row_security_active(leaf))`
	var leaves []string
	if err := conn.QueryRow(ctx, leavesSQL, table).Scan(&leaves); len(leaves) == 0 {
		return false, err
	}
	copyConn, err := pgx.ConnectConfig(ctx, conn.Config())
	if err != nil {
		return false, err
	}
	defer sqlconn.Close(copyConn)
	err = copyConn.QueryRow(ctx, leavesSQL, table).Scan(&leaves) // in the encoding of copyConn
	for index := 0; err == nil && index < len(leaves); index++ {
		_, err = copyConn.PgConn().CopyTo(ctx, firstRowWriter{}, "COPY "+leaves[index]+" TO STDOUT")
	}
	if errors.Is(err, errFirstRow) {
		return true, nil
	}
	return false, err
}
