package scale

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"pgfanout/internal/base/task"
	"pgfanout/testbed/pgserver"
	"pgfanout/testbed/probe"
	"pgfanout/testbed/topology"
)

const (
	// maxCopyPauseSeconds limits the lag of another table during a copy.
	maxCopyPauseSeconds = 2
	orderRowSize        = 100
	// One of overlapDivisor transactions in doubt inserts into the copied table.
	overlapDivisor = 25
	// orderUpdateRate is in transactions a second, and orderWriterCount connections share it.
	orderUpdateRate  = 3000
	orderWriterCount = 8

	// logTimeFormat is as in the applier's log.
	logTimeFormat = "15:04:05.000"

	// Of every hotDivisor transactions in "copy-regions", one moves an order to another region, and one deletes or inserts one of hotKeyCount keys.
	hotDivisor  = 50
	hotKeyCount = 300

	// orderSchemaFormat and subscriberOrderFormat take the columns of the key.
	orderSchemaFormat = `CREATE TABLE orders (id bigint, customer_id int, amount int, note text, region int NOT NULL DEFAULT 1, PRIMARY KEY (%s));
		CREATE TABLE payment (id int PRIMARY KEY); CREATE ROLE app; GRANT CREATE ON SCHEMA public TO app; ALTER TABLE orders OWNER TO app;`
	subscriberOrderFormat = `CREATE INDEX ON orders (customer_id); CREATE VIEW open_orders AS TABLE orders;
		CREATE TABLE remark AS SELECT %s FROM orders; ALTER TABLE remark ADD FOREIGN KEY (%[1]s) REFERENCES orders; ALTER TABLE orders ADD received_at timestamptz DEFAULT now();`
)

// copyCause changes the slice of the table orders, or requests its copy.
type copyCause struct {
	name  string
	start func(context.Context, *cluster) error
	// mayOmitCopy reports that the applier may finish without a copy, and isUnlimited that the pause grows with the removed rows.
	mayOmitCopy, isUnlimited bool
}

func newPublicationChange(name, sql string) copyCause {
	return copyCause{name: name, start: func(ctx context.Context, c *cluster) error { return c.Publisher.Exec(ctx, sql) }}
}

func (r *runner) runAddedCopy(ctx context.Context) error {
	return r.measureCopyPauses(ctx, "payment", false, newPublicationChange("added table", "ALTER PUBLICATION orders ADD TABLE orders"),
		copyCause{name: "resync --table", start: func(ctx context.Context, c *cluster) error {
			result, err := c.RunCommand(ctx, "resync", "copy", "--table", "public.orders")
			if err == nil && result.ExitCode != 0 {
				err = fmt.Errorf("resync: exit code %d: %s", result.ExitCode, result.Stderr)
			}
			return err
		}})
}

func (r *runner) runWidenedCopy(ctx context.Context) error {
	return r.measureCopyPauses(ctx, "payment, orders WHERE (id <= 1000)", false, newPublicationChange("widened filter", "ALTER PUBLICATION orders SET TABLE payment, orders"))
}

// runRegionCopies adds regions to a filter, and removes two of them again. fillOrders has the sizes of the regions.
func (r *runner) runRegionCopies(ctx context.Context) error {
	const alterSQL = "ALTER PUBLICATION orders SET TABLE payment, orders WHERE "
	small := newPublicationChange("filter without 1% of the rows", alterSQL+"(region IN (1, 2, 3))")
	large := newPublicationChange("filter without 10% of the rows", alterSQL+"(region IN (1, 2))")
	small.mayOmitCopy, small.isUnlimited, large.mayOmitCopy, large.isUnlimited = true, true, true, true
	return r.measureCopyPauses(ctx, "payment, orders WHERE (region IN (1, 3, 4))", true,
		newPublicationChange("added region", alterSQL+"(region IN (1, 2, 3, 4))"), small, large)
}

// measureCopyPauses runs the copies under load, on a subscriber with a standby, while OpenCount transactions stay in doubt.
// With hasRegionKey, the key includes the region, and the load also changes keys.
func (r *runner) measureCopyPauses(ctx context.Context, publishedTables string, hasRegionKey bool, causes ...copyCause) error {
	key := "id"
	if hasRegionKey {
		key = "id, region"
	}
	options := topology.Options{
		Schema: fmt.Sprintf(orderSchemaFormat, key), PublisherSQL: "CREATE PUBLICATION orders FOR TABLE " + publishedTables,
		Subscriptions: []topology.Subscription{{Name: "copy", Publications: []string{"orders"}}},
	}
	rowCount := int64(r.Size) / orderRowSize
	return r.withCluster(ctx, options, 0, func(c *cluster) error {
		if err := c.Subscribers[0].Exec(ctx, fmt.Sprintf(subscriberOrderFormat, key)); err != nil {
			return err
		}
		standby, err := c.Subscribers[0].Server.StartStandby(ctx, "standby", pgserver.Options{})
		if err != nil {
			return err
		}
		defer func() { _ = standby.Close() }() // only its files can remain
		if err = c.fillOrders(ctx, rowCount); err != nil {
			return err
		}
		loadCtx, stopLoad := context.WithCancel(ctx)
		var writers errgroup.Group
		limiter := rate.NewLimiter(orderUpdateRate, orderWriterCount)
		for range orderWriterCount {
			writers.Go(func() error { return c.updateOrders(loadCtx, limiter, rowCount, hasRegionKey) })
		}
		for index := 0; err == nil && index < len(causes); index++ {
			err = c.recordCopyPause(ctx, causes[index])
		}
		stopLoad()
		if err = errors.Join(err, writers.Wait()); err != nil {
			return err
		}
		c.recordPeakMemory()
		return c.compareContents(ctx)
	})
}

