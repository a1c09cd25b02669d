// Package load runs a workload's transactions against a publisher.
//
// Each worker sends a pipeline of prepared statements, with one Sync for each transaction, and then
// reads all results. The rate is open-loop: after a stall the workers catch up with the schedule,
// by at most one second of transactions.
//
// Transactions that stay open or prepared run the workload's isolated script, because any other
// would hold row locks on which the workers would soon all wait.
package load

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"pgfanout/testbed/workload"
)

// ApplicationName identifies the testbed's connections in pg_stat_activity.
const ApplicationName = "testbed"

// Options describes a load. Without TransactionCount and Duration it runs until Stop.
type Options struct {
	DSN      string
	Workload *workload.Workload
	// Rate is the offered number of transactions a second; 0 is unlimited.
	Rate             float64
	TransactionCount int64
	Duration         time.Duration
	// ConnectionCount is the number of workers; the default is 8.
	ConnectionCount int
	// PipelineDepth is the largest number of transactions in one round trip; the default is 16.
	PipelineDepth int
	// TwoPhaseShare is the fraction of transactions that are prepared. They run the workload's
	// two-phase scripts, or its ordinary ones if it has none.
	TwoPhaseShare float64
	// RollbackShare is the fraction of prepared transactions that are rolled back.
	RollbackShare float64
	// VerdictDelay is the time for which a delayed transaction stays prepared.
	VerdictDelay time.Duration
	// VerdictCommitCount, if not 0, ends that delay once so many later transactions have committed.
	VerdictCommitCount int64
	// MaxDelayedCount limits the transactions that await a delayed verdict; the default is 100.
	// Other two-phase transactions get their verdict at once.
	MaxDelayedCount int
	// OpenCount is the number of additional connections that each keep a write transaction open.
	OpenCount int
	// OpenDuration is the mean time for which such a transaction stays open; the default is 10 s.
	OpenDuration time.Duration
	Seed         uint64
}

// Counts holds the outcomes that the publisher has acknowledged.
type Counts struct {
	// Committed includes COMMIT PREPARED.
	Committed int64
	// CommittedLate counts those of Committed that were still open or prepared after Elapsed.
	CommittedLate int64
	// Prepared counts PREPARE TRANSACTION, and RolledBack counts ROLLBACK PREPARED.
	Prepared, RolledBack int64
	// Failed counts lock timeouts, deadlocks and serialization failures. Other errors end the load.
	Failed  int64
	Elapsed time.Duration
}

// GetCommitRate returns the committed transactions a second.
func (c Counts) GetCommitRate() float64 {
	return float64(c.Committed-c.CommittedLate) / c.Elapsed.Seconds()
}

func (c Counts) String() string {
	return fmt.Sprintf("%d committed in %.1f s (%.0f txn/s), %d prepared, %d rolled back, %d failed",
		c.Committed, c.Elapsed.Seconds(), c.GetCommitRate(), c.Prepared, c.RolledBack, c.Failed)
}

// Generator is a running load.
type Generator struct {
	options   Options
	gidPrefix string
	stop      context.CancelFunc
	done      chan struct{} // closed once err and result are set
	err       error
	result    Counts

	committed, prepared, rolledBack, failed atomic.Int64

	// delayedSlots holds one element for each delayed verdict, from before its PREPARE on.
	delayedSlots    chan struct{}
	delayedVerdicts chan verdict

	startTime time.Time
	mutex     sync.Mutex // guards the fields below
	issued    int64
	skipped   int64 // scheduled transactions that were more than a second late
}

// Run runs a load to its end.
func Run(ctx context.Context, options Options) (Counts, error) {
	generator, err := Start(ctx, options)
	if err != nil {
		return Counts{}, err
	}
	return generator.Wait()
}

// Start connects, opens the long transactions and starts the workers. Cancelling ctx is like Stop.
func Start(ctx context.Context, options Options) (*Generator, error) {
	options.ConnectionCount = cmp.Or(options.ConnectionCount, 8)
	options.PipelineDepth = cmp.Or(options.PipelineDepth, 16)
	options.MaxDelayedCount = cmp.Or(options.MaxDelayedCount, 100)
	options.OpenDuration = cmp.Or(options.OpenDuration, 10*time.Second)
	if err := options.validate(); err != nil {
		return nil, err
	}
	g := &Generator{
		options: options, gidPrefix: "load_" + rand.Text()[:8], done: make(chan struct{}),
		delayedSlots: make(chan struct{}, options.MaxDelayedCount), delayedVerdicts: make(chan verdict, options.MaxDelayedCount),
	}
	sessions, err := g.connectAll(ctx)
	if err != nil {
		return nil, err
	}
	g.startTime = time.Now()
	if options.Duration > 0 {
		ctx, g.stop = context.WithTimeout(ctx, options.Duration)
	} else {
		ctx, g.stop = context.WithCancel(ctx)
	}
	go g.run(ctx, sessions)
	return g, nil
}

