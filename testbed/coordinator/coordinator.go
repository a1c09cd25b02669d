// Package coordinator runs payments as two-phase commits across the freight publisher and a ledger
// database. It is part of the test workload, and the product does not import it.
//
// A payment is prepared on the publisher and then on the ledger, and waits for its verdict without
// a connection. A commit is durable in the decision log before any participant receives it. A prepared
// transaction without such a record is rolled back, unless the other participant has committed it
// (recovery.go). A commit is forgotten once both participants durably have it, so a participant must
// not lose what it acknowledged, as it may in a failover to an asynchronous standby.
//
// A GID is NAME:LOG-RUN:SEQUENCE:PARTICIPANT, and its first three parts are the payment's key. LOG
// identifies the decision log, so that a coordinator that has lost its log presumes nothing.
//
// The decision log is a text file, with one line for each sync:
//
//	CRC32 decisions-v1 LOG +KEY +KEY
//	CRC32 +KEY -KEY +KEY
//
// +KEY records a commit and -KEY forgets it. The checksum covers the rest of its line. The first
// line is written atomically, by compaction. A damaged last line after it is an interrupted write
// and is ignored; damage elsewhere is an error.
package coordinator

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/sys/unix"

	"pgfanout/internal/base/task"
	"pgfanout/internal/base/vfs"
)

const (
	retryInterval    = 100 * time.Millisecond // the first delay between attempts
	maxRetryInterval = time.Second
	// shutdownTimeout limits the delivery of pending verdicts after the context of Run has ended.
	shutdownTimeout = 20 * time.Second
	// maxBurst limits how much of the schedule is made up for after a stall.
	maxBurst = 100 * time.Millisecond
)

type coordinator struct {
	options           Options
	logger            *slog.Logger
	log               *decisionLog
	history           *history
	fence             *fence
	publisher, ledger *participant
	logMarker         string      // :LOG-
	run               string      // NAME:LOG-RUN
	fail              func(error) // stops all work and makes Run return the error
	prepareSlots      *semaphore.Weighted

	// active holds the key of a payment from before its first PREPARE until all verdicts are acknowledged.
	active                     sync.Map
	commitCount, rollbackCount atomic.Int64
	lastWarningSecond          atomic.Int64 // in Unix time
}

// Run recovers the payments of earlier runs and then runs new ones. When ctx ends, it decides the
// pending verdicts at once, and returns nil if it delivers them within shutdownTimeout.
func Run(ctx context.Context, options Options, logger *slog.Logger) (err error) {
	if err := options.checkValues(); err != nil {
		return err
	}
	directory, err := lockDirectory(options.DataDirectory)
	if err != nil {
		return err
	}
	defer unlockDirectory(directory)
	work, fail := context.WithCancelCause(context.WithoutCancel(ctx))
	defer fail(nil)
	c := &coordinator{
		options: options, logger: logger, fail: fail, history: &history{fail: fail},
		prepareSlots: semaphore.NewWeighted(int64(options.Concurrency)),
	}
	if options.HistoryPath != "" {
		file, err := os.OpenFile(options.HistoryPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
		if err != nil {
			return err
		}
		defer file.Close()
		c.history.output = file
	}
	c.log, err = openDecisionLog(vfs.OS, options.DataDirectory, defaultCompactionSize)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, c.log.closeFile()) }()
	c.logMarker = ":" + c.log.id + "-"
	c.run = options.Name + c.logMarker + newIdentifier()
	c.fence = &fence{logID: c.log.id, run: c.run, fail: fail}
	connectionCount := 2 * options.Concurrency
	c.publisher = &participant{name: ParticipantPublisher, setup: publisherSetup, committedQuery: publisherCommitted, history: c.history}
	err = c.publisher.openPool(options.PublisherDSN, c.run, connectionCount, nil)
	if err != nil {
		return err
	}
	defer c.publisher.pool.Close()
	c.ledger = &participant{name: ParticipantLedger, setup: fenceSetup + ledgerSetup, committedQuery: ledgerCommitted, history: c.history}
	err = c.ledger.openPool(options.LedgerDSN, c.run, connectionCount, c.fence.checkConnection)
	if err != nil {
		return err
	}
	defer c.ledger.pool.Close()
	return c.runPhases(ctx, work)
}

