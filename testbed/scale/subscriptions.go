package scale

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"pgfanout/internal/base/task"
	"pgfanout/testbed/pgserver"
	"pgfanout/testbed/probe"
	"pgfanout/testbed/process"
	"pgfanout/testbed/topology"
)

const (
	databasesPerServer = 50
	// probedCount is the number of subscribers whose lag is measured. Each also receives 100 probe rows a second.
	probedCount = 10
	writerCount = 8

	maxFleetRelayCores      = 4
	maxFleetRelayMebibytes  = 1024
	maxFleetLagMilliseconds = 1000
	maxFleetFailoverSeconds = 10
	maxStatusSeconds        = 1

	stockSchema = "CREATE TABLE stock (depot int, item int, quantity int NOT NULL, label text, PRIMARY KEY (depot, item));"
	// writeStockSQL commits $2 single-row transactions. A depot has 1,000 items, so most of a long run consists of updates.
	writeStockSQL = `CREATE PROCEDURE write_stock(int, int) LANGUAGE plpgsql AS $$ BEGIN FOR n IN 1..$2 LOOP
		INSERT INTO stock VALUES (floor(random() * $1), floor(random() * 1000), 1, md5(random()::text))
			ON CONFLICT (depot, item) DO UPDATE SET quantity = stock.quantity + 1;
		COMMIT; END LOOP; END $$;`
)

// fleet is the state of the scenario "subscriptions": two relays, TLS, and one real applier for each depot.
type fleet struct {
	*cluster
	commitCount atomic.Int64
}

func (r *runner) runSubscriptions(ctx context.Context) (err error) {
	servers := make([]*pgserver.Server, (r.ClientCount+databasesPerServer-1)/databasesPerServer)
	var group errgroup.Group
	for index := range servers {
		group.Go(func() (err error) {
			options := newServerOptions(16 * databasesPerServer)
			options.Settings["shared_buffers"] = "512MB"
			servers[index], err = pgserver.Start(ctx, options)
			return err
		})
	}
	err = group.Wait()
	for _, server := range servers {
		if server != nil {
			defer server.Close()
		}
	}
	if err != nil {
		return err
	}
	top, err := topology.Create(ctx, r.getFleetOptions(servers))
	if err != nil {
		return err
	}
	defer func() {
		if err != nil {
			for _, daemon := range []*topology.Daemon{top.Relays[0].Daemon, top.Relays[1].Daemon, top.Subscribers[0].Applier} {
				err = fmt.Errorf("--- log of %s\n%s\n%w", daemon.Name, daemon.ReadLogTail(), err)
			}
		}
		err = errors.Join(err, top.Close())
	}()
	f := &fleet{cluster: &cluster{runner: r, Topology: top}}
	return runSteps(ctx, f.startFleet, f.measureIdleCost, func(ctx context.Context) error {
		return f.runUnderLoad(ctx, f.measureLoad, f.killRelay, f.killAppliers)
	}, f.compareFleet)
}

func (r *runner) getFleetOptions(servers []*pgserver.Server) topology.Options {
	options := topology.Options{
		Schema: stockSchema + probe.Schema, RelayCount: 2, RelayKeys: r.RelayKeys, PublisherOptions: newServerOptions(200),
		Keys: topology.Keys{"credentials_directory": "credentials"},
	}
	statements := []string{writeStockSQL, probe.PublisherSQL}
	for index := range r.ClientCount {
		name := fmt.Sprint("depot_", index)
		statements = append(statements, fmt.Sprintf("CREATE PUBLICATION %s FOR TABLE stock WHERE (depot = %d)", name, index))
		subscription := topology.Subscription{Name: name, Publications: []string{name}, Server: servers[index%len(servers)], Keys: topology.Keys{"two_phase": false}}
		maps.Copy(subscription.Keys, r.SubscriptionKeys)
		if index < probedCount {
			subscription.Publications = append(subscription.Publications, probe.Publication)
		}
		options.Subscriptions = append(options.Subscriptions, subscription)
	}
	statements = append(statements, fmt.Sprintf("INSERT INTO stock SELECT depot, item, 0 FROM generate_series(0, %d) depot, generate_series(0, 99) item", r.ClientCount-1))
	options.PublisherSQL = strings.Join(statements, ";\n")
	return options
}

