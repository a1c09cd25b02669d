package publisher

import (
	"context"

	"github.com/jackc/pgx/v5"

	"pgfanout/internal/base/pg"
)

// ListUnwrittenTables returns those of oids that have never had a row, not even an uncommitted one. TRUNCATE and a rewrite
// give a table another file. VACUUM can remove all its blocks, but leaves a free space map.
func ListUnwrittenTables(ctx context.Context, conn *pgx.Conn, oids []pg.OID) ([]pg.OID, error) {
	rows, _ := conn.Query(ctx, `SELECT oid FROM (SELECT oid FROM pg_class WHERE oid = ANY ($1) AND relfilenode = oid AND relpersistence = 'p' OFFSET 0) tables
		WHERE pg_relation_size(oid) = 0 AND pg_relation_size(oid, 'fsm') = 0`, oids) // CollectRows returns the error
	return pgx.CollectRows(rows, pgx.RowTo[pg.OID])
}
