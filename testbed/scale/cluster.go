package scale

import (
	"context"
	"fmt"
	"strconv"
	"time"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/base/task"
	"pgfanout/testbed/pgserver"
	"pgfanout/testbed/probe"
	"pgfanout/testbed/topology"
)

// cluster is a running topology with one relay, the probe table and a resource monitor.
type cluster struct {
	*runner
	*topology.Topology
	relay   *topology.Relay
	monitor *monitor
}

// getPayloadSQL returns an expression for 512 bytes of text that compress about as well as the rows of
// the freight workload, and differ for each value of the bigint expression seed.
func getPayloadSQL(seed string) string {
	return getRepeatedHashSQL(seed, 512)
}

// getRepeatedHashSQL returns an expression for about size bytes of text, which compress to 64.
func getRepeatedHashSQL(seed string, size int) string {
	return fmt.Sprintf("repeat(encode(sha512(int8send(%s)), 'hex'), %d)", seed, max(1, size/128))
}

func newServerOptions(connectionCount int) pgserver.Options {
	return pgserver.Options{Settings: map[string]string{
		"fsync": "on", "shared_buffers": "1GB", "wal_buffers": "64MB", "max_connections": strconv.Itoa(connectionCount),
	}}
}

// withCluster starts a cluster whose publisher admits openCount additional connections, calls action,
// and removes the cluster. An error includes the ends of the daemons' logs.
func (r *runner) withCluster(ctx context.Context, options topology.Options, openCount int, action func(*cluster) error) (err error) {
	probe.AddToOptions(&options)
	options.RelayKeys, options.Binary = r.RelayKeys, r.Binary
	options.PublisherOptions = newServerOptions(200 + openCount)
	options.SubscriberOptions = newServerOptions(200)
	for _, server := range []pgserver.Options{options.PublisherOptions, options.SubscriberOptions} {
		server.Settings["max_prepared_transactions"] = strconv.Itoa(200 + r.OpenCount)
	}
	for index := range options.Subscriptions {
		options.Subscriptions[index].Keys = r.SubscriptionKeys
	}
	top, err := topology.Create(ctx, options)
	if err != nil {
		return err
	}
	defer func() {
		if err != nil {
			for _, daemon := range top.ListDaemons() {
				err = fmt.Errorf("%w\n--- log of %s\n%s", err, daemon.Name, daemon.ReadLogTail())
			}
		}
		err = top.CloseWithError(err)
	}()
	if directory, isSet := r.RelayKeys["data_directory"].(string); isSet {
		top.Relays[0].DataDirectory = directory
	}
	if err := top.StartDaemons(ctx); err != nil {
		return err
	}
	r.logf("streaming in %s", top.Directory)
	c := &cluster{runner: r, Topology: top, relay: top.Relays[0], monitor: startMonitor(ctx, top)}
	defer c.monitor.stop()
	return action(c)
}

// runSteps calls the steps in order, up to the first error.
func runSteps(ctx context.Context, steps ...func(context.Context) error) error {
	for _, step := range steps {
		if err := step(ctx); err != nil {
			return err
		}
	}
	return nil
}

func (c *cluster) readWALPosition(ctx context.Context) (pg.LSN, error) {
	text, err := topology.QueryValue[string](ctx, c.Publisher.GetDSN(), "SELECT pg_current_wal_lsn()::text")
	if err != nil {
		return 0, err
	}
	return pg.ParseLSN(text)
}

// waitUntilCurrent waits until a subscriber shows every transaction that committed before the call.
func (c *cluster) waitUntilCurrent(ctx context.Context, subscriber *topology.Subscriber) error {
	id, err := probe.Commit(ctx, c.Publisher.GetDSN())
	if err != nil {
		return err
	}
	return probe.WaitUntilVisible(ctx, subscriber.GetDSN(), id)
}

