package load

import (
	"testing"
	"time"

	"pgfanout/testbed/pgserver"
	"pgfanout/testbed/topology"
	"pgfanout/testbed/workload"
)

func createPublisher(t *testing.T, workloadName string) (topology.Database, Options) {
	t.Helper()
	w, err := workload.Load(workloadName)
	topology.RequireNoError(t, err)
	database, err := topology.CreateDatabase(t.Context(), pgserver.StartForTest(t, pgserver.Options{}), "publisher", w.GetPublisherSQL())
	topology.RequireNoError(t, err)
	return database, Options{DSN: database.GetDSN(), Workload: w, ConnectionCount: 4}
}

func requireInvariants(t *testing.T, database topology.Database, w *workload.Workload) {
	t.Helper()
	database.RequirePreparedGIDs(t)
	for _, query := range w.Invariants {
		if count := database.MustQueryText(t, "SELECT count(*) FROM ("+query+") violations"); count != "0" {
			t.Errorf("%s rows violate %s", count, query)
		}
	}
}

func TestEveryWorkloadKeepsItsInvariants(t *testing.T) {
	for _, name := range workload.ListNames() {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			database, options := createPublisher(t, name)
			options.TransactionCount = 1000
			options.TwoPhaseShare = 0.2
			options.RollbackShare = 0.3
			counts, err := Run(t.Context(), options)
			topology.RequireNoError(t, err)
			if counts.Committed+counts.RolledBack+counts.Failed != 1000 || counts.RolledBack == 0 || counts.Prepared <= counts.RolledBack {
				t.Errorf("expected 1000 outcomes with both verdicts, actual %v", counts)
			}
			requireInvariants(t, database, options.Workload)
		})
	}
}

func TestOpenAndDelayedTransactionsEndAtStop(t *testing.T) {
	t.Parallel()
	database, options := createPublisher(t, "freight")
	options.Rate = 500
	options.TwoPhaseShare = 0.5
	options.VerdictDelay = time.Hour
	options.MaxDelayedCount = 7
	options.OpenCount = 5
	options.OpenDuration = 1000 * time.Hour
	generator, err := Start(t.Context(), options)
	topology.RequireNoError(t, err)
	for generator.GetCounts().Committed < 100 {
		time.Sleep(10 * time.Millisecond)
	}
	const isolatedCountQuery = "SELECT count(*) FROM orders WHERE order_id < 0"
	if actual := database.MustQueryText(t, isolatedCountQuery); actual != "0" {
		t.Errorf("isolated transactions visible before Stop: expected 0, actual %s", actual)
	}
	_, err = generator.Stop()
	topology.RequireNoError(t, err)
	if actual := database.MustQueryText(t, isolatedCountQuery); actual != "12" {
		t.Errorf("isolated transactions visible after Stop: expected 12, actual %s", actual)
	}
	requireInvariants(t, database, options.Workload)
}
