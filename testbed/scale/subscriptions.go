package scale

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"runtime"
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
	maxIdlePercent          = 0.1
	maxIdleTransactionRate  = 1
	fullFleetSize           = 1000
	// These limits apply to one `up` with at most fullMachineSize appliers.
	fullMachineSize        = 200
	maxMachineMebibytes    = 1024
	maxMachineStartSeconds = 30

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
	servers     []*pgserver.Server
	appliers    []*topology.Daemon // an applier or an `up` for each machine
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
	f := &fleet{cluster: &cluster{runner: r, Topology: top}, servers: servers}
	for index := 0; index < r.ClientCount; index += r.AppliersPerMachine {
		daemon := top.Subscribers[index].Applier
		if machine := r.getMachineName(index); r.AppliersPerMachine > 1 {
			daemon = top.AddCommand(machine, "up", "--machine", machine)
		}
		f.appliers = append(f.appliers, daemon)
	}
	defer func() {
		if err != nil {
			for _, daemon := range []*topology.Daemon{top.Relays[0].Daemon, top.Relays[1].Daemon, f.appliers[0]} {
				err = fmt.Errorf("--- log of %s\n%s\n%w", daemon.Name, daemon.ReadLogTail(), err)
			}
		}
		err = errors.Join(err, top.Close())
	}()
	return runSteps(ctx, f.startFleet, f.vacuumDatabases, f.measureIdleCost, func(ctx context.Context) error {
		return f.runUnderLoad(ctx, f.measureLoad, f.killRelay, f.killAppliers)
	}, f.compareFleet)
}

