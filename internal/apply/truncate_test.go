package apply_test

import (
	"testing"

	"pgfanout/internal/apply/target"
	"pgfanout/internal/base/pg"
	"pgfanout/testbed/pgserver"
	"pgfanout/testbed/topology"
)

// The second descriptor is loaded while the applier's own TRUNCATE locks the table.
func TestDescriptorChangesAfterTruncate(t *testing.T) {
	top, _ := start(t, "CREATE TABLE item (id int PRIMARY KEY)", "CREATE TABLE item (id int PRIMARY KEY CHECK (id > 0), note text)")
	top.Publisher.MustExec(t, `TRUNCATE item; INSERT INTO item SELECT generate_series(1, 50000);
		ALTER TABLE item ADD COLUMN note text; INSERT INTO item VALUES (50001, 'new')`)
	top.RequireConverged(t)
}

// The monitor reads fingerprints while a long or prepared transaction can hold the locks of TRUNCATE.
func TestFingerprintTakesNoTableLock(t *testing.T) {
	t.Parallel()
	server := pgserver.StartForTest(t, pgserver.Options{})
	conn := server.ConnectForTest(t, "postgres")
	readFingerprint := func(sql string) int64 {
		_, err := conn.Exec(t.Context(), sql)
		topology.RequireNoError(t, err)
		var oid pg.OID
		topology.RequireNoError(t, conn.QueryRow(t.Context(), "SELECT 'item'::regclass::oid").Scan(&oid))
		fingerprints, err := target.ReadFingerprints(t.Context(), conn, []pg.OID{oid})
		topology.RequireNoError(t, err)
		return fingerprints[oid]
	}
	first := readFingerprint(`SET lock_timeout = '5s'; CREATE TABLE item (id int) PARTITION BY RANGE (id);
		CREATE TABLE branch PARTITION OF item DEFAULT PARTITION BY RANGE (id); CREATE TABLE leaf PARTITION OF branch DEFAULT`)
	second := readFingerprint("ALTER TABLE leaf ADD CHECK (id > 0)")
	if third := readFingerprint("BEGIN; TRUNCATE item; PREPARE TRANSACTION 'held'"); first == second || second != third {
		t.Fatalf("fingerprints: expected a change by ALTER TABLE only, actual %d, %d, %d", first, second, third)
	}
}
