package apply_test

import (
	"fmt"
	"testing"

	"pgfanout/internal/apply/sessionerror"
	"pgfanout/testbed/pgserver"
	"pgfanout/testbed/topology"
)

func TestKillBetweenPrepareAndVerdict(t *testing.T) {
	top, subscriber := start(t, "CREATE TABLE payment (id int PRIMARY KEY, outcome text)", "")
	restartDaemon := func(daemon *topology.Daemon) func() error {
		return func() error { daemon.Kill(); return daemon.Start() }
	}
	restartServer := func(server *pgserver.Server) func() error {
		return func() error { server.Kill(); return server.Start(t.Context()) }
	}
	restarts := []func() error{
		restartDaemon(top.Relays[0].Daemon), restartDaemon(subscriber.Applier), restartServer(subscriber.Server), restartServer(top.Publisher.Server),
	}
	for index, restart := range restarts {
		// The GIDs are reused in every iteration.
		for offset, gid := range []string{"committed", "rolled back"} {
			top.Publisher.MustExec(t, fmt.Sprintf("BEGIN; INSERT INTO payment VALUES (%d, '%s'); PREPARE TRANSACTION '%[2]s'", 10*index+offset, gid))
		}
		subscriber.RequirePreparedGIDs(t, "committed", "rolled back")
		const xidsSQL = "SELECT string_agg(transaction::text, ' ' ORDER BY gid) FROM pg_prepared_xacts"
		xids := subscriber.MustQueryText(t, xidsSQL)
		topology.RequireNoError(t, restart())
		top.Publisher.MustExec(t, "INSERT INTO payment VALUES ($1, 'ordinary')", 10*index+2)
		top.RequireConverged(t)
		requireText(t, subscriber.Database, xidsSQL, xids)
		top.Publisher.MustExec(t, "COMMIT PREPARED 'committed'")
		top.Publisher.MustExec(t, "ROLLBACK PREPARED 'rolled back'")
		top.RequireConverged(t)
		subscriber.RequirePreparedGIDs(t)
	}
	requireText(t, subscriber.Database, "SELECT count(*) FROM payment", "8")
}

func TestPausedApplierExitsBesideItsReplacement(t *testing.T) {
	top, subscriber := start(t, "CREATE TABLE item (id int PRIMARY KEY)", "")
	subscriber.Applier.Pause()
	top.Publisher.MustExec(t, "INSERT INTO item VALUES (1)")
	topology.RequireNoError(t, top.AddCommand("replacement", "apply", "copy").Start())
	top.RequireConverged(t)
	subscriber.Applier.Resume()
	top.Publisher.MustExec(t, "INSERT INTO item VALUES (2)")
	if code, err := subscriber.Applier.Wait(t.Context()); err != nil || code != 4 {
		t.Fatalf("exit code after %q: expected 4, actual %d, %v", sessionerror.ErrSuperseded, code, err)
	}
	top.RequireConverged(t)
}

func TestDeferrableConstraintCoversPreparedRows(t *testing.T) {
	const columns = "CREATE TABLE item (id int PRIMARY KEY, code bigint, price numeric, name text"
	top, subscriber := start(t, columns+")", columns+", UNIQUE (code) DEFERRABLE, UNIQUE (price, name) DEFERRABLE)")
	top.Publisher.MustExec(t, `BEGIN; INSERT INTO item VALUES (1, 7, 1.0, 'a'), (2, NULL, NULL, 'a'); UPDATE item SET code = 1 WHERE id = 1;
		PREPARE TRANSACTION 'pending'`)
	// These values are NULL, were released, or only have the same hash as those of the prepared rows.
	top.Publisher.MustExec(t, "INSERT INTO item VALUES (3, 7, -1, 'a'), (4, NULL, NULL, 'a'), (5, 1::bigint << 32, 1, 'b')")
	top.RequireConverged(t)
	subscriber.Server.Kill()
	topology.RequireNoError(t, subscriber.Server.Start(t.Context()))

	top.Publisher.MustExec(t, "INSERT INTO item VALUES (6, 6, 1.00, 'a')")
	status := requireStop(t, top, "conflict", "deferrable unique constraint", "prepared transaction")
	top.MustRunCommand(t, "skip", "copy", "--lsn", status.ErrorLSN.String())
	topology.RequireNoError(t, top.WaitUntilApplied(t.Context()))

	top.Publisher.MustExec(t, "INSERT INTO item VALUES (7, 1)")
	top.Publisher.MustExec(t, "COMMIT PREPARED 'pending'")
	requireStop(t, top, "conflict", "deferrable unique constraint")
	requireText(t, subscriber.Database, "SELECT string_agg(id::text, ' ' ORDER BY id) FROM item", "3 4 5")
	subscriber.RequirePreparedGIDs(t, "pending")
}

