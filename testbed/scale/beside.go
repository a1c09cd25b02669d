package scale

import (
	"context"
	"errors"
	"fmt"
	"time"

	"pgfanout/internal/base/pg"
	"pgfanout/testbed/probe"
	"pgfanout/testbed/topology"
)

const (
	parcelSchema = "CREATE TABLE parcel (id bigint PRIMARY KEY, payload text NOT NULL)"
	// maxUnrelatedWaitSeconds limits the delay of a subscriber that does not receive the large transaction.
	maxUnrelatedWaitSeconds = 1
)

// buildParcelInsertSQL returns a statement that inserts the parcels from firstID on.
func buildParcelInsertSQL(firstID, rowCount int64) string {
	// A set-returning function in the select list needs no temporary file.
	return fmt.Sprintf("INSERT INTO parcel SELECT id, %s FROM (SELECT generate_series(%d::bigint, %d) AS id) ids", getPayloadSQL("id"), firstID, firstID+rowCount-1)
}

// waitFigure names the longest wait of a small commit on one subscriber.
type waitFigure struct {
	name         string
	database     topology.Database
	limitSeconds float64
}

func (r *runner) runBeside(ctx context.Context) error {
	options := topology.Options{
		Schema: parcelSchema, PublisherSQL: "CREATE PUBLICATION parcels FOR TABLE parcel",
		Subscriptions: []topology.Subscription{{Name: "with_table", Publications: []string{"parcels"}}, {Name: "without_table"}},
	}
	return r.withCluster(ctx, options, 0, func(c *cluster) error {
		err := c.recordWaits(ctx, waitFigure{"slice with the table", c.Subscribers[0].Database, 0},
			waitFigure{"slice without the table", c.Subscribers[1].Database, maxUnrelatedWaitSeconds})
		if err == nil {
			err = c.compareContents(ctx)
		}
		if err != nil {
			return err
		}
		c.recordPeakMemory()
		return c.recordBuiltinWait(ctx)
	})
}

func (c *cluster) recordBuiltinWait(ctx context.Context) error {
	for _, daemon := range c.ListDaemons() {
		daemon.Kill()
	}
	server, err := c.StartServer(ctx, newServerOptions(200))
	if err != nil {
		return err
	}
	replica, err := topology.CreateDatabase(ctx, server, "builtin", parcelSchema+probe.Schema)
	if err != nil {
		return err
	}
	err = errors.Join(c.Subscribers[0].Exec(ctx, "TRUNCATE parcel"), c.Publisher.Exec(ctx, "TRUNCATE parcel"), c.Publisher.Exec(ctx, "CHECKPOINT"),
		replica.Exec(ctx, fmt.Sprintf("CREATE SUBSCRIPTION builtin CONNECTION %s PUBLICATION parcels, %s WITH (copy_data = false, binary = true, two_phase = true)",
			pg.QuoteLiteral(c.Publisher.GetDSN()), probe.Publication)))
	if err != nil {
		return err
	}
	return c.recordWaits(ctx, waitFigure{"built-in", replica, 0})
}

// recordWaits runs the large transaction, and records the longest commit-to-visible time on each subscriber.
func (c *cluster) recordWaits(ctx context.Context, figures ...waitFigure) error {
	meters := make([]*probe.Meter, len(figures))
	for index, figure := range figures {
		err := c.waitUntilCurrent(ctx, &topology.Subscriber{Database: figure.database})
		if err == nil {
			meters[index], err = probe.StartMeter(ctx, c.Publisher.GetDSN(), []string{figure.database.GetDSN()})
		}
		if err != nil {
			return err
		}
		defer meters[index].Close()
	}
	startTime := time.Now()
	if err := c.Publisher.Exec(ctx, buildParcelInsertSQL(1, int64(c.Size)/parcelRowSize)); err != nil {
		return err
	}
	c.report.addValue("duration of the large transaction", "s", time.Since(startTime).Seconds(), 0)
	if err := c.sleepForLagDuration(ctx); err != nil {
		return err
	}
	for index, figure := range figures {
		samples, err := meters[index].Finish()
		if err != nil {
			return err
		}
		c.report.addValue("longest wait of a small commit, "+figure.name, "s", samples.GetPercentile(100)/1000, figure.limitSeconds)
	}
	return nil
}