// fillOrders gives region 4 one percent of the rows, region 3 ten percent, and regions 1 and 2 equal shares of the rest.
func (c *cluster) fillOrders(ctx context.Context, rowCount int64) error {
	c.logf("inserting %d rows", rowCount)
	var inserts errgroup.Group
	for index := range int64(workerCount) {
		inserts.Go(func() error {
			return c.Publisher.Exec(ctx, fmt.Sprintf(`INSERT INTO orders SELECT id, hashint8(id) & 1048575, 0, md5(id::text),
				CASE WHEN id %% 100 = 1 THEN 4 WHEN id %% 10 = 0 THEN 3 ELSE 1 + id / 100 %% 2 END FROM (SELECT generate_series(%d::bigint, %d)) series(id)`,
				rowCount*index/workerCount+1, rowCount*(index+1)/workerCount))
		})
	}
	if err := inserts.Wait(); err != nil {
		return err
	}
	conn, err := c.Publisher.Connect(ctx)
	if err != nil {
		return err
	}
	defer func() { _ = conn.Close(ctx) }() // nothing is uncommitted
	_, err = conn.Exec(ctx, "VACUUM ANALYZE orders")
	for index := 0; err == nil && index < c.OpenCount; index++ {
		_, err = conn.Exec(ctx, fmt.Sprintf("BEGIN; INSERT INTO payment VALUES (%d); INSERT INTO orders SELECT -%[1]d WHERE %t; PREPARE TRANSACTION 'payment %[1]d'", index, index%overlapDivisor == 0))
	}
	if err != nil {
		return err
	}
	return c.waitUntilCurrent(ctx, c.Subscribers[0])
}

// updateOrders returns nil when ctx ends.
func (c *cluster) updateOrders(ctx context.Context, limiter *rate.Limiter, rowCount int64, changesKeys bool) error {
	conn, err := c.Publisher.Connect(ctx)
	if err != nil {
		return err
	}
	defer func() { _ = conn.Close(ctx) }() // nothing is uncommitted
	for err == nil && limiter.Wait(ctx) == nil {
		sql, id := "UPDATE orders SET amount = amount + 1 WHERE id = $1", 1+rand.Int64N(rowCount)
		switch draw := rand.IntN(hotDivisor); {
		case changesKeys && draw == 0:
			sql = "UPDATE orders SET region = 3 - region WHERE id = $1 AND region < 3"
		case changesKeys && draw == 1:
			sql = "WITH deleted AS (DELETE FROM orders WHERE id = $1 RETURNING 1) INSERT INTO orders SELECT $1 WHERE NOT EXISTS (TABLE deleted) ON CONFLICT DO NOTHING"
			id = rowCount + 1 + rand.Int64N(hotKeyCount)
		}
		_, err = conn.Exec(context.WithoutCancel(ctx), sql, id)
	}
	return err
}

func (c *cluster) recordCopyPause(ctx context.Context, cause copyCause) error {
	dsn := c.Subscribers[0].GetDSN()
	const countSQL = "SELECT count(*) FROM pgfanout.copies"
	earlierCount, err := topology.QueryValue[int](ctx, dsn, countSQL)
	if err != nil {
		return err
	}
	meter, err := probe.StartMeter(ctx, c.Publisher.GetDSN(), []string{dsn})
	if err != nil {
		return err
	}
	defer meter.Close()
	startTime := time.Now()
	err = cause.start(ctx, c)
	if err == nil && cause.mayOmitCopy {
		err = c.waitUntilCurrent(ctx, c.Subscribers[0])
	}
	for count := earlierCount; err == nil && count == earlierCount && !cause.mayOmitCopy; {
		if err = task.Sleep(ctx, copyPollInterval); err == nil {
			count, err = topology.QueryValue[int](ctx, dsn, countSQL)
		}
	}
	c.report.addValue(cause.name+", duration", "s", time.Since(startTime).Seconds(), 0)
	if err = errors.Join(err, c.WaitUntilApplied(ctx)); err != nil {
		return err
	}
	samples, err := meter.Finish()
	if err != nil {
		return err
	}
	longest := slices.MaxFunc(samples[0], func(left, right probe.Sample) int { return cmp.Compare(left.Lag, right.Lag) })
	c.logf("%s: the longest lag was from %s to %s", cause.name, longest.CommitTime.UTC().Format(logTimeFormat), longest.CommitTime.Add(longest.Lag).UTC().Format(logTimeFormat))
	limit := float64(maxCopyPauseSeconds)
	if cause.isUnlimited {
		limit = 0
	}
	c.report.addValue(cause.name+", longest lag of another table", "s", longest.Lag.Seconds(), limit)
	return nil
}
