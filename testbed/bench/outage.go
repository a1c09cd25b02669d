package bench

import (
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"pgfanout/internal/base/task"
)

// currentLag is the lag below which a subscriber has caught up with a running load.
const currentLag = time.Second

// measureOutage stops a case's subscriber for Options.Outage, while the publisher commits at half of
// the rate at which built-in replication caught up. It reports the time from the subscriber's start
// until it is current, under that load. A subscriber as fast as built-in replication needs as long
// as the outage.
func (c catchUp) measureOutage(ctx context.Context, r *runner) error {
	rate := r.report.getRow(measure{key: r.scenarioName}).getMedian(builtInName) / 2
	set, err := r.startLiveSet(ctx, c.layout, r.Contenders[0])
	if err != nil {
		return err
	}
	if err := set.stop(ctx); err != nil {
		return err
	}
	var group errgroup.Group
	group.Go(func() error {
		return set.deployment.runPgbench(ctx, fmt.Sprintf("--rate=%f", rate), fmt.Sprintf("--time=%.0f", 2*r.Outage.Seconds()))
	})
	elapsed, err := set.timeRecovery(ctx, r.Outage)
	if err := errors.Join(err, group.Wait()); err != nil {
		return err
	}
	r.report.add(measure{
		key: r.scenarioName + "-outage", title: fmt.Sprintf("... after an outage of %v, %s txn/s offered", r.Outage, formatNumber(rate)),
		unit: "s", isLowerBetter: true, limit: r.Outage.Seconds(),
	}, set.contender, elapsed.Seconds())
	return set.finish(ctx)
}

// timeRecovery starts the replicas after a delay, and returns the time until they are current.
func (s *replicaSet) timeRecovery(ctx context.Context, delay time.Duration) (time.Duration, error) {
	if err := task.Sleep(ctx, delay); err != nil {
		return 0, err
	}
	startTime := time.Now()
	if err := s.start(ctx); err != nil {
		return 0, err
	}
	for {
		probeTime := time.Now()
		if err := s.waitUntilCurrent(ctx); err != nil || time.Since(probeTime) < currentLag {
			return time.Since(startTime), err
		}
	}
}
