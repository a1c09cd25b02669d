// Package consumerbench measures a relay's pgoutput server and the publisher's own walsenders on the freight workload, in one run.
// Its clients only count the messages, so the figures are those of the servers.
package consumerbench

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/base/task"
	"pgfanout/testbed/load"
	"pgfanout/testbed/pgserver"
	"pgfanout/testbed/process"
	"pgfanout/testbed/topology"
	"pgfanout/testbed/workload"
)

const (
	// completePublication has every row of the workload, and countedTable is one of its tables.
	completePublication = "analytics"
	countedTable        = "orders"
	twoPhaseShare       = 0.01
)

// Options describes a run.
type Options struct {
	// Rate is the offered number of transactions a second, and Duration that of each of the three loads.
	Rate            float64
	Duration        time.Duration
	ConnectionCount int
	Output          io.Writer
}

// source is a server of the logical replication protocol.
type source struct {
	name, dsn string
	// backendSQL selects the publisher's processes that work for the source's streams.
	backendSQL string
}

type runner struct {
	Options
	top           *topology.Topology
	workload      *workload.Workload
	relay, native source
}

// Run prints one line for each measurement. It fails if a stream or a snapshot has the wrong number of rows.
func Run(ctx context.Context, options Options) (err error) {
	r := &runner{Options: options}
	if r.workload, err = workload.Load("freight"); err != nil {
		return err
	}
	topologyOptions := topology.NewWorkloadOptions(r.workload, 0)
	topologyOptions.PublisherOptions = pgserver.Options{Settings: map[string]string{
		"fsync": "on", "shared_buffers": "1GB", "max_wal_size": "16GB", "max_connections": "200", "max_wal_senders": "32", "max_replication_slots": "32",
	}}
	if r.top, err = topology.Create(ctx, topologyOptions); err != nil {
		return err
	}
	defer func() { err = r.top.CloseWithError(err) }()
	var publications []string
	for _, subscription := range r.workload.Subscriptions {
		publications = append(publications, subscription.Publications...)
	}
	consumer, err := r.top.AddConsumer(ctx, "benchmark", publications...)
	if err != nil {
		return err
	}
	consumer.Keys["max_slots"] = 100
	r.relay = source{"relay", consumer.GetDSN(), "application_name LIKE 'pgfanout%' OR usename = 'benchmark'"}
	r.native = source{"walsender", r.top.Publisher.GetDSN(), "backend_type = 'walsender' AND application_name NOT LIKE 'pgfanout%'"}
	if err = errors.Join(r.top.WriteConfig(), r.top.Relays[0].Start()); err != nil {
		return err
	}
	for _, measure := range []func(context.Context) error{r.measureSnapshotsAndBacklog, r.measurePublisherCPU} {
		if err = measure(ctx); err != nil {
			return err
		}
	}
	return nil
}

func (r *runner) startLoad(ctx context.Context) (*load.Generator, error) {
	return load.Start(ctx, load.Options{
		DSN: r.top.Publisher.GetDSN(), Workload: r.workload, Rate: r.Rate, Duration: r.Duration, ConnectionCount: r.ConnectionCount, TwoPhaseShare: twoPhaseShare,
	})
}

// measureSnapshotsAndBacklog creates slots during a load, and then drains that load from slots that precede it.
func (r *runner) measureSnapshotsAndBacklog(ctx context.Context) error {
	formats := []string{"text", "binary"}
	for _, from := range []source{r.relay, r.native} {
		for _, name := range formats {
			if err := from.createSlot(ctx, name); err != nil {
				return err
			}
		}
	}
	startLSN, markErr := r.top.MarkPosition(ctx)
	generator, err := r.startLoad(ctx)
	if err = errors.Join(markErr, err); err != nil {
		return err
	}
	durations, rowCounts, snapshotErr := r.takeSnapshots(ctx, generator.Done())
	counts, err := generator.Wait()
	endLSN, markErr := r.top.MarkPosition(ctx)
	if err = errors.Join(snapshotErr, err, markErr, r.top.WaitUntilDecoded(ctx)); err == nil {
		err = errors.Join(r.printLogShare(endLSN-startLSN), r.checkSnapshots(ctx, rowCounts, endLSN))
	}
	if err != nil {
		return err
	}
	slices.Sort(durations)
	fmt.Fprintf(r.Output, "slot creation at %.0f txn/s: %d slots, median %s, maximum %s; %d checked by their rows\n", counts.GetCommitRate(),
		len(durations), durations[len(durations)/2].Round(time.Millisecond), durations[len(durations)-1].Round(time.Millisecond), len(rowCounts))
	for _, format := range formats {
		var rates []float64
		for _, from := range []source{r.relay, r.native} {
			start := time.Now()
			result, err := from.drainSlot(ctx, format, completePublication, format == "binary", endLSN)
			if err == nil && result.commitCount == 0 {
				err = errors.New("the backlog is empty")
			}
			if err != nil {
				return fmt.Errorf("%s: %w", from.name, err)
			}
			rates = append(rates, float64(result.commitCount)/time.Since(start).Seconds())
		}
		fmt.Fprintf(r.Output, "backlog in %s: relay %.0f txn/s, walsender %.0f txn/s, ratio %.1f\n", format, rates[0], rates[1], rates[0]/rates[1])
	}
	return nil
}

