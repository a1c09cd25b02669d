package target

import (
	"context"

	"github.com/jackc/pgx/v5"

	"pgfanout/internal/base/pg"
)

// fingerprintSQL changes when DDL changes what Load would return for one of the tables $1. It takes
// no lock on them, and omits those that were dropped.
const fingerprintSQL = `
SELECT c.oid, (SELECT sum(pg_catalog.hashtext(version)) FROM (` + membersSQL + `) tree, LATERAL (
    SELECT relnamespace || relname || relpersistence::text FROM pg_catalog.pg_class WHERE oid = member
    UNION ALL SELECT xmin::text FROM pg_catalog.pg_attribute WHERE attrelid = member AND attnum > 0
    UNION ALL SELECT xmin::text FROM pg_catalog.pg_index WHERE indrelid = member
    UNION ALL SELECT xmin::text FROM pg_catalog.pg_trigger WHERE tgrelid = member
    UNION ALL SELECT xmin::text FROM pg_catalog.pg_constraint WHERE conrelid = member) versions(version))::int8
FROM pg_catalog.pg_class c WHERE c.oid = ANY ($1::oid[])`

// GetFingerprint returns what ReadFingerprints would have returned for the table when it was loaded.
func (t *Table) GetFingerprint() int64 { return t.definition.fingerprint }

// ReadFingerprints returns, for each table that exists, a value that changes with its definition.
func ReadFingerprints(ctx context.Context, conn *pgx.Conn, oids []pg.OID) (map[pg.OID]int64, error) {
	if len(oids) == 0 {
		return nil, nil
	}
	var batch pgx.Batch
	fingerprints := queueFingerprints(&batch, oids)
	return fingerprints, readCatalog(ctx, conn, func() error { return conn.SendBatch(ctx, &batch).Close() })
}

// queueFingerprints adds a query to batch that fills the returned map.
func queueFingerprints(batch *pgx.Batch, oids []pg.OID) map[pg.OID]int64 {
	fingerprints := make(map[pg.OID]int64, len(oids))
	batch.Queue(fingerprintSQL, oids).Query(func(rows pgx.Rows) error {
		var oid pg.OID
		var fingerprint int64
		_, err := pgx.ForEachRow(rows, []any{&oid, &fingerprint}, func() error {
			fingerprints[oid] = fingerprint
			return nil
		})
		return err
	})
	return fingerprints
}
