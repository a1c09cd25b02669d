package bench

import (
	"context"
	"errors"
	"fmt"
	"time"

	"pgfanout/internal/base/task"
	"pgfanout/testbed/load"
	"pgfanout/testbed/probe"
	"pgfanout/testbed/topology"
)

// liveResult describes a load that ran while the subscribers replicated.
type liveResult struct {
	counts load.Counts
	// samples excludes the first tenth of the load, in which caches and connections warm up.
	samples   probe.Samples
	startTime time.Time
	// publisherCPUTime and relayCPUTime include the time that the subscribers needed after the load.
	publisherCPUTime, relayCPUTime time.Duration
}

// selectFraction returns the samples between two fractions of the load's duration.
func (l *liveResult) selectFraction(start, end float64) probe.Samples {
	getTime := func(fraction float64) time.Time {
		return l.startTime.Add(time.Duration(fraction * float64(l.counts.Elapsed)))
	}
	return l.samples.SelectInterval(getTime(start), getTime(end))
}

func (l *liveResult) getMicrosecondsPerTransaction(cpuTime time.Duration) float64 {
	return float64(cpuTime.Microseconds()) / float64(l.counts.Committed)
}

// forEachLiveSet calls measureSet for each turn with a new deployment whose replica set is running,
// and checks the replicas afterwards.
func (r *runner) forEachLiveSet(ctx context.Context, l layout, measureSet func(*replicaSet) error) error {
	for _, contender := range r.listTurns() {
		set, err := r.startLiveSet(ctx, l, contender)
		if err != nil {
			return err
		}
		if err := measureSet(set); err != nil {
			return err
		}
		if err := set.finish(ctx); err != nil {
			return err
		}
	}
	return nil
}

// startLiveSet returns the running replica set of a new deployment.
func (r *runner) startLiveSet(ctx context.Context, l layout, contender Contender) (*replicaSet, error) {
	d, err := r.deploy(ctx, l, contender)
	if err != nil {
		return nil, err
	}
	set, err := d.addReplicaSet(ctx, contender)
	if err != nil {
		return nil, err
	}
	if !contender.isBuiltIn() {
		if _, err := d.startRelay(ctx, d.Relays[0], 0); err != nil {
			return nil, err
		}
	}
	return set, set.initialize(ctx)
}

func (s *replicaSet) readRelayCPUTimes() cpuTimes {
	if s.contender.isBuiltIn() {
		return nil
	}
	return readCPUTimes(s.deployment.Relays[0].GetPID())
}

// measureLag runs a load, and concurrently injectFaults unless that is nil. It returns once the
// subscribers have caught up.
func (s *replicaSet) measureLag(ctx context.Context, options load.Options, injectFaults func(context.Context) error) (*liveResult, error) {
	r := s.deployment.runner
	if err := r.cluster.writeCheckpoints(ctx); err != nil {
		return nil, err
	}
	publisherBefore, err := s.readPublisherCPUTimes(ctx)
	if err != nil {
		return nil, err
	}
	relayBefore := s.readRelayCPUTimes()
	result := &liveResult{}
	if err := s.supervise(ctx, func(ctx context.Context) error {
		return s.profile(ctx, func() error { return s.runLoad(ctx, options, injectFaults, result) })
	}); err != nil {
		return nil, err
	}
	publisherAfter, err := s.readPublisherCPUTimes(ctx)
	if err != nil {
		return nil, err
	}
	result.publisherCPUTime = publisherAfter.sumSince(publisherBefore)
	result.relayCPUTime = s.readRelayCPUTimes().sumSince(relayBefore)
	result.samples = result.selectFraction(0.1, 1)
	r.logf("%s: %v; lag p50 %.1f ms, p99 %.1f ms, max %.1f ms", s.contender.Name, result.counts,
		result.samples.GetPercentile(50), result.samples.GetPercentile(99), result.samples.GetPercentile(100))
	return result, nil
}