// printLogShare requires that slots retain the whole change log, which has the annotations for consumers.
func (r *runner) printLogShare(walSize pg.LSN) error {
	paths, err := filepath.Glob(filepath.Join(r.top.Relays[0].DataDirectory, "log", "*.segment"))
	var logSize int64
	for _, path := range paths {
		file, err := os.Stat(path)
		if err != nil {
			return err
		}
		logSize += file.Size()
	}
	fmt.Fprintf(r.Output, "change log: %.2f%% of the WAL\n", 100*float64(logSize)/float64(walSize))
	return err
}

// takeSnapshots creates slots until done is closed. It keeps the first few, and returns their snapshots' row counts by slot name.
func (r *runner) takeSnapshots(ctx context.Context, done <-chan struct{}) (durations []time.Duration, rowCounts map[string]int64, err error) {
	const keptCount, interval = 5, 50 * time.Millisecond
	client, err := r.relay.connect(ctx)
	if err != nil {
		return nil, nil, err
	}
	defer client.Close()
	rowCounts = map[string]int64{}
	for isDone := false; !isDone && err == nil; err = errors.Join(err, task.Sleep(ctx, interval)) {
		name := fmt.Sprint("snapshot_", len(durations))
		start := time.Now()
		_, err = client.RunCommand(ctx, "BEGIN ISOLATION LEVEL REPEATABLE READ")
		if err == nil {
			_, err = client.RunCommand(ctx, "CREATE_REPLICATION_SLOT "+name+" LOGICAL pgoutput (SNAPSHOT 'use')")
		}
		durations = append(durations, time.Since(start))
		var row []string
		if err == nil && len(rowCounts) < keptCount {
			if row, err = client.RunCommand(ctx, "SELECT count(*) FROM "+countedTable+"; COMMIT"); err == nil {
				var rowCount int64
				_, err = fmt.Sscan(row[0], &rowCount)
				rowCounts[name] = rowCount
			}
		} else if err == nil {
			if _, err = client.RunCommand(ctx, "COMMIT"); err == nil {
				_, err = client.RunCommand(ctx, "DROP_REPLICATION_SLOT "+name)
			}
		}
		select {
		case <-done:
			isDone = true
		default:
		}
	}
	return durations, rowCounts, err
}

// checkSnapshots requires that each snapshot and its stream add up to the table's rows.
func (r *runner) checkSnapshots(ctx context.Context, rowCounts map[string]int64, endLSN pg.LSN) error {
	expected, err := topology.QueryValue[int64](ctx, r.top.Publisher.GetDSN(), "SELECT count(*) FROM "+countedTable)
	for name, rowCount := range rowCounts {
		result, drainErr := r.relay.drainSlot(ctx, name, completePublication, true, endLSN)
		if err = errors.Join(err, drainErr); err == nil && rowCount+result.addedRowCount != expected {
			err = fmt.Errorf("slot %s: expected %d rows of %s, actual %d in its snapshot and %d in its stream", name, expected, countedTable, rowCount, result.addedRowCount)
		}
	}
	return err
}

// measurePublisherCPU streams every subscription of the workload during a load, once from each source.
func (r *runner) measurePublisherCPU(ctx context.Context) error {
	var costs []float64
	for _, from := range []source{r.relay, r.native} {
		cost, err := r.streamAll(ctx, from)
		if err != nil {
			return fmt.Errorf("%s: %w", from.name, err)
		}
		costs = append(costs, cost)
	}
	fmt.Fprintf(r.Output, "publisher CPU for %d streams: relay %.2f µs/txn, walsenders %.2f µs/txn, ratio 1/%.0f\n", len(r.workload.Subscriptions), costs[0], costs[1], costs[1]/costs[0])
	return nil
}

// streamAll returns the microseconds that the source's processes on the publisher have used for each transaction.
func (r *runner) streamAll(ctx context.Context, from source) (float64, error) {
	group, ctx := errgroup.WithContext(ctx)
	var streams []*stream
	for _, subscription := range r.workload.Subscriptions {
		if err := from.createSlot(ctx, subscription.Name); err != nil {
			return 0, err
		}
		opened, err := from.openStream(ctx, subscription.Name, subscription.Publications[0], true)
		if err != nil {
			return 0, err
		}
		defer opened.client.Close()
		streams = append(streams, opened)
	}
	startTimes, err := r.readCPUTimes(ctx, from)
	if err != nil {
		return 0, err
	}
	var end endPosition
	for _, opened := range streams {
		group.Go(func() error { return opened.readUntil(ctx, end.getLSN) })
	}
	var counts load.Counts
	group.Go(func() error {
		generator, err := r.startLoad(ctx)
		if err == nil {
			counts, err = generator.Wait()
		}
		lsn, markErr := r.top.MarkPosition(ctx)
		end.lsn.Store(uint64(lsn))
		return errors.Join(err, markErr)
	})
	if err := group.Wait(); err != nil {
		return 0, err
	}
	endTimes, err := r.readCPUTimes(context.WithoutCancel(ctx), from)
	var total time.Duration
	for pid, endTime := range endTimes {
		total += endTime - startTimes[pid]
	}
	return float64(total.Microseconds()) / float64(counts.Committed), err
}

func (r *runner) readCPUTimes(ctx context.Context, from source) (map[int]time.Duration, error) {
	pids, err := topology.QueryValue[[]int](ctx, r.top.Publisher.GetDSN(), "SELECT ARRAY(SELECT pid FROM pg_stat_activity WHERE "+from.backendSQL+")")
	times := map[int]time.Duration{}
	for _, pid := range pids {
		if err == nil {
			times[pid], err = process.ReadCPUTime(pid)
		}
	}
	return times, err
}
