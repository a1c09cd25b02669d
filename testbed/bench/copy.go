package bench

import (
	"cmp"
	"context"
	"time"

	"pgfanout/testbed/load"
	"pgfanout/testbed/topology"
)

// runCopy times the initial copy of the freight tables after a million transactions.
func runCopy(ctx context.Context, r *runner) error {
	d, err := r.deploy(ctx, analytics, r.Contenders[0])
	if err != nil {
		return err
	}
	options := d.getLoadOptions(0)
	options.TransactionCount = cmp.Or(r.TransactionCount, r.scaleCount(1_000_000))
	if _, err := load.Run(ctx, options); err != nil {
		return err
	}
	if err := d.Publisher.Exec(ctx, "VACUUM ANALYZE"); err != nil {
		return err
	}
	rowCount, err := topology.QueryValue[int64](ctx, d.Publisher.GetDSN(),
		"SELECT (SELECT count(*) FROM orders) + (SELECT count(*) FROM shipment_events) + (SELECT count(*) FROM dock_capacity)")
	if err != nil {
		return err
	}
	for _, contender := range r.listTurns() {
		if _, err := d.addReplicaSet(ctx, contender); err != nil {
			return err
		}
	}
	if _, err := d.startRelay(ctx, 0); err != nil {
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
		r.report.add(measure{key: r.scenarioName, title: "Initial copy, analytics", unit: "rows/s", targetRatio: 2}, set.contender, rate)
	}
	return nil
}
