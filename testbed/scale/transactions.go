package scale

import (
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/jackc/pgx/v5"
	"golang.org/x/sync/errgroup"

	"pgfanout/testbed/process"
	"pgfanout/testbed/topology"
)

const (
	// parcelRowSize is the size of a parcel row's values.
	parcelRowSize = 8 + 512
	// statementCount is the number of statements in each transaction. Every transaction runs its nth
	// statement before any runs the next.
	statementCount = 32
	// One transaction in rollbackInterval is rolled back.
	rollbackInterval = 10
	workerCount      = 6

	maxOtherFileCount  = 16
	maxDescriptorCount = 64
	// maxGrowth limits a cost per byte at the larger size, relative to that at the smaller size. It is 1
	// for a linear cost, and sizeRatio for a quadratic one.
	maxGrowth = 2

	rowSizeFigure    = "rows written"
	deliveryFigure   = "first commit to last row visible"
	relayCPUFigure   = "relay CPU time"
	applierCPUFigure = "applier CPU time"
)

func (r *runner) runOpenTransactions(ctx context.Context) error {
	return r.runTransactions(ctx, r.OpenCount)
}

func (r *runner) runLargeTransaction(ctx context.Context) error { return r.runTransactions(ctx, 1) }

// runTransactions measures each size on a new cluster.
func (r *runner) runTransactions(ctx context.Context, transactionCount int) error {
	for _, size := range r.getSizes() {
		options := topology.Options{
			Schema:       parcelSchema,
			PublisherSQL: "CREATE PUBLICATION parcels FOR TABLE parcel",
		}
		for index := range r.SubscriberCount {
			options.Subscriptions = append(options.Subscriptions, topology.Subscription{Name: fmt.Sprint("copy_", index), Publications: []string{"parcels"}})
		}
		err := r.withCluster(ctx, options, transactionCount, func(c *cluster) error {
			t := &transactionSet{
				cluster: c, subscriber: c.Subscribers[0], conns: make([]*pgx.Conn, transactionCount),
				statementRowCount: size/parcelRowSize/statementCount/int64(transactionCount) + 1,
			}
			defer t.closeConnections()
			return runSteps(ctx, t.beginAll, t.writeAll, t.endAll, t.checkContents, t.recordResources)
		})
		if err != nil {
			return err
		}
	}
	sizes := r.report.GetFigure(rowSizeFigure).Values
	for _, name := range []string{deliveryFigure, relayCPUFigure, applierCPUFigure} {
		costs := r.report.GetFigure(name).Values
		r.report.addValue(name+": growth per byte", "x", costs[1]/sizes[1]/(costs[0]/sizes[0]), maxGrowth)
	}
	return nil
}

// transactionSet is a set of interleaved transactions of equal size, one on each connection.
type transactionSet struct {
	*cluster
	subscriber        *topology.Subscriber // the one that is timed
	conns             []*pgx.Conn
	statementRowCount int64
}

// forEachTransaction calls action concurrently with the index of each transaction, in random order.
func (t *transactionSet) forEachTransaction(action func(index int) error) error {
	var group errgroup.Group
	group.SetLimit(workerCount)
	for _, index := range rand.Perm(len(t.conns)) {
		group.Go(func() error { return action(index) })
	}
	return group.Wait()
}

func (t *transactionSet) closeConnections() {
	for _, conn := range t.conns {
		if conn != nil {
			conn.Close(context.Background())
		}
	}
}

func (t *transactionSet) beginAll(ctx context.Context) error {
	return t.forEachTransaction(func(index int) (err error) {
		t.conns[index], err = t.Publisher.Connect(ctx)
		if err == nil {
			_, err = t.conns[index].Exec(ctx, "BEGIN")
		}
		return err
	})
}

func (t *transactionSet) writeAll(ctx context.Context) error {
	size := float64(t.statementRowCount * statementCount * int64(len(t.conns)) * parcelRowSize)
	t.logf("writing %.2f GiB in %d transactions", size/gibibyte, len(t.conns))
	t.report.addValue(rowSizeFigure, "GiB", size/gibibyte, 0)
	if err := t.recordLag(ctx, "lag of other commits during the writes", t.insertRows, t.subscriber); err != nil {
		return err
	}
	return t.checkRowCount(ctx, 0)
}

func (t *transactionSet) insertRows(ctx context.Context) error {
	for statementIndex := range statementCount {
		err := t.forEachTransaction(func(index int) error {
			firstID := int64(statementIndex*len(t.conns)+index) * t.statementRowCount
			_, err := t.conns[index].Exec(ctx, buildParcelInsertSQL(firstID, t.statementRowCount))
			return err
		})
		if err != nil {
			return err
		}
	}
	return nil
}

func (t *transactionSet) endAll(ctx context.Context) error {
	t.logf("ending the transactions")
	return t.recordTimes(deliveryFigure, 1, 0, func() (time.Duration, error) {
		startTime := time.Now()
		err := t.forEachTransaction(func(index int) error {
			sql := "COMMIT"
			if (index+1)%rollbackInterval == 0 {
				sql = "ROLLBACK"
			}
			_, err := t.conns[index].Exec(ctx, sql)
			return err
		})
		if err == nil {
			err = t.waitUntilCurrent(ctx, t.subscriber)
		}
		return time.Since(startTime), err
	})
}

func (t *transactionSet) recordResources(context.Context) error {
	relayTime, err := process.ReadCPUTime(t.relay.GetPID())
	if err != nil {
		return err
	}
	applierTime, err := process.ReadCPUTime(t.subscriber.Applier.GetPID())
	if err != nil {
		return err
	}
	t.report.addValue(relayCPUFigure, "s", relayTime.Seconds(), 0)
	t.report.addValue(applierCPUFigure, "s", applierTime.Seconds(), 0)
	t.recordPeakMemory()
	t.recordPeakFiles()
	return nil
}

func (t *transactionSet) checkContents(ctx context.Context) error {
	committedCount := len(t.conns) - len(t.conns)/rollbackInterval
	if err := t.checkRowCount(ctx, int64(committedCount)*statementCount*t.statementRowCount); err != nil {
		return err
	}
	return t.compareContents(ctx)
}

func (t *transactionSet) checkRowCount(ctx context.Context, expected int64) error {
	actual, err := topology.QueryValue[int64](ctx, t.subscriber.GetDSN(), "SELECT count(*) FROM parcel")
	if err == nil && actual != expected {
		err = fmt.Errorf("rows of table parcel on the subscriber: expected %d, actual %d", expected, actual)
	}
	return err
}
