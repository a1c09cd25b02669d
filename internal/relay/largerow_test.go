package relay_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"pgfanout/testbed/pgserver"
	"pgfanout/testbed/process"
	"pgfanout/testbed/topology"
)

func newDocumentOptions(subscriptions ...topology.Subscription) topology.Options {
	for index := range subscriptions {
		subscriptions[index].Name = fmt.Sprintf("copy%d", index)
		subscriptions[index].Publications = []string{"documents"}
	}
	return topology.Options{
		Schema:        "CREATE TABLE document (id serial PRIMARY KEY, body bytea); ALTER TABLE document ALTER body SET STORAGE EXTERNAL",
		PublisherSQL:  "CREATE PUBLICATION documents FOR TABLE document",
		Subscriptions: subscriptions,
	}
}

// formatDocumentInsert returns a statement that inserts two rows that do not compress.
func formatDocumentInsert(rowSize int) string {
	return fmt.Sprintf(`INSERT INTO document (body)
		SELECT (SELECT string_agg(sha512(int4send(n)), '') FROM generate_series(1, %d) n) FROM generate_series(1, 2)`, rowSize/64)
}

func TestLargeRowsPassPausedSubscriber(t *testing.T) {
	t.Parallel()
	top := topology.StartForTest(t, newDocumentOptions(topology.Subscription{}, topology.Subscription{Keys: topology.Keys{"two_phase": false}}))
	paused := top.Subscribers[0].Applier
	paused.Pause()
	insert := formatDocumentInsert(5 << 20)
	top.Publisher.MustExec(t, insert+" ON CONFLICT DO NOTHING")
	top.Publisher.MustExec(t, "BEGIN; "+insert+"; PREPARE TRANSACTION 'large'")
	top.Publisher.MustExec(t, "COMMIT PREPARED 'large'")
	top.RequireConverged(t, top.Subscribers[1])
	paused.Resume()
	top.RequireConverged(t)
}

func TestCopyDeliversLargeRowsBetweenSmallOnes(t *testing.T) {
	t.Parallel()
	options := newDocumentOptions(topology.Subscription{})
	insert := formatDocumentInsert(5 << 20)
	options.PublisherSQL += "; " + insert + "; INSERT INTO document (body) VALUES ('a'), (NULL); " + insert
	topology.StartForTest(t, options).RequireConverged(t)
}

func reportPeakMemory(b *testing.B, top *topology.Topology) {
	ctx, cancel := context.WithTimeout(b.Context(), 15*time.Minute)
	defer cancel()
	requireNoError(b, top.WaitUntilApplied(ctx))
	peakSize, err := process.ReadPeakRSS(top.Relays[0].GetPID())
	requireNoError(b, err)
	b.ReportMetric(float64(peakSize)/(1<<20), "peak-MiB")
}

func BenchmarkLargeRowMemory(b *testing.B) {
	for _, scenario := range []struct{ rowSize, subscriptionCount int }{{100 << 20, 14}, {500 << 20, 1}} {
		b.Run(fmt.Sprintf("%dMiB_%dsubscriptions", scenario.rowSize>>20, scenario.subscriptionCount), func(b *testing.B) {
			server := pgserver.StartForTest(b, pgserver.Options{})
			subscriptions := make([]topology.Subscription, scenario.subscriptionCount)
			for index := range subscriptions {
				subscriptions[index] = topology.Subscription{Server: server, Keys: topology.Keys{"two_phase": false, "max_connections": 4}}
			}
			top := topology.StartForTest(b, newDocumentOptions(subscriptions...))
			for b.Loop() {
				top.Publisher.MustExec(b, formatDocumentInsert(scenario.rowSize))
				reportPeakMemory(b, top)
			}
		})
	}
}

// An open snapshot prevents the pruning of the catalogs.
func BenchmarkTemporaryTableMemory(b *testing.B) {
	top := topology.StartForTest(b, newItemOptions("copy"))
	pgserver.MustExec(b, top.Publisher.Server.ConnectForTest(b, top.Publisher.DatabaseName), "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")
	for b.Loop() {
		top.Publisher.MustExec(b, `DO $$ BEGIN FOR n IN 1..30000 LOOP
			EXECUTE format('CREATE TEMPORARY TABLE scratch%s (id int PRIMARY KEY, note text) ON COMMIT DROP', n); COMMIT; END LOOP; END $$`)
		reportPeakMemory(b, top)
	}
}
