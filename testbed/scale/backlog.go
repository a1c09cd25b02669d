package scale

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/config"
	"pgfanout/internal/protocol"
	"pgfanout/internal/protocol/credential"
	"pgfanout/testbed/load"
	"pgfanout/testbed/probe"
	"pgfanout/testbed/topology"
	"pgfanout/testbed/workload"
)

const (
	// A transaction of the backlog updates one of routeCount routes, each of routeRowCount rows.
	routeCount    = 500
	routeRowCount = 50
	// steadyRate is the transactions a second under which lag is measured.
	steadyRate = 100
	seekCount  = 16
	// catchUpPartCount is the number of equal parts of the backlog whose apply rates are recorded.
	catchUpPartCount = 10
	// projectedGibibytes is the backlog to which the figures are extrapolated.
	projectedGibibytes = 500
	maxSeekSeconds     = 1

	backlogFigure      = "backlog"
	restartedRSSFigure = "relay RSS after a restart and the seeks"
	seekFigure         = "seek in an uncached log"
	firstChangeFigure  = "applier start to first change"
	currentLagFigure   = "lag of the current subscriber"
)

// backlogRun has three subscribers of one publication: current always runs, late catches up, and
// abandoned passes max_slot_lag.
type backlogRun struct {
	*cluster
	current, late, abandoned *topology.Subscriber
	client                   *protocol.Client
	// startLSN is the position at which late and abandoned stopped.
	startLSN pg.LSN
}

// runBacklog writes WAL by updates, which keeps the databases small. Each transaction also inserts a
// row, so that the final contents depend on every transaction.
func (r *runner) runBacklog(ctx context.Context) error {
	options := topology.Options{
		Schema: `CREATE TABLE stop (id int PRIMARY KEY, payload text NOT NULL) WITH (fillfactor = 45);
			ALTER TABLE stop ALTER payload SET STORAGE PLAIN;
			CREATE TABLE revision (id bigint PRIMARY KEY, route_id int NOT NULL)`,
		PublisherSQL: fmt.Sprintf(`CREATE PUBLICATION routes FOR TABLE stop, revision; CREATE SEQUENCE revision_id;
			INSERT INTO stop SELECT id, %s FROM generate_series(0, %d) id; ANALYZE stop`, getRepeatedHashSQL("id", r.RowSize), routeCount*routeRowCount-1),
	}
	for _, name := range []string{"current", "late", "abandoned"} {
		options.Subscriptions = append(options.Subscriptions, topology.Subscription{Name: name, Publications: []string{"routes"}})
	}
	return r.withCluster(ctx, options, 0, func(c *cluster) error {
		cfg, err := config.Load(c.ConfigPath)
		if err != nil {
			return err
		}
		b := &backlogRun{cluster: c, current: c.Subscribers[0], late: c.Subscribers[1], abandoned: c.Subscribers[2]}
		b.client, err = protocol.NewClient(cfg, &cfg.Relays[0], credential.Identity{Role: credential.RoleOperator})
		if err != nil {
			return err
		}
		defer b.client.Close()
		return runSteps(ctx, b.stopAppliers, b.measureSizes, b.catchUp, b.exceedCap, b.checkLoss, b.resyncAbandoned)
	})
}

// withLoad calls action while the load runs at rate transactions a second, or unlimited if that is 0.
func (b *backlogRun) withLoad(ctx context.Context, rate float64, action func(context.Context) error) error {
	sql := fmt.Sprintf(`WITH inserted AS (INSERT INTO revision VALUES (nextval('revision_id'), $1) RETURNING id)
		UPDATE stop SET payload = %s WHERE id BETWEEN $1 * %[2]d AND $1 * %[2]d + %[2]d - 1`,
		getRepeatedHashSQL("((SELECT id FROM inserted) << 20) + id", b.RowSize), routeRowCount)
	script := &workload.Script{
		Weight: 1, Statements: []workload.Statement{{SQL: sql, VariableIndexes: []int{0}}},
		Variables: []workload.Distribution{func(random *rand.Rand) int64 { return random.Int64N(routeCount) }},
	}
	generator, err := load.Start(ctx, load.Options{
		DSN: b.Publisher.GetDSN(), Workload: &workload.Workload{Scripts: []*workload.Script{script}}, Rate: rate, ConnectionCount: workerCount,
	})
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		<-generator.Done()
		cancel()
	}()
	err = action(ctx)
	_, loadErr := generator.Stop()
	return cmp.Or(loadErr, err)
}

