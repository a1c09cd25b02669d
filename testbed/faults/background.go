package faults

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"pgfanout/internal/base/task"
	"pgfanout/testbed/load"
	"pgfanout/testbed/topology"
)

const (
	loadPollInterval = 100 * time.Millisecond
	// invariantTimeRatio limits the share of time in which the freight invariants are queried.
	invariantTimeRatio = 8
)

// backgroundTasks run from one round to the next.
type backgroundTasks struct {
	ctx    context.Context
	cancel context.CancelFunc
	group  errgroup.Group
}

func newBackgroundTasks(ctx context.Context) *backgroundTasks {
	ctx, cancel := context.WithCancel(ctx)
	return &backgroundTasks{ctx: ctx, cancel: cancel}
}

func (b *backgroundTasks) start(run func(context.Context) error) {
	b.group.Go(func() error { return run(b.ctx) })
}

// stop ends the tasks and returns the first error.
func (b *backgroundTasks) stop() error {
	b.cancel()
	return b.group.Wait()
}

// startFreightLoad runs the freight workload at Options.BackgroundRate, and measures the rate of all commits.
func (c *campaign) startFreightLoad() {
	var freightCount atomic.Int64
	c.background.start(func(ctx context.Context) error {
		c.result.CommitRates = measureRates(ctx, func() int64 { return freightCount.Load() + int64(c.recorder.CountCommits()) })
		return nil
	})
	if c.options.BackgroundRate == 0 {
		return
	}
	c.background.start(c.checkFreightInvariants)
	c.background.start(func(ctx context.Context) error {
		for seed := c.options.Seed; task.Sleep(ctx, loadPollInterval) == nil; seed++ {
			c.runFreightGenerator(ctx, seed, &freightCount)
		}
		return nil
	})
}

// runFreightGenerator returns when a fault ends the generator, or the offered rate changes.
func (c *campaign) runFreightGenerator(ctx context.Context, seed uint64, commitCount *atomic.Int64) {
	divisor := c.rateDivisor.Load()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	generator, err := load.Start(ctx, load.Options{
		DSN: c.publisherDSN, Workload: c.freight, Rate: c.options.BackgroundRate / float64(divisor), ConnectionCount: 16, Seed: seed,
	})
	if err != nil {
		return
	}
	earlierCount := commitCount.Load()
	for isDone := false; !isDone; {
		select {
		case <-generator.Done():
			isDone = true
		case <-time.After(loadPollInterval):
			if c.rateDivisor.Load() != divisor {
				cancel()
			}
		}
		commitCount.Store(earlierCount + generator.GetCounts().Committed)
	}
}

// checkFreightInvariants checks that snapshots have no part of a freight transaction, which has no receipts.
func (c *campaign) checkFreightInvariants(ctx context.Context) error {
	dsn := c.subscriberHosts[everythingIndex].getDSN()
	for index := 0; ctx.Err() == nil; index++ {
		start := time.Now()
		invariant := c.freight.Invariants[index%len(c.freight.Invariants)]
		rowCount, err := topology.QueryValue[int](ctx, dsn, "SELECT count(*) FROM ("+invariant+") violations")
		if rowCount > 0 {
			return fmt.Errorf("at %s, %d rows violate the freight invariant %s", start.UTC().Format(time.TimeOnly), rowCount, invariant)
		}
		if err == nil { // a fault may prevent the query
			c.countEffect("freight invariant held")
		}
		_ = task.Sleep(ctx, time.Second+min(invariantTimeRatio*time.Since(start), 10*time.Second)) // the loop checks ctx
	}
	return nil
}

// Rates holds the number of acknowledged commits in each second, in ascending order.
type Rates []float64

func measureRates(ctx context.Context, countCommits func() int64) (rates Rates) {
	for {
		start := time.Now()
		earlierCount := countCommits()
		if task.Sleep(ctx, time.Second) != nil {
			slices.Sort(rates)
			return rates
		}
		rates = append(rates, float64(countCommits()-earlierCount)/time.Since(start).Seconds())
	}
}

func (r Rates) String() string {
	if len(r) == 0 {
		return "not measured"
	}
	var sum float64
	for _, rate := range r {
		sum += rate
	}
	return fmt.Sprintf("mean %.0f, median %.0f, 90th percentile %.0f, in %d s", sum/float64(len(r)), r[len(r)/2], r[len(r)*9/10], len(r))
}
