package bench

import (
	"context"
	"fmt"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"pgfanout/testbed/topology"
	"pgfanout/testbed/workload"
)

// bulkLoad describes transactions that each add many rows to the table bulk. Each selects from the table source, or
// copies that from a file, so the publisher spends little time on generating values.
type bulkLoad struct {
	title string
	// columns and values define the columns of bulk that follow id and tenant.
	columns, values string
	// selection computes those columns from source, unless usesCopy is set.
	selection          string
	transactionCount   int64
	rowsPerTransaction int
	usesCopy           bool
}

// bulkSessionCount is the number of the publisher's sessions in an ingestion scenario.
const bulkSessionCount = 8

func joinNumbered(format string, count int) string {
	items := make([]string, count)
	for index := range items {
		items[index] = fmt.Sprintf(format, index)
	}
	return strings.Join(items, ", ")
}

var (
	copyLoad = bulkLoad{
		title: "COPY of narrow rows", columns: "amount numeric, created_at timestamptz, note text", transactionCount: 160, rowsPerTransaction: 100_000,
		values: "round(random()::numeric * 1000, 2), clock_timestamp(), md5(id::text) || md5(random()::text)", usesCopy: true,
	}
	numericLoad = bulkLoad{
		title: "100 numeric columns", columns: joinNumbered("c%d numeric", 100), transactionCount: 1600, rowsPerTransaction: 1000,
		values: "0", selection: joinNumbered("id + %d.25", 100),
	}
	jsonbLoad = bulkLoad{
		title: "jsonb documents", columns: "document jsonb", transactionCount: 1200, rowsPerTransaction: 1000,
		values: `(SELECT jsonb_object_agg('key_' || i, jsonb_build_object('n', i * 1.5, 's', md5((id + i)::text), 'a', ARRAY[i, id]))
			FROM generate_series(1, 12) i)`,
		selection: "document",
	}
	toastLoad = bulkLoad{
		title: "TOAST values with pglz", columns: "body text COMPRESSION pglz", transactionCount: 800, rowsPerTransaction: 100,
		values:    "(SELECT id || string_agg(substr(md5((i % 300)::text), 1, 3 + i % 6), ' ' ORDER BY random()) FROM generate_series(1, 3000) i)",
		selection: "id || body",
	}
)

// getLayout returns a subscriber whose publication has the given tables besides the probe's.
func (b bulkLoad) getLayout(publishedTables string) layout {
	return layout{subscriberCount: 1, generated: &workload.Workload{
		Name:   "bulk",
		Schema: "CREATE TABLE bulk (id bigint, tenant int, " + b.columns + ")",
		Seed: fmt.Sprintf("CREATE TABLE source (LIKE bulk INCLUDING ALL); INSERT INTO source SELECT id, id %% 1000, %s FROM generate_series(1, %d) id",
			b.values, b.rowsPerTransaction),
		Publications:  "CREATE PUBLICATION slice " + publishedTables + " WITH (publish = 'insert')",
		Subscriptions: []workload.Subscription{{Name: "bulk", Publications: []string{"slice"}}},
	}}
}

// commitTransactions lets each of sessionCount sessions commit transactions while a PL/pgSQL condition on
// their count, committed_count, is true.
func (b bulkLoad) commitTransactions(ctx context.Context, publisher topology.Database, sessionCount int, condition string) error {
	statement := "INSERT INTO bulk SELECT id, tenant, " + b.selection + " FROM source"
	if b.usesCopy {
		path := publisher.Server.Directory + "/source.tsv"
		if err := publisher.Exec(ctx, "COPY source TO '"+path+"'"); err != nil {
			return err
		}
		statement = "COPY bulk FROM '" + path + "'"
	}
	var sessions errgroup.Group
	for range sessionCount {
		sessions.Go(func() error {
			return publisher.Exec(ctx, fmt.Sprintf(`DO $$ DECLARE committed_count int := 0; BEGIN
				WHILE %s LOOP %s; COMMIT; committed_count := committed_count + 1; END LOOP; END $$`, condition, statement))
		})
	}
	return sessions.Wait()
}

