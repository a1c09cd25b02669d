package scale

import (
	"context"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"pgfanout/testbed/topology"
)

const (
	sliceWriterCount = 16
	// writeDeliveriesSQL commits $1 single-row transactions for 1,000 depots.
	writeDeliveriesSQL = `CREATE PROCEDURE write_deliveries(int8) LANGUAGE plpgsql AS $$ BEGIN SET synchronous_commit = off; FOR n IN 1..$1 LOOP
		INSERT INTO delivery VALUES (floor(random() * 1000), n, md5(random()::text)); COMMIT; END LOOP; END $$`
)

func (r *runner) runSlice(ctx context.Context) error {
	options := topology.Options{
		Schema:        "CREATE TABLE delivery (depot int, item int, label text)",
		PublisherSQL:  "CREATE PUBLICATION depot_0 FOR TABLE delivery WHERE (depot = 0); " + writeDeliveriesSQL,
		Subscriptions: []topology.Subscription{{Name: "depot_0", Publications: []string{"depot_0"}}},
	}
	return r.withCluster(ctx, options, 0, func(c *cluster) error {
		subscriber := c.Subscribers[0]
		timeStart := func(name string, commitCount int64) error {
			return c.recordTimes(name, 1, 0, func() (time.Duration, error) { return c.timeBacklog(ctx, subscriber, commitCount) })
		}
		if err := timeStart("start without a backlog", 0); err != nil {
			return err
		}
		if err := timeStart("start behind the backlog", r.CommitCount); err != nil {
			return err
		}
		seconds := r.report.GetFigure("start behind the backlog").Values[0] - r.report.GetFigure("start without a backlog").Values[0]
		r.report.addValue("backlog, without the start", "million commits/s", float64(r.CommitCount)/seconds/1e6, 0)
		return c.compareContents(ctx)
	})
}

// timeBacklog returns the time from the start of an applier, behind commitCount decoded commits, until its subscriber is current.
func (c *cluster) timeBacklog(ctx context.Context, subscriber *topology.Subscriber, commitCount int64) (time.Duration, error) {
	if err := c.waitUntilCurrent(ctx, subscriber); err != nil {
		return 0, err
	}
	subscriber.Applier.Kill()
	var group errgroup.Group
	for range sliceWriterCount {
		group.Go(func() error {
			return c.Publisher.Exec(ctx, fmt.Sprintf("CALL write_deliveries(%d)", commitCount/sliceWriterCount))
		})
	}
	if err := group.Wait(); err != nil {
		return 0, err
	}
	if err := c.WaitUntilDecoded(ctx); err != nil {
		return 0, err
	}
	startTime := time.Now()
	if err := subscriber.Applier.Start(); err != nil {
		return 0, err
	}
	err := c.waitUntilCurrent(ctx, subscriber)
	return time.Since(startTime), err
}