// writeWAL runs the load until the publisher's WAL reaches endLSN, and waits for the current subscriber.
func (b *backlogRun) writeWAL(ctx context.Context, endLSN pg.LSN) error {
	b.logf("writing WAL up to %s", endLSN)
	err := b.withLoad(ctx, b.Rate, func(ctx context.Context) error {
		return topology.WaitUntil(ctx, func(ctx context.Context) error {
			lsn, err := b.readWALPosition(ctx)
			if err == nil && lsn < endLSN {
				err = fmt.Errorf("end of the publisher's WAL: expected %s, actual %s", endLSN, lsn)
			}
			return err
		})
	})
	if err != nil {
		return err
	}
	return b.waitUntilCurrent(ctx, b.current)
}

// recordCurrentLag records the lag of the current subscriber under steady load during action.
func (b *backlogRun) recordCurrentLag(ctx context.Context, action func(context.Context) error) error {
	return b.withLoad(ctx, steadyRate, func(ctx context.Context) error { return b.recordLag(ctx, currentLagFigure, action, b.current) })
}

func (b *backlogRun) stopAppliers(ctx context.Context) (err error) {
	if err := b.recordCurrentLag(ctx, b.sleepForLagDuration); err != nil {
		return err
	}
	if err := runSteps(ctx, b.late.Applier.Stop, b.abandoned.Applier.Stop); err != nil {
		return err
	}
	b.startLSN, err = b.readWALPosition(ctx)
	return err
}

func (b *backlogRun) measureSizes(ctx context.Context) error {
	for _, size := range b.getSizes() {
		status, err := b.GetStatus(ctx)
		if err != nil {
			return err
		}
		// The late subscriber has advanced while its start was timed.
		if err := b.writeWAL(ctx, max(b.startLSN, status.GetSubscription(b.late.Name).AppliedLSN)+pg.LSN(size)); err != nil {
			return err
		}
		if err := b.measureCurrentSize(ctx); err != nil {
			return err
		}
	}
	sizes := b.report.GetFigure(backlogFigure).Values
	for _, name := range []string{restartedRSSFigure, relayRestartFigure, seekFigure, firstChangeFigure} {
		figure := b.report.GetFigure(name)
		slope := max(0, figure.Values[1]-figure.Values[0]) / (sizes[1] - sizes[0])
		b.report.addValue(fmt.Sprintf("%s: extrapolated to %d GiB", name, projectedGibibytes), figure.Unit,
			figure.Values[1]+slope*(projectedGibibytes-sizes[1]), figure.Limit)
	}
	return nil
}

func (b *backlogRun) measureCurrentSize(ctx context.Context) error {
	endLSN, err := b.readWALPosition(ctx)
	if err != nil {
		return err
	}
	files := listRelayFiles(b.relay)
	b.report.addValue(backlogFigure, "GiB", float64(endLSN-b.startLSN)/gibibyte, 0)
	b.report.addValue("change log", "GiB", float64(files.logSize)/gibibyte, 0)
	b.report.addValue("segments", "", float64(len(files.segmentPaths)), 0)
	b.recordPeakMemory()
	b.recordPeakFiles()
	if err := b.recordCurrentLag(ctx, b.sleepForLagDuration); err != nil {
		return err
	}
	err = b.recordTimes(relayRestartFigure, b.RestartCount, maxRestartSeconds, func() (time.Duration, error) {
		return b.timeDaemonRestart(ctx, b.relay.Daemon, b.current)
	})
	if err != nil {
		return err
	}
	err = b.recordTimes(seekFigure, seekCount, maxSeekSeconds, func() (time.Duration, error) {
		return b.timeSeek(ctx, b.startLSN+rand.N(endLSN-b.startLSN))
	})
	if err != nil {
		return err
	}
	b.report.addValue(restartedRSSFigure, "MiB", float64(readPeakRSS(b.relay.Daemon))/mebibyte, maxRelayMebibytes)
	return b.recordTimes(firstChangeFigure, b.RestartCount, maxRestartSeconds, func() (time.Duration, error) { return b.timeFirstChange(ctx) })
}

