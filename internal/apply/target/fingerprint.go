package target

import (
	"context"

	"github.com/jackc/pgx/v5"

	"pgfanout/internal/pg"
)

// fingerprintSQL changes when DDL changes what Load would return for one of the tables $1. It avoids
// pg_partition_tree, which locks the partitions and so would wait for a transaction with TRUNCATE.
const fingerprintSQL = `
SELECT table_oid, (SELECT coalesce(sum(pg_catalog.hashtext(version)), 0) FROM
  (WITH RECURSIVE tree(member) AS (SELECT table_oid UNION SELECT inhrelid FROM tree JOIN pg_catalog.pg_inherits ON inhparent = member)
    TABLE tree) tree, LATERAL (
    SELECT relnamespace || relname FROM pg_catalog.pg_class WHERE oid = member
    UNION ALL SELECT xmin::text FROM pg_catalog.pg_attribute WHERE attrelid = member AND attnum > 0
    UNION ALL SELECT xmin::text FROM pg_catalog.pg_index WHERE indrelid = member
    UNION ALL SELECT xmin::text FROM pg_catalog.pg_trigger WHERE tgrelid = member
    UNION ALL SELECT xmin::text FROM pg_catalog.pg_constraint WHERE conrelid = member) versions(version))::int8
FROM unnest($1::oid[]) table_oid`

// ReadFingerprints returns, for each table, a value that changes with its definition.
func ReadFingerprints(ctx context.Context, conn *pgx.Conn, oids []pg.OID) (map[pg.OID]int64, error) {
	rows, _ := conn.Query(ctx, fingerprintSQL, oids)
	fingerprints := make(map[pg.OID]int64, len(oids))
	var oid pg.OID
	var fingerprint int64
	_, err := pgx.ForEachRow(rows, []any{&oid, &fingerprint}, func() error {
		fingerprints[oid] = fingerprint
		return nil
	})
	return fingerprints, err
}
