// Package compat replicates random schemas, values, DDL and interleavings through real relay and
// applier processes. It compares the relay's change log and its consumers' streams with pgoutput, and subscribers with their slices.
//
// A case is one SQL schema with a few tables, and a script for three sessions. A round runs many cases
// in one database, to share the cost of servers and daemons. The round's seed selects the server
// versions and settings, and the daemon that is killed in each phase; the seed and the case's index
// select the case. Every phase ends with all transactions resolved, and with a comparison.
//
// Scripts do not predict results: a statement may fail on the publisher, for example on a lock of
// another session. The publisher's rows and pgoutput define what is expected.
package compat

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"pgfanout/testbed/pgserver"
	"pgfanout/testbed/topology"
)

// Options describes a run.
type Options struct {
	// Seed is the seed of the first round; each further round has the next one. Any four consecutive
	// seeds cover all publisher versions, and any sixteen all pairs of versions.
	Seed          uint64
	RoundCount    int
	CasesPerRound int
	// CaseIndexes, if not empty, restricts each round to these cases.
	CaseIndexes []int
	// HasHierarchies selects the cases of hierarchy.go, with partition trees and local objects, instead of those of script.go.
	HasHierarchies bool
	// HasPending selects the cases of pending.go, whose DDL meets pending prepared transactions.
	HasPending bool
	// HasPublicationChanges selects those of pendingslices.go, whose publications change inside and beside such transactions.
	HasPublicationChanges bool
	// HasCopies selects the cases of copyround.go, with narrower keys and configuration edits inside copies.
	HasCopies bool
	// HasCommands selects the rounds of commands.go, each of which checks one run of repair, adopt or promote.
	HasCommands bool
	// HasColumns selects the cases of columns.go, with migrations of columns and types beside local columns, views and types.
	HasColumns bool
	// ParallelRoundCount is the number of rounds that run at the same time.
	ParallelRoundCount int
	// Output receives one line for each round, and the details of each failure.
	Output io.Writer
}

// Statistics counts the work of a run.
type Statistics struct {
	CaseCount, StatementCount, FailedStatementCount atomic.Int64
	// TransactionCount and ChangeCount count what was compared with pgoutput.
	TransactionCount, ChangeCount atomic.Int64
	// ServedMessageCount counts the messages of the relay's pgoutput server that equal a real slot's, and ExemptTransactionCount
	// the transactions that differ because their slice changed while they were open.
	ServedMessageCount, ExemptTransactionCount atomic.Int64
	// PgoutputFailureCount counts the rounds whose WAL pgoutput could not decode.
	PgoutputFailureCount atomic.Int64
	// CopyCount counts the copies, and ResyncCount the documented stops that needed `resync --table`.
	CopyCount, ResyncCount atomic.Int64
	// PreinstalledCount counts the copies that were compared or inserted beside the stream.
	PreinstalledCount atomic.Int64
	// SwapCount counts the first copies of package firstcopy that swapped their tables.
	SwapCount atomic.Int64
	// StandbyCount counts the snapshots that copies took on a standby of copy_dsn.
	StandbyCount atomic.Int64
	// NarrowedCount counts the narrower filters that needed no copy.
	NarrowedCount atomic.Int64
	// CollisionCount counts the stops at a local object that has the name of a published table.
	CollisionCount atomic.Int64
	// RepairCount counts the stops at a schema change that their remedy has ended.
	RepairCount atomic.Int64
	// RollbackCount counts the times that an applier needed the locks of prepared transactions.
	RollbackCount atomic.Int64
}