// compareContents compares the given subscribers, or all if there are none, with their slices, once
// they have applied everything.
func (c *cluster) compareContents(ctx context.Context, subscribers ...*topology.Subscriber) error {
	if err := c.WaitUntilApplied(ctx, subscribers...); err != nil {
		return err
	}
	c.logf("comparing the subscribers with their slices")
	return c.CompareSlices(ctx, subscribers...)
}

// timeDaemonRestart kills a daemon while the subscriber is current, and returns the time from its
// start until the subscriber shows a commit that followed the kill.
func (c *cluster) timeDaemonRestart(ctx context.Context, daemon *topology.Daemon, subscriber *topology.Subscriber) (time.Duration, error) {
	if err := c.waitUntilCurrent(ctx, subscriber); err != nil {
		return 0, err
	}
	c.monitor.sampleProcesses()
	daemon.Kill()
	startTime := time.Now()
	if err := daemon.Start(); err != nil {
		return 0, err
	}
	err := c.waitUntilCurrent(ctx, subscriber)
	return time.Since(startTime), err
}

// recordTimes calls measure count times, and records the shortest and the longest time. Other
// processes on the machine only add time, so the shortest shows best how the time depends on size.
func (c *cluster) recordTimes(name string, count int, limitSeconds float64, measure func() (time.Duration, error)) error {
	var shortest, longest time.Duration
	for index := range count {
		duration, err := measure()
		if err != nil {
			return fmt.Errorf("%s: %w", name, err)
		}
		if longest = max(longest, duration); index == 0 || duration < shortest {
			shortest = duration
		}
	}
	c.logf("%s: %s to %s", name, shortest.Round(time.Millisecond), longest.Round(time.Millisecond))
	c.report.addValue(name, "s", shortest.Seconds(), limitSeconds)
	if count > 1 {
		c.report.addValue(name+", longest", "s", longest.Seconds(), limitSeconds)
	}
	return nil
}

// recordLag records the commit-to-visible lag of the slowest given subscriber during action.
func (c *cluster) recordLag(ctx context.Context, name string, action func(context.Context) error, subscribers ...*topology.Subscriber) error {
	var dsns []string
	for _, subscriber := range subscribers {
		dsns = append(dsns, subscriber.GetDSN())
	}
	meter, err := probe.StartMeter(ctx, c.Publisher.GetDSN(), dsns)
	if err != nil {
		return err
	}
	defer meter.Close()
	if err := action(ctx); err != nil {
		return err
	}
	samples, err := meter.Finish()
	if err != nil {
		return err
	}
	median := samples.GetPercentile(50)
	p99 := samples.GetPercentile(99)
	c.logf("%s: p50 %.1f ms, p99 %.1f ms", name, median, p99)
	c.report.addValue(name+", p50", "ms", median, 0)
	c.report.addValue(name+", p99", "ms", p99, 0)
	return nil
}

func (c *cluster) sleepForLagDuration(ctx context.Context) error {
	return task.Sleep(ctx, c.LagDuration)
}

// recordPeakMemory records the peak RSS of the relay and of any applier since the cluster started.
func (c *cluster) recordPeakMemory() {
	peaks := c.monitor.getPeaks()
	c.report.addValue("relay peak RSS", "MiB", float64(peaks.relayRSS)/mebibyte, maxRelayMebibytes)
	c.report.addValue("applier peak RSS", "MiB", float64(peaks.applierRSS)/mebibyte, maxApplierMebibytes)
}

// recordPeakFiles records the peaks of the relay's files and of the WAL that it pins.
func (c *cluster) recordPeakFiles() {
	peaks := c.monitor.getPeaks()
	c.report.addValue("relay files other than segments, peak", "", float64(peaks.otherFileCount), maxOtherFileCount)
	c.report.addValue("size of those files, peak", "GiB", float64(peaks.otherSize)/gibibyte, 0)
	c.report.addValue("relay file descriptors, peak", "", float64(peaks.descriptorCount), maxDescriptorCount)
	c.report.addValue("WAL pinned on the publisher, peak", "MiB", float64(peaks.pinnedWAL)/mebibyte, 0)
}
