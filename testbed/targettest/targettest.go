// Package targettest provides a subscriber and its writers for tests that need no relay.
package targettest

import (
	"sync/atomic"
	"testing"

	"pgfanout/internal/apply/hint"
	"pgfanout/internal/apply/pipeline"
	"pgfanout/internal/apply/store"
	"pgfanout/internal/apply/target"
	"pgfanout/internal/base/sqlconn"
	"pgfanout/internal/config"
	"pgfanout/testbed/pgserver"
)

// StartServer starts a server whose database postgres has the schema pgfanout.
func StartServer(t testing.TB, version int) *pgserver.Server {
	t.Helper()
	server := pgserver.StartForTest(t, pgserver.Options{Version: version})
	if _, err := store.Open(t.Context(), server.ConnectForTest(t, "postgres"), "test"); err != nil {
		t.Fatal(err)
	}
	return server
}

// OpenWriter returns a writer with the applier's settings, and with dsnSuffix in its DSN.
func OpenWriter(t testing.TB, server *pgserver.Server, dsnSuffix string) *target.Writer {
	t.Helper()
	conn, err := sqlconn.ConnectSubscriber(t.Context(), &config.Subscription{DSN: server.GetDSN("postgres") + " " + dsnSuffix}, "test", nil)
	if err != nil {
		t.Fatal(err)
	}
	pgserver.MustExec(t, conn, "SET session_replication_role = replica; SET synchronous_commit = off;"+target.LookupSettings)
	pipelineConn, err := pipeline.New(t.Context(), conn.PgConn(), target.TranslateError)
	if err != nil {
		t.Fatal(err)
	}
	return &target.Writer{Conn: pipelineConn, IsPruningBlocked: &atomic.Bool{}, PlanSize: &atomic.Int64{}, LocalWrites: &target.LocalWriteDetector{}, Hints: &hint.Tracker{}}
}