// lockDirectory creates path and locks it until unlockDirectory.
func lockDirectory(path string) (*os.File, error) {
	if err := vfs.OS.MkdirAll(path); err != nil {
		return nil, err
	}
	directory, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	if err := unix.Flock(int(directory.Fd()), unix.LOCK_EX|unix.LOCK_NB); err != nil {
		return nil, errors.Join(fmt.Errorf("lock --data-directory %s, which another coordinator may be using: %w", path, err), directory.Close())
	}
	return directory, nil
}

// unlockDirectory unlocks explicitly, because a forked child shares the descriptor until it executes its program.
func unlockDirectory(directory *os.File) {
	_ = unix.Flock(int(directory.Fd()), unix.LOCK_UN) // fails only for an invalid descriptor
	_ = directory.Close()
}

// runPhases recovers, pays and shuts down. The context work outlasts ctx by shutdownTimeout.
func (c *coordinator) runPhases(ctx, work context.Context) error {
	stop, requestStop := context.WithCancel(work)
	defer requestStop()
	defer context.AfterFunc(ctx, func() {
		requestStop()
		if task.Sleep(work, shutdownTimeout) == nil {
			c.fail(fmt.Errorf("verdicts were not delivered within %v: run again with --recover-only", shutdownTimeout))
		}
	})()
	if err := c.recoverPayments(stop); err != nil || c.options.IsRecoveryOnly {
		return errors.Join(err, context.Cause(work))
	}
	var watchers sync.WaitGroup
	watchers.Go(func() { c.watchOrphans(stop) })
	c.runPayments(work, stop)
	requestStop()
	watchers.Wait()
	if err := c.retryOperation(work, func() error { return c.resolveOrphans(work, nil) }); err != nil {
		c.fail(err)
	}
	c.logger.Info("stopped", "commit_count", c.commitCount.Load(), "rollback_count", c.rollbackCount.Load())
	return context.Cause(work)
}

// runPayments starts payments at the configured rate until stop ends, and waits for them.
func (c *coordinator) runPayments(ctx, stop context.Context) {
	options := &c.options
	if options.Rate == 0 {
		<-stop.Done()
		return
	}
	random := rand.New(rand.NewPCG(options.Seed, 0))
	inDoubtSlots := semaphore.NewWeighted(int64(options.MaxInDoubt))
	var payments sync.WaitGroup
	defer payments.Wait()
	startTime := time.Now()
	for sequence := 1; options.Count == 0 || sequence <= options.Count; sequence++ {
		if task.Sleep(stop, time.Until(startTime)) != nil || inDoubtSlots.Acquire(stop, 1) != nil || c.prepareSlots.Acquire(stop, 1) != nil {
			return
		}
		if earliest := time.Now().Add(-maxBurst); startTime.Before(earliest) {
			startTime = earliest
		}
		startTime = startTime.Add(time.Duration(float64(time.Second) / options.Rate))
		p := payment{
			key:          fmt.Sprintf("%s:%d", c.run, sequence),
			orderAge:     options.MinOrderAge + int64(random.Uint64N(uint64(options.MaxOrderAge-options.MinOrderAge)+1)),
			verdictDelay: options.VerdictDelay + time.Duration(random.Float64()*float64(options.VerdictDelayJitter)),
			shouldCommit: random.Float64() >= options.AbortShare,
		}
		c.active.Store(p.key, nil)
		payments.Go(func() {
			defer inDoubtSlots.Release(1)
			c.runPayment(ctx, stop, p)
		})
	}
}

// retryOperation calls operation until it succeeds or returns errSetup, or ctx ends.
func (c *coordinator) retryOperation(ctx context.Context, operation func() error) error {
	for interval := retryInterval; ; interval = min(2*interval, maxRetryInterval) {
		err := operation()
		if err == nil || errors.Is(err, errSetup) {
			return err
		}
		c.logFailure(err)
		if task.Sleep(ctx, interval) != nil {
			return err
		}
	}
}

// logFailure logs at most one failure each second, because thousands of payments may share a cause.
func (c *coordinator) logFailure(err error) {
	if second := time.Now().Unix(); c.lastWarningSecond.Swap(second) != second {
		c.logger.Warn("request failed", "error", err)
	}
}
