// Package schedule decides on which connection each subscriber transaction runs, and what it waits for. It is
// a deterministic state machine: the caller owns the goroutines, the clock and the SQL.
//
// The caller submits batches and PREPAREs in stream order, sends the runs from TakeActions, and reports each
// run's success. After any failure it discards the scheduler and recovers from the subscriber's state.
//
// Batches commit in order, each followed by any number of verdicts. They are sent ahead and wait for each other on
// the subscriber, so no round trip lies between two commits. A PREPARE runs after its dependencies and before
// the commit of the next batch.
//
// No wait can be part of a cycle: a step waits only for transactions that were assigned to a worker before
// its own. docs/commit-protocol.md has an example.
package schedule

import (
	"cmp"
	"slices"

	"pgfanout/internal/base/pg"
)

const (
	// MaxBatchCount bounds the incomplete batches, and so how far PREPAREs run ahead.
	MaxBatchCount = 64
	// SmallBatchFactor multiplies MaxBatchCount and roundLength while all incomplete batches are small, as those of
	// transactions with triggers are. A run costs as much as several of them (journal/decisions/subscriber-triggers.md).
	SmallBatchFactor = 5
	// maxSmallOperationCount bounds a small batch, which also has no PREPARE or verdict.
	maxSmallOperationCount = 16
	// maxQueuedSize bounds the total size of the incomplete batches; the last one may exceed it.
	maxQueuedSize = 40 << 20
)

// Microseconds is a duration, or a reading of the caller's monotonic clock.
type Microseconds int64

const millisecond Microseconds = 1000

// Limits describes the subscriber.
type Limits struct {
	MaxWorkerCount   int // at least 2
	IsPollingAllowed bool
	// MinGroupSize is the least number of PREPAREs that run as a group, or 0 for the default.
	MinGroupSize int
}

// Changes describes the row changes of a transaction.
type Changes struct {
	Dependencies []Dependency // in ascending order; each precedes the next batch
	// Payload is returned in Actions.
	Payload any
}

// Verdict is a COMMIT PREPARED or ROLLBACK PREPARED.
type Verdict struct {
	PrepareLSN pg.LSN
	IsCommit   bool
}

// Batch is consecutive commits of the publisher that become one transaction on the subscriber.
type Batch struct {
	Changes
	// Size is the memory of the batch and of the PREPAREs since the previous batch, in bytes.
	Size        int
	InsertCount int // among the operations
	// Verdicts directly follow the commit. Their transactions must be prepared or submitted.
	Verdicts []Verdict
}

type queuedBatch struct {
	Batch
	isSmall    bool
	isPolling  bool // its waits, and those of the PREPAREs that directly precede it
	sequence   int64
	submitTime Microseconds
	prepares   []*queuedPrepare // since the previous batch
}

type queuedPrepare struct {
	Changes
	LSN    pg.LSN
	worker *worker // nil until the PREPARE is in a run
	// The PREPARE runs after dependency, and before the batch with sequence commits.
	dependency CommitIndex
	sequence   int64
	// leader is the first PREPARE of its group, or nil. It releases the group when groupIndex is complete.
	leader     *queuedPrepare
	groupIndex CommitIndex
}

// Scheduler orders the transactions of one session. It is not safe for concurrent use.
type Scheduler struct {
	limits  Limits
	workers workerPool
	policy  policy

	// completedSequence is the last batch that is known to be complete. batches holds those after it, of which
	// the first sentCount are in runs.
	completedSequence int64
	batches           []*queuedBatch
	sentCount         int
	queuedSize        int
	smallCount        int  // of batches
	sentEndTime       cost // the estimated completion of the last batch in a run

	nextPrepares    []*queuedPrepare // submitted since the last batch
	waitingPrepares []*queuedPrepare // of the batches that are in no run, and nextPrepares
	groupCount      int              // of the groups of PREPAREs so far
	earlyCount      int              // of the PREPAREs of assignEarlyPrepares so far
	hasFastFlush    bool
	actions         Actions
}

