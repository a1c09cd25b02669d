package scale

import (
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	"golang.org/x/sync/errgroup"

	"pgfanout/internal/base/task"
	"pgfanout/testbed/pgserver"
	"pgfanout/testbed/probe"
	"pgfanout/testbed/topology"
)

const (
	// maxLostSeconds limits the row transfer that one kill undoes.
	maxLostSeconds = 30
	// maxCopyLagMilliseconds limits the lag of the other tables while an added one is copied.
	maxCopyLagMilliseconds = 1000
	copyPollInterval       = 50 * time.Millisecond
	// copyWriterCount connections each change three rows in a transaction, about once a millisecond.
	copyWriterCount = 2
)

// largeCopy copies two added tables under load: one while everything is killed, and one while lag is measured.
type largeCopy struct {
	*cluster
	subscriber *topology.Subscriber
	rowCounts  map[string]int64 // by table
}

func (r *runner) runCopy(ctx context.Context) error {
	options := topology.Options{
		Schema:        "CREATE TABLE interrupted (id bigint PRIMARY KEY, payload text NOT NULL); CREATE TABLE measured (LIKE interrupted INCLUDING ALL)",
		PublisherSQL:  "CREATE PUBLICATION parcels",
		Subscriptions: []topology.Subscription{{Name: "copy", Publications: []string{"parcels"}}},
	}
	rowCount := int64(r.Size) / parcelRowSize
	return r.withCluster(ctx, options, 0, func(c *cluster) error {
		l := &largeCopy{cluster: c, subscriber: c.Subscribers[0], rowCounts: map[string]int64{"interrupted": rowCount, "measured": rowCount / sizeRatio}}
		if err := l.fillTables(ctx); err != nil {
			return err
		}
		loadCtx, stopLoad := context.WithCancel(ctx)
		var writers errgroup.Group
		for range copyWriterCount {
			writers.Go(func() error { return l.changeRows(loadCtx) })
		}
		err := runSteps(ctx, l.copyWithLag, l.copyWithKills)
		stopLoad()
		_ = writers.Wait() // the error is the cancellation
		if err != nil {
			return err
		}
		c.recordPeakMemory()
		return c.compareContents(ctx)
	})
}

func (l *largeCopy) fillTables(ctx context.Context) error {
	var inserts errgroup.Group
	for table, rowCount := range l.rowCounts {
		l.logf("inserting %d rows into table %s", rowCount, table)
		for index := range int64(workerCount) {
			inserts.Go(func() error {
				return l.Publisher.Exec(ctx, fmt.Sprintf("INSERT INTO %s SELECT id, %s FROM (SELECT generate_series(%d::bigint, %d)) series(id)",
					table, getPayloadSQL("id"), rowCount*index/workerCount+1, rowCount*(index+1)/workerCount))
			})
		}
	}
	if err := inserts.Wait(); err != nil {
		return err
	}
	if err := l.Publisher.Exec(ctx, "ANALYZE; CHECKPOINT"); err != nil {
		return err
	}
	return l.waitUntilCurrent(ctx, l.subscriber)
}

// changeRows updates values and keys and deletes rows until ctx ends. It reconnects after any error.
func (l *largeCopy) changeRows(ctx context.Context) error {
	for task.Sleep(ctx, copyPollInterval) == nil {
		conn, err := l.Publisher.Connect(ctx)
		for err == nil {
			for table, rowCount := range l.rowCounts {
				_, err = conn.Exec(ctx, fmt.Sprintf(`UPDATE %[1]s SET payload = reverse(payload) WHERE id = %d;
					UPDATE %[1]s SET id = -id WHERE id = %[3]d; DELETE FROM %[1]s WHERE id = %[4]d; SELECT pg_sleep(0.001)`,
					table, rand.Int64N(rowCount), rand.Int64N(rowCount), rand.Int64N(rowCount)))
			}
		}
		if conn != nil {
			_ = conn.Close(ctx) // the connection has failed
		}
	}
	return ctx.Err()
}