func (s *Statistics) String() string {
	return fmt.Sprintf("%d cases, %d statements (%d failed on the publisher), %d transactions with %d changes equal to pgoutput "+
		"(which failed in %d rounds), %d served messages equal to a real slot's (%d transactions exempt), "+
		"%d copies (%d beside the stream, %d swaps, %d snapshots of a standby), %d filters narrowed without a copy, "+
		"%d resyncs, %d name collisions, %d repairs, %d rollbacks of prepared transactions",
		s.CaseCount.Load(), s.StatementCount.Load(), s.FailedStatementCount.Load(), s.TransactionCount.Load(), s.ChangeCount.Load(),
		s.PgoutputFailureCount.Load(), s.ServedMessageCount.Load(), s.ExemptTransactionCount.Load(),
		s.CopyCount.Load(), s.PreinstalledCount.Load(), s.SwapCount.Load(),
		s.StandbyCount.Load(), s.NarrowedCount.Load(), s.ResyncCount.Load(), s.CollisionCount.Load(), s.RepairCount.Load(), s.RollbackCount.Load())
}

// listCaseIndexes returns the cases of each round.
func (o *Options) listCaseIndexes() (indexes []int) {
	for index := range o.CasesPerRound {
		if len(o.CaseIndexes) == 0 || slices.Contains(o.CaseIndexes, index) {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

func (s *Statistics) countCopies(subscribers ...*topology.Subscriber) {
	for _, subscriber := range subscribers {
		s.CopyCount.Add(int64(strings.Count(subscriber.Applier.ReadLog(), "copying tables")))
		s.PreinstalledCount.Add(int64(strings.Count(subscriber.Applier.ReadLog(), "continuing a copy that was compared or inserted")))
		s.NarrowedCount.Add(int64(strings.Count(subscriber.Applier.ReadLog(), "deleting the rows outside a narrower row filter")))
	}
}

// roundIdentity identifies a round whose subscribers have one version.
type roundIdentity struct {
	seed     uint64
	versions [2]int // of the publisher and the subscribers
}

func newRoundIdentity(seed uint64) roundIdentity {
	versionCount := uint64(len(pgserver.Versions))
	return roundIdentity{seed, [2]int{pgserver.Versions[seed%versionCount], pgserver.Versions[(seed+seed/versionCount)%versionCount]}}
}

func (r roundIdentity) String() string {
	return fmt.Sprintf("seed %d, PostgreSQL %d to %d", r.seed, r.versions[0], r.versions[1])
}

// runner is one round.
type runner interface {
	fmt.Stringer
	run(context.Context) error
}

func newRunner(seed uint64, options *Options, statistics *Statistics) runner {
	if options.HasCommands {
		return &commandRound{seed: seed, statistics: statistics}
	}
	if options.HasCopies {
		return newCopyRound(seed, options, statistics)
	}
	if options.HasPending || options.HasPublicationChanges {
		return newPendingRound(seed, options, statistics)
	}
	if options.HasColumns {
		return newColumnRound(seed, options, statistics)
	}
	if options.HasHierarchies {
		return newHierarchyRound(seed, options, statistics)
	}
	return newRound(seed, options, statistics)
}

// Run runs all rounds, and returns an error that lists the seeds of those that failed.
func Run(ctx context.Context, options Options) (*Statistics, error) {
	statistics := &Statistics{}
	var mutex sync.Mutex
	var failedSeeds []uint64
	var group errgroup.Group
	group.SetLimit(max(options.ParallelRoundCount, 1))
	for index := 0; index < options.RoundCount && ctx.Err() == nil; index++ {
		group.Go(func() error {
			seed := options.Seed + uint64(index)
			r := newRunner(seed, &options, statistics)
			err := r.run(ctx)
			mutex.Lock()
			defer mutex.Unlock()
			result := "ok"
			if err != nil {
				failedSeeds = append(failedSeeds, seed)
				result = "FAILED: " + err.Error()
			}
			_, err = fmt.Fprintf(options.Output, "%s: %s\n", r, result)
			return err
		})
	}
	if err := errors.Join(group.Wait(), ctx.Err()); err != nil || len(failedSeeds) == 0 {
		return statistics, err
	}
	return statistics, fmt.Errorf("the rounds with the seeds %v failed", failedSeeds)
}