// timeSeek removes the log from the page cache, as most of a large log would be, and returns the time
// that the relay takes to serve the first entries after a position.
func (b *backlogRun) timeSeek(ctx context.Context, after pg.LSN) (time.Duration, error) {
	for _, path := range listRelayFiles(b.relay).segmentPaths {
		if err := evictFromPageCache(path); err != nil && !errors.Is(err, os.ErrNotExist) {
			return 0, err
		}
	}
	startTime := time.Now()
	stream, err := b.client.OpenLog(ctx, after)
	if err != nil {
		return 0, err
	}
	defer stream.Close()
	if _, err = stream.Receive(); err == nil { // the first buffer holds the schema
		_, err = stream.Receive()
	}
	return time.Since(startTime), err
}

func evictFromPageCache(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED), file.Close())
}

// timeFirstChange runs the late applier until it has applied a transaction.
func (b *backlogRun) timeFirstChange(ctx context.Context) (time.Duration, error) {
	// A small backlog may have been applied entirely by the previous call.
	if _, err := probe.Commit(ctx, b.Publisher.GetDSN()); err != nil {
		return 0, err
	}
	conn, err := b.late.Connect(ctx)
	if err != nil {
		return 0, err
	}
	defer conn.Close(ctx)
	const sql = "SELECT (SELECT count(*) FROM revision) + (SELECT count(*) FROM lag_probe)"
	var initialCount, rowCount int64
	if err := conn.QueryRow(ctx, sql).Scan(&initialCount); err != nil {
		return 0, err
	}
	startTime := time.Now()
	if err := b.late.Applier.Start(); err != nil {
		return 0, err
	}
	for ; rowCount <= initialCount; time.Sleep(time.Millisecond) {
		if err := conn.QueryRow(ctx, sql).Scan(&rowCount); err != nil {
			return 0, err
		}
	}
	return time.Since(startTime), b.late.Applier.Stop(ctx)
}

func (b *backlogRun) catchUp(ctx context.Context) error {
	b.logf("catching up")
	err := b.recordCurrentLag(ctx, func(ctx context.Context) error {
		return b.recordTimes("catch-up", 1, 0, func() (time.Duration, error) {
			startTime := time.Now()
			if err := b.late.Applier.Start(); err != nil {
				return 0, err
			}
			if err := b.recordApplyRates(ctx); err != nil {
				return 0, err
			}
			err := b.waitUntilCurrent(ctx, b.late)
			return time.Since(startTime), err
		})
	})
	if err != nil {
		return err
	}
	b.recordPeakMemory()
	b.recordPeakFiles()
	lags := b.report.GetFigure(currentLagFigure + ", p50").Values
	b.report.addValue(currentLagFigure+", p50: highest increase", "ms", slices.Max(lags[1:])-lags[0], maxLagIncreaseMilliseconds)
	return b.compareContents(ctx, b.current, b.late)
}

// recordApplyRates waits until the late subscriber has the revisions that the publisher has at the call.
func (b *backlogRun) recordApplyRates(ctx context.Context) error {
	const sql = "SELECT coalesce(max(id), 0) FROM revision"
	lastID, err := topology.QueryValue[int64](ctx, b.Publisher.GetDSN(), sql)
	if err != nil {
		return err
	}
	conn, err := b.late.Connect(ctx)
	if err != nil {
		return err
	}
	defer conn.Close(ctx)
	var appliedID int64
	if err := conn.QueryRow(ctx, sql).Scan(&appliedID); err != nil {
		return err
	}
	for remainingCount := int64(catchUpPartCount); appliedID < lastID; remainingCount-- {
		startTime := time.Now()
		startID := appliedID
		endID := startID + (lastID-startID)/remainingCount
		err := topology.WaitUntil(ctx, func(ctx context.Context) error {
			if err := conn.QueryRow(ctx, sql).Scan(&appliedID); err != nil || appliedID >= endID {
				return err
			}
			return fmt.Errorf("last revision of the late subscriber: expected %d, actual %d", endID, appliedID)
		})
		if err != nil {
			return err
		}
		rate := float64(appliedID-startID) / time.Since(startTime).Seconds()
		b.logf("applied revision %d of %d, at %.0f txn/s", appliedID, lastID, rate)
		b.report.addValue("apply rate of each part of the backlog", "txn/s", rate, 0)
	}
	return nil
}
