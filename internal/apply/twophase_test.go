package apply_test

import (
	"fmt"
	"testing"

	"pgfanout/internal/apply"
	"pgfanout/internal/testbed/pgserver"
	"pgfanout/internal/testbed/topology"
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
		t.Fatalf("exit code after %q: expected 4, actual %d, %v", apply.ErrSuperseded, code, err)
	}
	top.RequireConverged(t)
}