func TestDeferrableConstraintComparesNestedValues(t *testing.T) {
	const schema = `CREATE TYPE size AS (unit text, amounts numeric[]); CREATE TYPE fee AS (name text, amount money);
		CREATE TABLE item (id int PRIMARY KEY, size size, fee fee);`
	top, _ := start(t, schema, schema+"ALTER TABLE item ADD UNIQUE (size, fee) DEFERRABLE")
	top.Publisher.MustExec(t, "BEGIN; INSERT INTO item VALUES (1, ('m', '{1.0}'), ('a', 1)); PREPARE TRANSACTION 'pending'")
	top.RequireConverged(t)
	top.Publisher.MustExec(t, "INSERT INTO item VALUES (2, ('m', '{1.00}'), ('a', 1))")
	requireStop(t, top, "conflict", "deferrable unique constraint")
}

func TestDeferrableConstraintComparesByEquality(t *testing.T) {
	const schema = `CREATE TYPE fee AS (rate numeric, amount money);
		CREATE TABLE item (id int PRIMARY KEY, fee fee, document jsonb, created_at timestamptz);`
	for name, c := range map[string]struct {
		column, prepared, committed string
		isConflict                  bool
	}{
		"equal values without a hash function": {"fee", "(1.0,1)", "(1.00,1)", true},
		"equal values in another time zone":    {"created_at", "2020-01-01 00:00+00", "2020-01-01 00:00+00", true},
		"distinct values with one hash":        {"document", "[1]", "[-1]", false},
	} {
		t.Run(name, func(t *testing.T) {
			top, subscriber := start(t, schema, schema+"ALTER TABLE item ADD UNIQUE ("+c.column+") DEFERRABLE")
			insert := "INSERT INTO item (id, " + c.column + ") VALUES "
			top.Publisher.MustExec(t, "BEGIN; "+insert+"(1, '"+c.prepared+"'); PREPARE TRANSACTION 'pending'")
			subscriber.RequirePreparedGIDs(t, "pending")
			subscriber.MustExec(t, "ALTER ROLE CURRENT_USER SET TimeZone = 'UTC+5'")
			commitBacklog(t, top, insert+"(2, '"+c.committed+"')", "ROLLBACK PREPARED 'pending'")
			if c.isConflict {
				requireStop(t, top, "conflict", "deferrable unique constraint")
				return
			}
			subscriber.RequirePreparedGIDs(t)
			topology.RequireNoError(t, top.WaitUntilApplied(t.Context()))
			requireText(t, subscriber.Database, "SELECT string_agg(id::text, ' ') FROM item", "2")
		})
	}
}

// A composite value with a NULL field is neither NULL nor NOT NULL in SQL, but a unique index compares it.
func TestDeferrableConstraintOfWholeTableCoversNullFields(t *testing.T) {
	const schema = "CREATE TYPE pair AS (a int, b int); CREATE TABLE item (id int PRIMARY KEY, pair pair);"
	top, _ := start(t, schema, schema+"ALTER TABLE item ADD UNIQUE (pair) DEFERRABLE")
	top.Publisher.MustExec(t, "INSERT INTO item SELECT g, ROW(least(g, 10500), NULL)::pair FROM generate_series(1, 10501) g")
	requireStop(t, top, "conflict", "deferrable unique constraint")
}

func TestExternalCommitOfTransactionPreparedAheadIsConflict(t *testing.T) {
	top, subscriber := start(t, "CREATE TABLE item (id int)", "")
	subscriber.MustExec(t, "CREATE TABLE earlier_positions AS TABLE pgfanout.positions")
	top.Publisher.MustExec(t, "BEGIN; INSERT INTO item VALUES (1); PREPARE TRANSACTION 'ahead'")
	top.RequireConverged(t)
	topology.RequireNoError(t, subscriber.Applier.Stop(t.Context()))
	// This is the state after a PREPARE that ran before its position.
	subscriber.MustExec(t, "TRUNCATE pgfanout.positions; INSERT INTO pgfanout.positions TABLE earlier_positions")
	subscriber.MustExec(t, "COMMIT PREPARED 'ahead'")
	commitBacklog(t, top, "COMMIT PREPARED 'ahead'", "INSERT INTO item VALUES (2)")
	status := requireStop(t, top, "conflict", `GID "ahead"`, "committed manually")
	top.MustRunCommand(t, "skip", "copy", "--lsn", status.ErrorLSN.String())
	top.RequireConverged(t)
}