func (f *fleet) runCommand(ctx context.Context, arguments ...string) error {
	result, err := f.RunCommand(ctx, arguments...)
	if err == nil && result.ExitCode != 0 {
		return fmt.Errorf("pgfanout %s: expected exit code 0, actual %d: %s", arguments[0], result.ExitCode, result.Stderr)
	}
	return err
}

// startFleet starts all appliers at once, so their first copies compete for the publisher's connections.
func (f *fleet) startFleet(ctx context.Context) error {
	if err := f.runCommand(ctx, "credentials"); err != nil {
		return err
	}
	f.logf("starting %d appliers in %s", f.ClientCount, f.Directory)
	return f.recordDuration("first copies of all subscriptions", 0, func() error {
		for _, daemon := range f.ListDaemons() {
			if err := daemon.Start(); err != nil {
				return err
			}
		}
		return f.waitUntilAllApplied(ctx)
	})
}

func (f *fleet) recordDuration(name string, limitSeconds float64, action func() error) error {
	return f.recordTimes(name, 1, limitSeconds, func() (time.Duration, error) {
		startTime := time.Now()
		err := action()
		return time.Since(startTime), err
	})
}

// waitUntilAllApplied is Topology.WaitUntilApplied with progress lines, and without a timeout of its own.
func (f *fleet) waitUntilAllApplied(ctx context.Context) error {
	lsn, err := f.MarkPosition(ctx)
	for logTime := time.Now(); err == nil; err = task.Sleep(ctx, 500*time.Millisecond) {
		status, statusErr := f.GetStatus(ctx)
		if statusErr != nil {
			return statusErr
		}
		pending := slices.DeleteFunc(status.Subscriptions, func(s topology.SubscriptionStatus) bool { return s.State == "streaming" && s.AppliedLSN >= lsn })
		if len(pending) == 0 {
			return nil
		}
		if time.Since(logTime) > 10*time.Second {
			logTime = time.Now()
			f.logf("%d are pending; %s is %s: %.100s", len(pending), pending[0].Name, pending[0].State, pending[0].Error)
		}
	}
	return err
}

// cpuUsage has the cores that the processes used during an interval.
type cpuUsage struct{ relays, busiestRelay, appliers float64 }

func (f *fleet) measureCPU(action func() error) (usage cpuUsage, err error) {
	readTimes := func() map[*topology.Daemon]time.Duration {
		times := map[*topology.Daemon]time.Duration{}
		for _, daemon := range f.ListDaemons() {
			if daemon.IsRunning() {
				var readErr error
				times[daemon], readErr = process.ReadCPUTime(daemon.GetPID())
				err = cmp.Or(err, readErr)
			}
		}
		return times
	}
	startTime := time.Now()
	before := readTimes()
	if err := action(); err != nil {
		return usage, err
	}
	duration := time.Since(startTime)
	for daemon, after := range readTimes() {
		cores := float64(after-before[daemon]) / float64(duration)
		if slices.ContainsFunc(f.Relays, func(relay *topology.Relay) bool { return relay.Daemon == daemon }) {
			usage.relays += cores
			usage.busiestRelay = max(usage.busiestRelay, cores)
		} else {
			usage.appliers += cores
		}
	}
	return usage, err
}

func (f *fleet) measureIdleCost(ctx context.Context) error {
	const transactionCountSQL = "SELECT sum(xact_commit + xact_rollback)::float8 FROM pg_stat_database WHERE datname = $1"
	subscriber := f.Subscribers[0]
	readCount := func() (float64, error) {
		return topology.QueryValue[float64](ctx, subscriber.Server.GetDSN("postgres"), transactionCountSQL, subscriber.DatabaseName)
	}
	if err := f.sleepForLagDuration(ctx); err != nil { // the work of the start ends
		return err
	}
	startTime := time.Now()
	before, beforeErr := readCount()
	usage, err := f.measureCPU(func() error { return f.sleepForLagDuration(ctx) })
	after, afterErr := readCount()
	size, sizeErr := process.ReadPrivateRSS(subscriber.Applier.GetPID())
	if err := errors.Join(beforeErr, err, afterErr, sizeErr); err != nil {
		return err
	}
	f.report.addValue("idle applier", "% of a core", 100*usage.appliers/float64(f.ClientCount), 0)
	f.report.addValue("idle relays, each subscription", "% of a core", 100*usage.relays/float64(f.ClientCount), 0)
	f.report.addValue("idle subscriber", "txn/s", (after-before)/time.Since(startTime).Seconds(), 0)
	f.report.addValue("idle applier, private RSS", "MiB", float64(size)/mebibyte, 0)
	return f.recordDuration("status --json", maxStatusSeconds, func() error {
		_, err := f.GetStatus(ctx)
		return err
	})
}

