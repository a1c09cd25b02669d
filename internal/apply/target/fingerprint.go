package target

import (
	"context"

	"github.com/jackc/pgx/v5"

	"pgfanout/internal/base/pg"
)

// fieldVersionsSQL is an array of the row versions of all fields of composite types that the type atttypid contains,
// and of the defaults of its domains.
const fieldVersionsSQL = `ARRAY(WITH RECURSIVE contained(type, version) AS (SELECT atttypid, NULL::text UNION ALL
    SELECT part.* FROM contained, LATERAL (
      SELECT greatest(typelem, typbasetype), typdefault COLLATE "default" FROM pg_catalog.pg_type WHERE oid = type
      UNION ALL SELECT rngsubtype, NULL FROM pg_catalog.pg_range WHERE rngtypid = type
      UNION ALL SELECT rngtypid, NULL FROM pg_catalog.pg_range WHERE rngmultitypid = type
      UNION ALL SELECT atttypid, xmin::text FROM pg_catalog.pg_attribute
        WHERE attrelid = (SELECT typrelid FROM pg_catalog.pg_type WHERE oid = type) AND attnum > 0) part WHERE type >= 16384)
  SELECT version FROM contained)`

// fingerprintSQL changes when DDL changes what Load would return for one of the tables $1. It takes
// no lock on them, and omits those that were dropped.
const fingerprintSQL = `
SELECT c.oid, (SELECT sum(pg_catalog.hashtext(version)) FROM (` + membersSQL + `) tree, LATERAL (
    SELECT relnamespace || relname || relowner || relpersistence::text || relrowsecurity || relforcerowsecurity FROM pg_catalog.pg_class WHERE oid = member
    UNION ALL SELECT xmin::text FROM pg_catalog.pg_attribute WHERE attrelid = member AND attnum > 0
    UNION ALL SELECT unnest(` + fieldVersionsSQL + `) FROM pg_catalog.pg_attribute WHERE attrelid = member AND attnum > 0 AND atttypid >= 16384
    UNION ALL SELECT xmin::text FROM pg_catalog.pg_rewrite WHERE ev_class = member
    UNION ALL SELECT concat(xmin, ARRAY(SELECT (SELECT provolatile FROM pg_catalog.pg_proc WHERE oid = refobjid) FROM pg_catalog.pg_depend
      WHERE classid = 'pg_catalog.pg_attrdef'::regclass AND objid = d.oid)) FROM pg_catalog.pg_attrdef d WHERE adrelid = member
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