func (s *replicaSet) runLoad(ctx context.Context, options load.Options, injectFaults func(context.Context) error, result *liveResult) error {
	meter, err := probe.StartMeter(ctx, options.DSN, s.listDSNs())
	if err != nil {
		return err
	}
	defer meter.Close()
	generator, err := load.Start(ctx, options)
	if err != nil {
		return err
	}
	result.startTime = time.Now()
	var faultErr error
	if injectFaults != nil {
		faultErr = injectFaults(ctx)
	}
	result.counts, err = generator.Wait()
	if err != nil || faultErr != nil {
		return errors.Join(err, faultErr)
	}
	result.samples, err = meter.Finish()
	return err
}

// getPeakLoad returns Options.Rate with 1% two-phase transactions, for a scaled duration.
func (d *deployment) getPeakLoad(duration time.Duration) load.Options {
	options := d.getLoadOptions(0.01)
	options.Rate = d.runner.Rate
	options.Duration = d.runner.scaleDuration(duration)
	return options
}

// addLag reports a lag in milliseconds. A limit of 0 is no target.
func (s *replicaSet) addLag(key, title string, limit, milliseconds float64) {
	r := s.deployment.runner
	r.report.add(measure{key: r.scenarioName + "-" + key, title: title, unit: "ms", isLowerBetter: true, limit: limit}, s.contender, milliseconds)
}

// addRateAndLag reports the committed rate and the distribution of the lag.
func (s *replicaSet) addRateAndLag(result *liveResult, title string, rateLimit, p99Limit float64) {
	r := s.deployment.runner
	r.report.add(measure{key: r.scenarioName + "-rate", title: title + ": committed", unit: "txn/s", limit: rateLimit}, s.contender, result.counts.GetCommitRate())
	s.addLag("p50", "... lag p50", 0, result.samples.GetPercentile(50))
	s.addLag("p99", "... lag p99", p99Limit, result.samples.GetPercentile(99))
	s.addLag("max", "... lag maximum", 0, result.samples.GetPercentile(100))
}

// addResourceUse reports the CPU time of the publisher, and the CPU time and memory of the relay.
func (s *replicaSet) addResourceUse(result *liveResult, publisherTargetRatio float64) error {
	r := s.deployment.runner
	cost := measure{
		key: r.scenarioName + "-publisher-cpu", title: "... publisher CPU for replication", unit: "µs/txn",
		isLowerBetter: true, targetRatio: publisherTargetRatio,
	}
	r.report.add(cost, s.contender, result.getMicrosecondsPerTransaction(result.publisherCPUTime))
	if s.contender.isBuiltIn() {
		return nil
	}
	cost.key = r.scenarioName + "-relay-cpu"
	cost.title = "... relay CPU"
	cost.targetRatio = 0
	r.report.add(cost, s.contender, result.getMicrosecondsPerTransaction(result.relayCPUTime))
	size, err := r.recordPeakRSS(relayMemory, s.contender, s.deployment.Relays[0].Daemon)
	r.report.add(measure{key: r.scenarioName + "-relay-rss", title: "... relay peak RSS", unit: "MiB", isLowerBetter: true}, s.contender, size)
	return err
}

func runLag(ctx context.Context, r *runner) error {
	return r.forEachLiveSet(ctx, allSubscribers, func(set *replicaSet) error {
		result, err := set.measureLag(ctx, set.deployment.getPeakLoad(20*time.Second), nil)
		if err != nil {
			return err
		}
		set.addRateAndLag(result, fmt.Sprintf("14 subscribers, %s txn/s offered, 1%% two-phase", formatNumber(r.Rate)), 0.99*r.Rate, 50)
		return set.addResourceUse(result, 80)
	})
}

func newLightLoadScenario(l layout) func(context.Context, *runner) error {
	return func(ctx context.Context, r *runner) error {
		return r.forEachLiveSet(ctx, l, func(set *replicaSet) error {
			options := set.deployment.getPeakLoad(10 * time.Second)
			options.Rate = 2000
			result, err := set.measureLag(ctx, options, nil)
			if err != nil {
				return err
			}
			set.addRateAndLag(result, fmt.Sprintf("%d of the subscribers, 2,000 txn/s offered, 1%% two-phase", l.subscriberCount), 0, 0)
			return set.addResourceUse(result, 0)
		})
	}
}

