package history

import (
	"context"
	"errors"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"pgfanout/testbed/pgserver"
	"pgfanout/testbed/topology"
)

// startClient returns a client without a load. Its server awaits a missing standby if synchronous_commit is on.
func startClient(t *testing.T) (*pgserver.Server, *client) {
	settings := map[string]string{"synchronous_standby_names": "missing", "synchronous_commit": "local"}
	server := pgserver.StartForTest(t, pgserver.Options{Settings: settings})
	topology.RequireNoError(t, server.Exec(t.Context(), "postgres", "CREATE TABLE receipt (id integer)"))
	recorder := &Recorder{options: Options{PublisherDSN: server.GetDSN("postgres")}, startTime: time.Now()}
	c := recorder.newClient()
	t.Cleanup(c.close)
	return server, c
}

// prepareStatement prepares a transaction that runs sql, and returns its pending commit.
func prepareStatement(t *testing.T, c *client, sql string) pendingVerdict {
	topology.RequireNoError(t, c.exec(t.Context(), "BEGIN; "+sql))
	p := plan{shouldCommit: true, reusesLastGID: true, verdictDelay: time.Hour}
	topology.RequireNoError(t, c.prepare(t.Context(), c.recorder.addTransaction(), p, Transaction{}))
	return c.delayed[len(c.delayed)-1]
}

func requireNoReceipt(t *testing.T, server *pgserver.Server) {
	t.Helper()
	var rowCount int
	topology.RequireNoError(t, server.ConnectForTest(t, "postgres").QueryRow(t.Context(), "SELECT count(*) FROM receipt").Scan(&rowCount))
	if rowCount != 0 {
		t.Errorf("rows of the erased transaction: expected 0, actual %d", rowCount)
	}
}

func TestLaterVerdictDoesNotCommitErasedTransaction(t *testing.T) {
	t.Parallel()
	server, c := startClient(t)
	erased := prepareStatement(t, c, "INSERT INTO receipt VALUES (1)")
	path, err := server.Backup(t.Context(), "prepared")
	topology.RequireNoError(t, err)
	topology.RequireNoError(t, c.recorder.RecordErasure(t.Context(), func() error {
		topology.RequireNoError(t, c.deliverVerdict(t.Context(), erased))
		later := prepareStatement(t, c, "SELECT")
		topology.RequireNoError(t, server.Restore(t.Context(), path))
		return c.deliverVerdict(t.Context(), later)
	}))
	requireNoReceipt(t, server)
}

func TestRetriedVerdictDoesNotCommitErasedTransaction(t *testing.T) {
	t.Parallel()
	server, c := startClient(t)
	erased := prepareStatement(t, c, "INSERT INTO receipt VALUES (1)")
	path, err := server.Backup(t.Context(), "prepared")
	topology.RequireNoError(t, err)
	topology.RequireNoError(t, c.exec(t.Context(), "SET synchronous_commit = on"))
	observer := server.ConnectForTest(t, "postgres")
	topology.RequireNoError(t, c.recorder.RecordErasure(t.Context(), func() error {
		var delivery errgroup.Group
		delivery.Go(func() error { return c.deliverVerdict(t.Context(), erased) })
		err := topology.WaitUntil(t.Context(), func(ctx context.Context) error {
			return observer.QueryRow(ctx, "SELECT FROM pg_stat_activity WHERE wait_event = 'SyncRep'").Scan()
		})
		return errors.Join(err, server.Restore(t.Context(), path), delivery.Wait())
	}))
	requireNoReceipt(t, server)
	if transaction := c.recorder.transactions[erased.id]; transaction.isCommitAcknowledged() {
		t.Errorf("expected an unacknowledged commit, actual %+v", transaction)
	}
}