// runUnderLoad runs the steps while the publisher commits Rate transactions a second.
func (f *fleet) runUnderLoad(ctx context.Context, steps ...func(context.Context) error) error {
	var isFinished atomic.Bool
	group, ctx := errgroup.WithContext(ctx)
	for range writerCount {
		group.Go(func() error { return f.writeStock(ctx, &isFinished) })
	}
	group.Go(func() error {
		defer isFinished.Store(true)
		return runSteps(ctx, steps...)
	})
	return group.Wait()
}

func (f *fleet) writeStock(ctx context.Context, isFinished *atomic.Bool) error {
	const commitsPerCall = 25
	conn, err := f.Publisher.Connect(ctx)
	if err != nil {
		return err
	}
	defer conn.Close(ctx)
	var interval time.Duration
	if f.Rate > 0 {
		interval = time.Duration(commitsPerCall * writerCount / f.Rate * float64(time.Second))
	}
	_, err = conn.Exec(ctx, "SET synchronous_commit = off")
	for callTime := time.Now(); err == nil && !isFinished.Load(); callTime = callTime.Add(interval) {
		if err = task.Sleep(ctx, time.Until(callTime)); err == nil {
			_, err = conn.Exec(ctx, fmt.Sprintf("CALL write_stock(%d, %d)", f.ClientCount, commitsPerCall))
			f.commitCount.Add(commitsPerCall)
		}
	}
	return err
}

// measureLoad records the cost and the lag for the relays that are running, after an equal time in which appliers open their writers.
func (f *fleet) measureLoad(ctx context.Context) error {
	if err := f.sleepForLagDuration(ctx); err != nil {
		return err
	}
	err := f.recordLag(ctx, "lag", func(ctx context.Context) error {
		startTime, startCount := time.Now(), f.commitCount.Load()
		usage, err := f.measureCPU(func() error { return f.sleepForLagDuration(ctx) })
		f.report.addValue("load, with two relays and with one", "txn/s", float64(f.commitCount.Load()-startCount)/time.Since(startTime).Seconds(), 0)
		f.report.addValue("busiest relay", "cores", usage.busiestRelay, maxFleetRelayCores)
		f.report.addValue("all appliers", "cores", usage.appliers, 0)
		return err
	}, f.Subscribers[:min(probedCount, f.ClientCount)]...)
	if err != nil {
		return err
	}
	f.report.GetFigure("lag, p99").Limit = maxFleetLagMilliseconds
	f.report.addValue("relay peak RSS", "MiB", float64(max(readPeakRSS(f.Relays[0].Daemon), readPeakRSS(f.Relays[1].Daemon)))/mebibyte, maxFleetRelayMebibytes)
	return nil
}

func (f *fleet) killRelay(ctx context.Context) error {
	f.Relays[0].Kill()
	if err := f.recordDuration("all current after the loss of a relay", maxFleetFailoverSeconds, func() error { return f.waitUntilAllApplied(ctx) }); err != nil {
		return err
	}
	if err := f.measureLoad(ctx); err != nil {
		return err
	}
	return f.Relays[0].Start()
}

func (f *fleet) killAppliers(ctx context.Context) error {
	return f.recordDuration("all current after kills of a tenth of the appliers", 0, func() error {
		for _, index := range rand.Perm(f.ClientCount)[:(f.ClientCount+9)/10] {
			f.Subscribers[index].Applier.Kill()
			if err := f.Subscribers[index].Applier.Start(); err != nil {
				return err
			}
		}
		return f.waitUntilAllApplied(ctx)
	})
}

func (f *fleet) compareFleet(ctx context.Context) error {
	if err := f.waitUntilAllApplied(ctx); err != nil {
		return err
	}
	for subscribers := range slices.Chunk(f.Subscribers, databasesPerServer) { // each comparison connects to the publisher
		if err := f.CompareSlices(ctx, subscribers...); err != nil {
			return err
		}
	}
	f.report.addValue("subscribers that equal their slices", "", float64(len(f.Subscribers)), 0)
	return nil
}