func runLagWithOpenTransactions(ctx context.Context, r *runner) error {
	return r.forEachLiveSet(ctx, allSubscribers, func(set *replicaSet) error {
		options := set.deployment.getPeakLoad(r.VerdictDelay + 10*time.Second)
		options.OpenCount = r.OpenCount
		options.OpenDuration = r.scaleDuration(20 * time.Second)
		options.VerdictDelay = r.scaleDuration(r.VerdictDelay)
		options.MaxDelayedCount = maxDelayedCount
		result, err := set.measureLag(ctx, options, nil)
		if err != nil {
			return err
		}
		title := fmt.Sprintf("14 subscribers, %s open, up to %s PREPAREs held %v", formatNumber(float64(r.OpenCount)), formatNumber(maxDelayedCount), options.VerdictDelay)
		set.addRateAndLag(result, title, 0, 100)
		set.addLag("early", "... lag p50 in the first third", 0, result.selectFraction(0, 1.0/3).GetPercentile(50))
		set.addLag("late", "... lag p50 in the last third", 0, result.selectFraction(2.0/3, 1).GetPercentile(50))
		return nil
	})
}

// newSlotScenario measures the cost of slots at a quarter of the peak load. It has no two-phase
// transactions, because subscribers in one server would receive the same GID.
func newSlotScenario(slotCount int) func(context.Context, *runner) error {
	return func(ctx context.Context, r *runner) error {
		return r.forEachLiveSet(ctx, layout{workloadName: "freight", subscriberCount: slotCount}, func(set *replicaSet) error {
			options := set.deployment.getPeakLoad(10 * time.Second)
			options.Rate = r.Rate / 4
			options.TwoPhaseShare = 0
			result, err := set.measureLag(ctx, options, nil)
			if err != nil {
				return err
			}
			set.addRateAndLag(result, fmt.Sprintf("%d slots, %s txn/s offered", slotCount, formatNumber(options.Rate)), 0, 0)
			return set.addResourceUse(result, 0)
		})
	}
}

// runRestart kills the relay and later all appliers at peak load, and restarts each at once. For
// built-in replication it terminates the walsenders and the apply workers.
func runRestart(ctx context.Context, r *runner) error {
	return r.forEachLiveSet(ctx, allSubscribers, func(set *replicaSet) error {
		options := set.deployment.getPeakLoad(14 * time.Second)
		var killTimes []time.Time
		result, err := set.measureLag(ctx, options, func(ctx context.Context) error {
			startTime := time.Now()
			for index, restart := range []func(context.Context) error{set.restartSource, set.restartAppliers} {
				if err := task.Sleep(ctx, time.Until(startTime.Add(options.Duration*time.Duration(1+2*index)/5))); err != nil {
					return err
				}
				killTimes = append(killTimes, time.Now())
				if err := restart(ctx); err != nil {
					return err
				}
			}
			return nil
		})
		if err != nil {
			return err
		}
		killTimes = append(killTimes, time.Now())
		for index, name := range []string{"relay", "applier"} {
			samples := result.samples.SelectInterval(killTimes[index], killTimes[index+1])
			set.addLag(name, fmt.Sprintf("SIGKILL of each %s at peak load: highest lag afterwards", name), 3000, samples.GetPercentile(100))
			set.addLag(name+"-p99", "... lag p99", 0, samples.GetPercentile(99))
		}
		return nil
	})
}

func restartDaemon(daemon *topology.Daemon) error {
	daemon.Kill()
	return daemon.Start()
}

func (s *replicaSet) restartSource(ctx context.Context) error {
	if s.contender.isBuiltIn() {
		return s.deployment.Publisher.Exec(ctx, "SELECT pg_terminate_backend(pid) FROM pg_stat_replication")
	}
	return restartDaemon(s.deployment.Relays[0].Daemon)
}

func (s *replicaSet) restartAppliers(ctx context.Context) error {
	return s.forEachReplica(func(replica *topology.Subscriber) error {
		if s.contender.isBuiltIn() {
			return replica.Exec(ctx, "SELECT pg_terminate_backend(pid) FROM pg_stat_subscription")
		}
		return restartDaemon(replica.Applier)
	})
}
