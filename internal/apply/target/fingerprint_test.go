package target_test

import (
	"testing"

	"pgfanout/internal/apply/store"
	"pgfanout/internal/apply/target"
	"pgfanout/internal/base/pg"
	"pgfanout/testbed/pgserver"
)

// Each statement outdates a model, although it alters no column, index, constraint or trigger of the table.
func TestFingerprintCoversReferencedObjects(t *testing.T) {
	t.Parallel()
	conn := pgserver.StartForTest(t, pgserver.Options{}).ConnectForTest(t, "postgres")
	if _, err := store.Open(t.Context(), conn, "test"); err != nil {
		t.Fatal(err)
	}
	pgserver.MustExec(t, conn, `CREATE TYPE pair AS (a int, b int); CREATE DOMAIN pairs AS pair[]; CREATE TYPE wrapper AS (pairs pairs);
		CREATE TYPE bound AS (a int); CREATE TYPE bound_range AS RANGE (subtype = bound);
		CREATE FUNCTION get_origin() RETURNS int IMMUTABLE RETURN 1;
		CREATE TABLE item (id int DEFAULT get_origin(), nested wrapper, bounds bound_multirange)`)
	oid := pgserver.MustQueryValue[pg.OID](t, conn, "SELECT 'item'::regclass::oid")
	readFingerprint := func() int64 {
		fingerprints, err := target.ReadFingerprints(t.Context(), conn, []pg.OID{oid})
		if err != nil {
			t.Fatal(err)
		}
		return fingerprints[oid]
	}
	for sql, expected := range map[string]bool{
		"ALTER TYPE pair DROP ATTRIBUTE a, ADD ATTRIBUTE a int":       true,
		"ALTER TYPE bound RENAME ATTRIBUTE a TO b":                    true,
		"CREATE RULE discard AS ON INSERT TO item DO INSTEAD NOTHING": true,
		"ALTER TABLE item ENABLE ROW LEVEL SECURITY":                  true,
		"ALTER TABLE item FORCE ROW LEVEL SECURITY":                   true,
		"ANALYZE item; CREATE TYPE unrelated AS (a int)":              false,

		"ALTER FUNCTION get_origin VOLATILE":             true,
		"ALTER DOMAIN pairs SET DEFAULT '{}'":            true,
		"CREATE ROLE app; ALTER TABLE item OWNER TO app": true,
	} {
		previous := readFingerprint()
		pgserver.MustExec(t, conn, sql)
		if actual := readFingerprint() != previous; actual != expected {
			t.Errorf("change of the fingerprint by %q: expected %t, actual %t", sql, expected, actual)
		}
	}
}