// New returns a scheduler for the batches after completedSequence.
func New(limits Limits, completedSequence int64) *Scheduler {
	limits.MinGroupSize = cmp.Or(limits.MinGroupSize, defaultMinGroupSize)
	return &Scheduler{
		limits:            limits,
		workers:           newWorkerPool(limits.MaxWorkerCount),
		policy:            policy{isPollingAllowed: limits.IsPollingAllowed},
		completedSequence: completedSequence,
	}
}

// GetCompletedIndex returns the latest index that is known to be complete.
func (s *Scheduler) GetCompletedIndex() CommitIndex { return GetVerdictIndex(s.completedSequence) }

func (s *Scheduler) getNextSequence() int64 { return s.completedSequence + int64(len(s.batches)) + 1 }

// IsDrained reports whether all submitted batches are complete, and no worker has a run.
func (s *Scheduler) IsDrained() bool { return len(s.batches) == 0 && s.workers.runCount == 0 }

func (s *Scheduler) getCountFactor() int {
	if s.smallCount == len(s.batches) {
		return SmallBatchFactor
	}
	return 1
}

// IsFull reports that the caller must submit no batch until HasCapacity.
func (s *Scheduler) IsFull() bool {
	return len(s.batches) >= MaxBatchCount*s.getCountFactor() || s.queuedSize > maxQueuedSize
}

// HasCapacity reports that several batches can be submitted.
func (s *Scheduler) HasCapacity() bool {
	return len(s.batches) <= (MaxBatchCount-MaxBatchCount/8)*s.getCountFactor() && s.queuedSize <= maxQueuedSize
}

// SubmitPrepare adds a PREPARE, which follows dependency and precedes the next batch.
func (s *Scheduler) SubmitPrepare(lsn pg.LSN, dependency CommitIndex, changes Changes) {
	prepare := &queuedPrepare{Changes: changes, LSN: lsn, dependency: dependency, sequence: s.getNextSequence()}
	if count := len(changes.Dependencies); count > 0 {
		prepare.dependency = max(prepare.dependency, changes.Dependencies[count-1].Index)
	}
	s.nextPrepares = append(s.nextPrepares, prepare)
	s.waitingPrepares = append(s.waitingPrepares, prepare)
}

// SubmitBatch adds the batch with the next sequence number.
func (s *Scheduler) SubmitBatch(batch Batch, now Microseconds) {
	queued := &queuedBatch{Batch: batch, sequence: s.getNextSequence(), submitTime: now, prepares: s.nextPrepares}
	s.nextPrepares = nil
	s.batches = append(s.batches, queued)
	s.queuedSize += batch.Size
	if len(queued.prepares)+len(batch.Verdicts) == 0 && countOperations(batch.Dependencies, ^CommitIndex(0)) <= maxSmallOperationCount {
		queued.isSmall = true
		s.smallCount++
	}
	s.policy.recordSubmission(queued, len(s.batches))
}

// SetFastFlush tells whether a flush of the subscriber is short compared with waking a group of backends. It affects only speed.
func (s *Scheduler) SetFastFlush(isFast bool) { s.hasFastFlush = isFast }

// SkipSequence records that the caller has committed the next batch outside a run. IsDrained must be true.
func (s *Scheduler) SkipSequence() { s.completedSequence++ }

// CompleteRun records the success of the worker's oldest run.
func (s *Scheduler) CompleteRun(worker WorkerID, now Microseconds) {
	lastIndex := s.workers.takeOldestRun(worker)
	// A batch commits after all earlier ones, whose results may still be in transit.
	for GetVerdictIndex(s.completedSequence+1) <= lastIndex {
		s.completeOldestBatch(now)
	}
}

func (s *Scheduler) completeOldestBatch(now Microseconds) {
	batch := s.batches[0]
	s.batches = slices.Delete(s.batches, 0, 1)
	s.sentCount--
	s.queuedSize -= batch.Size
	if batch.isSmall {
		s.smallCount--
	}
	s.completedSequence = batch.sequence
	s.policy.recordCompletion(batch, now)
	s.actions.Completed = append(s.actions.Completed, batch.Payload)
}

// TakeActions returns the work that the events since the last call have caused.
func (s *Scheduler) TakeActions() Actions {
	s.dispatchBatches()
	actions := s.actions
	actions.Connects = s.workers.connects
	s.workers.connects = nil
	s.actions = Actions{}
	return actions
}
