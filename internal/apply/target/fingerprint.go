package target

import (
	"context"

	"github.com/jackc/pgx/v5"

	"pgfanout/internal/base/pg"
)

// fingerprintsSQL omits those of the tables $1 that were dropped.
const fingerprintsSQL = `SELECT c.oid, (SELECT sum(fingerprint + indirect_fingerprint)::int8 FROM pgfanout.list_fingerprints(members))
FROM pg_catalog.pg_class c, LATERAL (SELECT ARRAY(` + membersSQL + `) OFFSET 0) tree(members) WHERE c.oid = ANY ($1::oid[])`

// memberFingerprintsSQL has the parameters of columnsSQL.
const memberFingerprintsSQL = `SELECT * FROM pgfanout.list_fingerprints($2)`

// typeFingerprintsSQL has the parameters of columnsSQL.
const typeFingerprintsSQL = `SELECT * FROM pgfanout.list_fingerprints(pgfanout.list_composite_types($1))`

// partialPublicationSQL has the parameters of columnsSQL, and a row if a publication of the table omits an action.
const partialPublicationSQL = `SELECT member FROM pg_catalog.unnest($2) member WHERE pgfanout.is_partially_published(member) LIMIT 1`

type memberRow struct{ OID pg.OID }

type fingerprintRow struct {
	OID                              pg.OID
	Fingerprint, IndirectFingerprint int64
}

// GetFingerprint returns what ReadFingerprints would have returned for the table when it was loaded.
func (t *Table) GetFingerprint() int64 { return t.definition.fingerprint }

// ReadFingerprints returns, for each table that exists, a value that changes with its definition. It takes no lock on them.
func ReadFingerprints(ctx context.Context, conn *pgx.Conn, oids []pg.OID) (map[pg.OID]int64, error) {
	if len(oids) == 0 {
		return nil, nil
	}
	fingerprints := make(map[pg.OID]int64, len(oids))
	return fingerprints, readCatalog(ctx, conn, func() error {
		var row fingerprintRow
		rows, _ := conn.Query(ctx, fingerprintsSQL, oids)
		_, err := pgx.ForEachRow(rows, []any{&row.OID, &row.Fingerprint}, func() error {
			fingerprints[row.OID] = row.Fingerprint
			return nil
		})
		return err
	})
}