func (o *Options) validate() error {
	switch {
	case min(o.TwoPhaseShare, o.RollbackShare) < 0 || max(o.TwoPhaseShare, o.RollbackShare) > 1:
		return fmt.Errorf("two-phase share %g and rollback share %g: expected values from 0 to 1", o.TwoPhaseShare, o.RollbackShare)
	case min(o.ConnectionCount, o.PipelineDepth, o.MaxDelayedCount, o.OpenCount) < 0 || o.Rate < 0 || o.OpenDuration < 0:
		return errors.New("counts, the rate and the open duration must not be negative")
	case (o.OpenCount > 0 || o.VerdictDelay > 0) && o.Workload.IsolatedScript == nil:
		return fmt.Errorf("open transactions and delayed verdicts require isolated.pgbench, which workload %s lacks", o.Workload.Name)
	}
	return nil
}

// connectAll returns the session for delayed verdicts, the workers' sessions and the sessions with
// an open transaction, in this order.
func (g *Generator) connectAll(ctx context.Context) ([]*session, error) {
	sessions := make([]*session, 1+g.options.ConnectionCount+g.options.OpenCount)
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(16)
	for index := range sessions {
		group.Go(func() (err error) {
			sessions[index], err = connect(ctx, g, index)
			if err != nil || index <= g.options.ConnectionCount {
				return err
			}
			return sessions[index].openTransaction()
		})
	}
	if err := group.Wait(); err != nil {
		closeSessions(sessions)
		return nil, err
	}
	return sessions, nil
}

func (g *Generator) run(ctx context.Context, sessions []*session) {
	defer close(g.done)
	defer closeSessions(sessions)
	var workers, others errgroup.Group
	holdCtx, stopHolding := context.WithCancel(context.Background()) // ends after the workers
	stopOnError := func(err error) error {
		if err != nil {
			g.stop()
		}
		return err
	}
	for index, s := range sessions {
		switch {
		case index == 0:
			others.Go(func() error { return stopOnError(s.deliverVerdicts(holdCtx)) })
		case index <= g.options.ConnectionCount:
			workers.Go(func() error { return stopOnError(s.runTransactions(ctx)) })
		default:
			others.Go(func() error { return stopOnError(s.holdTransactions(holdCtx)) })
		}
	}
	workersErr := workers.Wait()
	atEnd := g.GetCounts()
	g.stop()
	stopHolding()
	close(g.delayedVerdicts)
	g.err = errors.Join(workersErr, others.Wait())
	g.result = g.GetCounts()
	g.result.Elapsed = atEnd.Elapsed
	g.result.CommittedLate = g.result.Committed - atEnd.Committed
}

// acquire waits until transactions are due and returns their number, or 0 at the end of the load.
func (g *Generator) acquire(ctx context.Context) int {
	// Holding the mutex while sleeping leaves one timer instead of one for each idle worker.
	g.mutex.Lock()
	defer g.mutex.Unlock()
	count := int64(g.options.PipelineDepth)
	if limit := g.options.TransactionCount; limit > 0 {
		count = min(count, limit-g.issued)
	}
	for rate := g.options.Rate; rate > 0 && count > 0 && ctx.Err() == nil; time.Sleep(200 * time.Microsecond) {
		due := int64(rate*time.Since(g.startTime).Seconds()) - g.issued - g.skipped
		if due > 0 {
			g.skipped += max(0, due-int64(rate)-1)
			// A quarter of what is due spreads a burst over several connections.
			count = min(count, (due+3)/4)
			break
		}
	}
	if ctx.Err() != nil {
		return 0
	}
	g.issued += count
	return int(count)
}

// GetCounts returns the outcomes so far.
func (g *Generator) GetCounts() Counts {
	return Counts{
		Committed: g.committed.Load(), Prepared: g.prepared.Load(), RolledBack: g.rolledBack.Load(),
		Failed: g.failed.Load(), Elapsed: time.Since(g.startTime),
	}
}

// ReportEverySecond calls report with the outcomes so far until the load has ended.
func (g *Generator) ReportEverySecond(report func(Counts)) {
	for {
		select {
		case <-g.done:
			return
		case <-time.After(time.Second):
			report(g.GetCounts())
		}
	}
}

// Done is closed when the load has ended.
func (g *Generator) Done() <-chan struct{} { return g.done }

// Wait waits for the end of the load. Unless it returns an error, no transaction remains open or
// prepared.
func (g *Generator) Wait() (Counts, error) {
	<-g.done
	return g.result, g.err
}

// Stop ends the load: it commits the open transactions, delivers the delayed verdicts and waits.
func (g *Generator) Stop() (Counts, error) {
	g.stop()
	return g.Wait()
}
