package store

import (
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"pgfanout/testbed/pgserver"
	"pgfanout/testbed/topology"
)

// VACUUM FULL of a database locks each catalog in turn.
func TestProtectTablesAwaitsLockedCatalog(t *testing.T) {
	server := pgserver.StartForTest(t, pgserver.Options{})
	conn, maintenance := server.ConnectForTest(t, "postgres"), server.ConnectForTest(t, "postgres")
	store, err := Open(t.Context(), conn, "protected")
	topology.RequireNoError(t, err)
	pgserver.MustExec(t, maintenance, "BEGIN; LOCK pg_trigger")
	var protection errgroup.Group
	protection.Go(func() error { return store.ProtectTables(t.Context()) })
	time.Sleep(time.Second)
	pgserver.MustExec(t, maintenance, "COMMIT")
	topology.RequireNoError(t, protection.Wait())
}
