package bench

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"pgfanout/testbed/load"
	"pgfanout/testbed/topology"
	"pgfanout/testbed/workload"
)

// copyTargetRatio is the target of an initial copy's rate, relative to that of built-in replication.
const copyTargetRatio = 5

// runCopy times the initial copy of the freight tables after a million transactions.
func runCopy(ctx context.Context, r *runner) error {
	d, err := r.deploy(ctx, analytics, r.Contenders[0])
	if err != nil {
		return err
	}
	if _, err := load.Run(ctx, d.getBacklogOptions(0, cmp.Or(r.TransactionCount, r.scaleCount(1_000_000)))); err != nil {
		return err
	}
	rowCount, err := topology.QueryValue[int64](ctx, d.Publisher.GetDSN(),
		"SELECT (SELECT count(*) FROM orders) + (SELECT count(*) FROM shipment_events) + (SELECT count(*) FROM dock_capacity)")
	if err != nil {
		return err
	}
	return d.timeCopies(ctx, "Initial copy, analytics", rowCount)
}

// generatedCopy is the initial copy of tables whose rows have about 100 bytes.
type generatedCopy struct {
	title     string
	rowCounts []int64 // of each table
	// hasSecondaryIndexes adds an index on random text, and one on two columns, to the primary key.
	hasSecondaryIndexes bool
	// hasDependents gives each table an indexed foreign key to a table of devices, a view and a trigger.
	hasDependents bool
}

var (
	largeTableCopy = generatedCopy{title: "Initial copy, one large table", rowCounts: []int64{20_000_000}}
	unevenCopy     = generatedCopy{
		title: "Initial copy, uneven tables with three indexes each", hasSecondaryIndexes: true,
		rowCounts: []int64{6_000_000, 2_000_000, 1_000_000, 500_000, 250_000, 100_000, 10_000, 1_000},
	}
	relatedCopy = generatedCopy{
		title: "Initial copy, tables with foreign keys, views and triggers", hasDependents: true, rowCounts: []int64{14_000_000, 4_000_000, 2_000_000},
	}
)

// copyWALSize is at least the MiB of WAL that a subscriber writes in a generatedCopy of the default size.
const copyWALSize = 6144

// deviceCount is the number of values of the column device.
const deviceCount = 100_001

// dependentsSQL takes the index of a table.
const dependentsSQL = `ALTER TABLE reading_%d ADD FOREIGN KEY (device) REFERENCES device; CREATE INDEX ON reading_%[1]d (device);
	CREATE VIEW named_reading_%[1]d AS SELECT r.*, name FROM reading_%[1]d r JOIN device d ON d.id = r.device;
	CREATE TRIGGER skip_equal BEFORE UPDATE ON reading_%[1]d FOR EACH ROW EXECUTE FUNCTION suppress_redundant_updates_trigger();`

func (c generatedCopy) run(ctx context.Context, r *runner) error {
	tables := &workload.Workload{Name: "copy", Subscriptions: []workload.Subscription{{Name: "copy", Publications: []string{"everything"}}}}
	tables.Publications = "CREATE PUBLICATION everything;"
	var totalRowCount int64
	if c.hasDependents {
		totalRowCount = deviceCount
		tables.Schema = "CREATE TABLE device (id int PRIMARY KEY, name text);"
		tables.Publications += fmt.Sprintf("ALTER PUBLICATION everything ADD TABLE device; INSERT INTO device SELECT g, md5(g::text) FROM generate_series(0, %d) g;", deviceCount-1)
	}
	for index := range c.rowCounts {
		tables.Schema += fmt.Sprintf("CREATE TABLE reading_%d (id bigint PRIMARY KEY, device int NOT NULL, taken_at timestamptz, value numeric(12, 2), note text);", index)
		if c.hasSecondaryIndexes {
			tables.Schema += fmt.Sprintf("CREATE INDEX ON reading_%d (note); CREATE INDEX ON reading_%[1]d (device, taken_at);", index)
		}
		if c.hasDependents {
			tables.Schema += fmt.Sprintf(dependentsSQL, index)
		}
		tables.Publications += fmt.Sprintf("ALTER PUBLICATION everything ADD TABLE reading_%d;", index)
	}
	d, err := r.deploy(ctx, layout{generated: tables, subscriberCount: 1, serverProfile: serverProfile{subscriberWALSize: copyWALSize}}, r.Contenders[0])
	if err != nil {
		return err
	}
	var inserts errgroup.Group
	for index, rowCount := range c.rowCounts {
		totalRowCount += r.scaleCount(rowCount)
		inserts.Go(func() error {
			// The role replica omits the checks of the foreign keys, which all rows satisfy.
			return d.Publisher.Exec(ctx, fmt.Sprintf(`SET session_replication_role = replica; INSERT INTO reading_%d SELECT g, 100000 * random() ^ 3, now() + g * interval '1 ms',
				1000 * random(), md5(g::text) FROM (SELECT generate_series(1, %d)) series(g)`, index, r.scaleCount(rowCount)))
		})
	}
	if err := inserts.Wait(); err != nil {
		return err
	}
	return d.timeCopies(ctx, c.title, totalRowCount)
}

// timeCopies runs one initial copy for each turn.
func (d *deployment) timeCopies(ctx context.Context, title string, rowCount int64) error {
	r := d.runner
	if err := d.Publisher.Exec(ctx, "VACUUM ANALYZE"); err != nil {
		return err
	}
	if err := d.addRelays(); err != nil {
		return err
	}
	for _, contender := range r.listTurns() {
		if _, err := d.addReplicaSet(ctx, contender); err != nil {
			return err
		}
	}
	// A new relay reads the WAL since the last checkpoint, which is no part of a copy.
	if err := r.cluster.writeCheckpoints(ctx); err != nil {
		return err
	}
	if err := d.startRelays(ctx); err != nil {
		return err
	}
	for _, set := range d.sets {
		if err := r.cluster.writeCheckpoints(ctx); err != nil {
			return err
		}
		startTime := time.Now()
		if err := set.copyTables(ctx); err != nil {
			return err
		}
		rate := float64(rowCount) / time.Since(startTime).Seconds()
		r.logf("%s: %d rows at %.0f rows/s", set.contender.Name, rowCount, rate)
		if err := set.finish(ctx); err != nil {
			return err
		}
		r.report.add(measure{key: r.scenarioName, title: title, unit: "rows/s", targetRatio: copyTargetRatio}, set.contender, rate)
	}
	return nil
}