// waitForStagedRows returns the number of durably staged rows once it reaches minRowCount, or all rows of
// the table once its copy has committed.
func (l *largeCopy) waitForStagedRows(ctx context.Context, table string, minRowCount int64) (int64, error) {
	sql := "SELECT CASE WHEN EXISTS (SELECT FROM pgfanout.replicated_tables WHERE table_oid::text = $1) THEN $2::bigint " +
		"ELSE least(coalesce(sum(row_count), 0)::bigint, $2 - 1) END FROM pgfanout.copy_ranges"
	for {
		rowCount, err := topology.QueryValue[int64](ctx, l.subscriber.GetDSN(), sql, table, l.rowCounts[table])
		if err == nil && rowCount >= minRowCount {
			return rowCount, nil
		}
		if sleepErr := task.Sleep(ctx, copyPollInterval); sleepErr != nil {
			return 0, fmt.Errorf("wait for %d staged rows of table %s: %w; actual %d, error %w", minRowCount, table, sleepErr, rowCount, err)
		}
	}
}

func (l *largeCopy) copyWithLag(ctx context.Context) error {
	meter, err := probe.StartMeter(ctx, l.Publisher.GetDSN(), []string{l.subscriber.GetDSN()})
	if err != nil {
		return err
	}
	defer meter.Close()
	startTime := time.Now()
	if err = l.Publisher.Exec(ctx, "ALTER PUBLICATION parcels ADD TABLE measured"); err != nil {
		return err
	}
	if _, err = l.waitForStagedRows(ctx, "measured", l.rowCounts["measured"]); err != nil {
		return err
	}
	l.report.addValue("uninterrupted copy of a quarter", "s", time.Since(startTime).Seconds(), 0)
	if err = l.WaitUntilApplied(ctx); err != nil {
		return err
	}
	samples, err := meter.Finish()
	l.report.addValue("lag of another table, p99", "ms", samples.GetPercentile(99), maxCopyLagMilliseconds)
	l.report.addValue("lag of another table, longest", "ms", samples.GetPercentile(100), maxCopyLagMilliseconds)
	return err
}

// copyWithKills kills each process once, at even shares of the rows. The lost transfer is the time from
// its restart until more rows are staged than before the kill.
func (l *largeCopy) copyWithKills(ctx context.Context) error {
	restartDaemon := func(daemon *topology.Daemon) func() error {
		return func() error {
			daemon.Kill()
			return daemon.Start()
		}
	}
	restartServer := func(server *pgserver.Server) func() error {
		return func() error {
			server.Kill()
			return server.Start(ctx)
		}
	}
	kills := []struct {
		name    string
		restart func() error
	}{
		{"applier", restartDaemon(l.subscriber.Applier)}, {"relay", restartDaemon(l.relay.Daemon)},
		{"subscriber", restartServer(l.subscriber.Server)}, {"publisher", restartServer(l.Publisher.Server)},
	}
	const table = "interrupted"
	startTime := time.Now()
	if err := l.Publisher.Exec(ctx, "ALTER PUBLICATION parcels ADD TABLE "+table); err != nil {
		return err
	}
	for index, kill := range kills {
		rowCount, err := l.waitForStagedRows(ctx, table, l.rowCounts[table]*int64(index+1)/int64(len(kills)+2))
		if err != nil {
			return err
		}
		l.logf("killing the %s at %d rows", kill.name, rowCount)
		l.monitor.sampleProcesses()
		if err = kill.restart(); err != nil {
			return err
		}
		restartTime := time.Now()
		// Ranges that were in transit can still commit, so the next one to count is read after them.
		laterRowCount, err := l.waitForStagedRows(ctx, table, 0)
		if err == nil {
			_, err = l.waitForStagedRows(ctx, table, min(max(rowCount, laterRowCount)+1, l.rowCounts[table]))
		}
		if err != nil {
			return err
		}
		l.report.addValue("transfer lost to a kill of the "+kill.name, "s", time.Since(restartTime).Seconds(), maxLostSeconds)
	}
	_, err := l.waitForStagedRows(ctx, table, l.rowCounts[table])
	l.report.addValue("interrupted copy", "s", time.Since(startTime).Seconds(), 0)
	return err
}