func (r *runner) getMachineName(subscriptionIndex int) string {
	return fmt.Sprint("machine_", subscriptionIndex/r.AppliersPerMachine)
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
		subscription := topology.Subscription{Name: name, Publications: []string{name}, Server: servers[index%len(servers)], Keys: topology.Keys{"two_phase": false, "machine": r.getMachineName(index)}}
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
	return f.recordDuration("first copies of all subscriptions", selectLimit(f.ClientCount <= fullMachineSize, maxMachineStartSeconds), func() error {
		for _, daemon := range append([]*topology.Daemon{f.Relays[0].Daemon, f.Relays[1].Daemon}, f.appliers...) {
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
type cpuUsage struct{ relays, busiestRelay, appliers, subscribers float64 }

func (f *fleet) measureCPU(action func() error) (usage cpuUsage, err error) {
	startMeasurement := func(pids ...int) (getCores func() float64) {
		readTime := func() (total time.Duration) {
			for _, pid := range pids {
				duration, readErr := process.SumTree(pid, process.ReadCPUTime)
				total, err = total+duration, cmp.Or(err, readErr)
			}
			return total
		}
		startTime, before := time.Now(), readTime()
		return func() float64 {
			duration := time.Since(startTime)
			return float64(readTime()-before) / float64(duration)
		}
	}
	var applierPIDs, serverPIDs []int
	for _, daemon := range f.appliers {
		applierPIDs = append(applierPIDs, daemon.GetPID())
	}
	for _, server := range f.servers {
		serverPIDs = append(serverPIDs, server.GetPID())
	}
	getSubscriberCores, getApplierCores := startMeasurement(serverPIDs...), startMeasurement(applierPIDs...)
	var relayGetters []func() float64
	for _, relay := range f.Relays {
		if relay.IsRunning() {
			relayGetters = append(relayGetters, startMeasurement(relay.GetPID()))
		}
	}
	if err := action(); err != nil {
		return usage, err
	}
	for _, getCores := range relayGetters {
		cores := getCores()
		usage.relays, usage.busiestRelay = usage.relays+cores, max(usage.busiestRelay, cores)
	}
	usage.appliers, usage.subscribers = getApplierCores(), getSubscriberCores()
	return usage, err
}

// vacuumDatabases does at once what autovacuum would do in the minutes after the first copies. No subscription of a server
// is idle while any of its databases is written.
func (f *fleet) vacuumDatabases(ctx context.Context) error {
	var group errgroup.Group
	group.SetLimit(runtime.NumCPU())
	for _, subscriber := range f.Subscribers {
		group.Go(func() error { return subscriber.Server.Exec(ctx, subscriber.DatabaseName, "VACUUM ANALYZE") })
	}
	if err := group.Wait(); err != nil {
		return err
	}
	return f.Publisher.Server.Exec(ctx, f.Publisher.DatabaseName, "VACUUM ANALYZE")
}

// measureIdleCost divides the relays' whole CPU time among the subscriptions, so only a full fleet has a limit for it.
func (f *fleet) measureIdleCost(ctx context.Context) error {
	const transactionRateSQL = "SELECT avg(xact_commit + xact_rollback)::float8 FROM pg_stat_database WHERE datname LIKE 'depot%'"
	readCount := func() (float64, error) {
		return topology.QueryValue[float64](ctx, f.servers[0].GetDSN("postgres"), transactionRateSQL)
	}
	if err := task.Sleep(ctx, f.IdleDuration/4); err != nil { // the work of the start ends, and backends report it within 10 s
		return err
	}
	startTime := time.Now()
	before, beforeErr := readCount()
	usage, err := f.measureCPU(func() error { return task.Sleep(ctx, f.IdleDuration) })
	after, afterErr := readCount()
	size, sizeErr := process.SumTree(f.appliers[0].GetPID(), process.ReadPrivateRSS)
	if err := errors.Join(beforeErr, err, afterErr, sizeErr); err != nil {
		return err
	}
	addShare := func(name string, cores, limit float64) {
		f.report.addValue(name, "% of a core", 100*cores/float64(f.ClientCount), limit)
	}
	addShare("idle applier", usage.appliers, 0)
	addShare("idle applier and relays", usage.appliers+usage.relays, selectLimit(f.ClientCount >= fullFleetSize, maxIdlePercent))
	addShare("idle subscriber", usage.subscribers, 0)
	f.report.addValue("idle subscriber, transactions", "txn/s", (after-before)/time.Since(startTime).Seconds(), maxIdleTransactionRate)
	f.report.addValue("idle applier, private RSS", "MiB", float64(size)/mebibyte/float64(min(f.AppliersPerMachine, f.ClientCount)), 0)
	err = f.recordDuration("status --json", maxStatusSeconds, func() error {
		_, err := f.GetStatus(ctx)
		return err
	})
	if err != nil {
		return err
	}
	return f.recordDuration("wait for one idle subscription", 0, func() error { return f.runCommand(ctx, "wait", f.Subscribers[0].Name) })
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
		f.report.addValue("all subscribers", "cores", usage.subscribers, 0)
		return err
	}, f.Subscribers[:min(probedCount, f.ClientCount)]...)
	if err != nil {
		return err
	}
	f.report.GetFigure("lag, p99").Limit = maxFleetLagMilliseconds
	f.report.addValue("relay peak RSS", "MiB", float64(max(readPeakRSS(f.Relays[0].Daemon), readPeakRSS(f.Relays[1].Daemon)))/mebibyte, maxFleetRelayMebibytes)
	size, err := process.SumTree(f.appliers[0].GetPID(), process.ReadPeakRSS)
	f.report.addValue("appliers of one machine, peak RSS", "MiB", float64(size)/mebibyte, selectLimit(f.AppliersPerMachine <= fullMachineSize, maxMachineMebibytes))
	return err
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
	return f.recordDuration("all current after kills of a tenth of the machines", 0, func() error {
		for _, index := range rand.Perm(len(f.appliers))[:(len(f.appliers)+9)/10] {
			f.appliers[index].Kill()
			if err := f.appliers[index].Start(); err != nil {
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

func selectLimit(isApplicable bool, limit float64) float64 {
	if isApplicable {
		return limit
	}
	return 0
}