// measureIngestion times the publisher on the load while the relay is stopped, and then the relay on that WAL, on the same cores.
// The subscriber, which receives every 1,000th row, starts afterwards.
func (b bulkLoad) measureIngestion(ctx context.Context, r *runner) error {
	for _, contender := range r.listTurns() {
		if contender.isBuiltIn() {
			continue
		}
		set, err := r.startLiveSet(ctx, b.getLayout("FOR TABLE bulk WHERE (tenant = 1)"), contender)
		if err != nil {
			return err
		}
		for _, step := range []func(context.Context) error{
			set.stop, set.getRelay().Stop, r.cluster.writeCheckpoints, func(ctx context.Context) error { return b.timeRelay(ctx, set) },
			set.start, set.stopAndVerify, set.getRelay().Stop,
		} {
			if err := step(ctx); err != nil {
				return err
			}
		}
	}
	return nil
}

func (b bulkLoad) timeRelay(ctx context.Context, set *replicaSet) error {
	d, r, relay := set.deployment, set.deployment.runner, set.getRelay()
	startLSN, err := d.MarkPosition(ctx)
	if err != nil {
		return err
	}
	startTime := time.Now()
	condition := fmt.Sprint("committed_count < ", r.scaleCount(b.transactionCount/bulkSessionCount))
	if err := b.commitTransactions(ctx, d.Publisher, bulkSessionCount, condition); err != nil {
		return err
	}
	endLSN, err := d.MarkPosition(ctx)
	if err != nil {
		return err
	}
	writeTime := time.Since(startTime)
	if err := r.cluster.writeCheckpoints(ctx); err != nil {
		return err
	}
	startTime = time.Now()
	status, err := d.startRelay(ctx, relay, endLSN)
	if err != nil {
		return err
	}
	readTime, cpuTime := time.Since(startTime), readCPUTimes(relay.GetPID()).sumSince(nil)
	megabytes := float64(endLSN-startLSN) / 1e6
	r.logf("%s: %.0f MB of WAL, written in %.2f s, ingested in %.2f s with %.2f s of CPU, %d MB of change log", set.contender.Name, megabytes,
		writeTime.Seconds(), readTime.Seconds(), cpuTime.Seconds(), status.LogSize/1e6)
	r.report.add(measure{key: r.scenarioName, title: "Ingestion, " + b.title, unit: "MB/s"}, set.contender, megabytes/readTime.Seconds())
	r.report.add(measure{key: r.scenarioName + "-multiple", title: "... multiple of the publisher's rate", unit: "x", limit: 2},
		set.contender, writeTime.Seconds()/readTime.Seconds())
	_, err = r.recordPeakRSS(relayMemory, set.contender, relay.Daemon)
	return err
}

func newIngestionScenario(name string, b bulkLoad) scenario {
	return scenario{name, relayGroup, "Ingestion, " + b.title, b.measureIngestion}
}

const unpublishedLoadTitle = "Highest lag while two sessions load an unpublished table for 10 s"

func runUnpublishedLoad(ctx context.Context, r *runner) error {
	return r.forEachLiveSet(ctx, toastLoad.getLayout(""), func(set *replicaSet) error {
		return set.measureHighestLag(ctx, unpublishedLoadTitle, 100*time.Millisecond, func(ctx context.Context) error {
			condition := fmt.Sprintf("clock_timestamp() < statement_timestamp() + interval '%f s'", r.scaleDuration(10*time.Second).Seconds())
			load := toastLoad
			load.selection = "body" // without compressing, two sessions write about 350 MB of WAL a second
			return load.commitTransactions(ctx, set.deployment.Publisher, 2, condition)
		})
	})
}
