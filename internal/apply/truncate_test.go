package apply_test

import (
	"context"
	"fmt"
	"testing"

	"pgfanout/internal/apply/store"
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
	_, err := store.Open(t.Context(), conn, "test")
	topology.RequireNoError(t, err)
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

func TestTruncateSharesBatchesWithOtherTransactions(t *testing.T) {
	for _, owner := range []string{"CURRENT_USER", "app"} {
		t.Run(owner, func(t *testing.T) { applyRepeatedTruncations(t, owner) })
	}
}

func applyRepeatedTruncations(t *testing.T, owner string) {
	const tablesSQL = "CREATE TABLE staging (id int PRIMARY KEY, round int); CREATE TABLE item (id int PRIMARY KEY)"
	top, subscriber := start(t, tablesSQL, tablesSQL+"; CREATE ROLE app; ALTER TABLE staging OWNER TO "+owner)
	top.RequireConverged(t)
	var statements []string
	for round := range 60 {
		statements = append(statements, fmt.Sprintf("INSERT INTO item VALUES (%d)", round),
			fmt.Sprintf("UPDATE staging SET round = -1; TRUNCATE staging; INSERT INTO staging SELECT generate_series(1, 20), %d", round))
		if round%10 == 0 {
			statements = append(statements, "BEGIN; INSERT INTO staging VALUES (0, 0); PREPARE TRANSACTION 'g'", "COMMIT PREPARED 'g'")
		}
	}
	// The last transaction exceeds a batch only after its TRUNCATE.
	commitBacklog(t, top, append(statements, "TRUNCATE staging; INSERT INTO staging SELECT generate_series(1, 120000)")...)
	top.RequireConverged(t)
	requireNoReplay(t, subscriber)
	requireText(t, subscriber.Database, "SELECT (count(DISTINCT xmin::text) < 60)::text FROM item", "true")
	// Only a repeated TRUNCATE deletes rows, and a backend reports its counters when it exits.
	subscriber.Applier.Kill()
	topology.RequireNoError(t, topology.WaitUntil(t.Context(), func(ctx context.Context) error {
		_, err := topology.QueryValue[int](ctx, subscriber.GetDSN(), "SELECT 1 FROM pg_stat_user_tables WHERE relname = 'staging' AND n_tup_del > 0")
		return err
	}))
}
