package apply

import (
	"context"
	"time"

	"pgfanout/internal/apply/plan"
	"pgfanout/internal/apply/schedule"
	"pgfanout/internal/apply/store"
	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/entry"
)

const (
	// heartbeatSubmitInterval is the least time between a batch and a next one that only advances the position.
	heartbeatSubmitInterval = 100 * time.Millisecond
	// maxPreparedKeyCount bounds the keys that are kept for one prepared transaction until its verdict.
	// Without its keys, everything after the verdict waits for it.
	maxPreparedKeyCount = 256
	// maxVerdictCount bounds the consecutive verdicts that share a batch, and so need no commit between them.
	maxVerdictCount = 32
	// minTablePlanSize covers a narrow table's catalog caches and two statements.
	minTablePlanSize = 70 << 10
	// Plans that exceed the CPU's caches are fast only for successive rows, so a batch has one byte for every
	// planSizePerBatchByte of them, up to maxRaisedBatchSize.
	planSizePerBatchByte = 20
	maxRaisedBatchSize   = 8 << 20
	// maxBackendMemory bounds the private memory of the workers' backends, each of which needs backendBaseSize besides its plans.
	maxBackendMemory = 480 << 20
	backendBaseSize  = 6 << 20
)

// batcher plans entries, merges consecutive commits into batches, and submits them to the scheduler.
type batcher struct {
	executor *executor
	records  *recordBuilder
	replays  *replayPolicy

	planner, preparePlanner plan.Planner
	preparedKeys            map[pg.LSN][]plan.Key // by prepare LSN, as far as they are known

	open           *batchTransaction // collects the entries after the last submitted batch
	fullSize       int               // at which open is submitted
	lastSubmitTime time.Time
	isSerial       bool // plan.Batch.IsSerial of the last batch
	hasPrepares    bool
}

func newBatcher(executor *executor, records *recordBuilder, replays *replayPolicy) *batcher {
	b := &batcher{executor: executor, records: records, replays: replays, preparedKeys: map[pg.LSN][]plan.Key{}}
	b.preparePlanner.Earlier = &b.planner
	b.openBatch(0)
	return b
}

func (b *batcher) getOpenSequence() int64 { return b.records.state.Sequence + 1 }

func (b *batcher) openBatch(capacity int) {
	b.open = &batchTransaction{startLSN: b.records.state.Position.LSN}
	b.open.rows = plan.NewBatch(b.getOpenSequence(), false, capacity)
	var completedIndex schedule.CommitIndex
	b.executor.callScheduler(func(scheduler *schedule.Scheduler) {
		completedIndex = scheduler.GetCompletedIndex()
		b.fullSize = max(scheduler.GetBatchSize(), min(b.getPlanSize()/planSizePerBatchByte, maxRaisedBatchSize))
		scheduler.LimitWorkers(b.getMaxWorkerCount())
	})
	b.planner.Forget(completedIndex)
	b.planner.UniqueOrder = b.replays.getUniqueOrder(time.Now())
	b.preparePlanner.UniqueOrder = b.planner.UniqueOrder
}

// getPlanSize estimates the memory of one backend's plans, including those of batches that no worker has yet encoded.
func (b *batcher) getPlanSize() int {
	return max(int(b.executor.connector.activity.planSize.Load()), b.planner.GetTableCount()*minTablePlanSize)
}

// getMaxWorkerCount assumes that every worker in use prepares every statement.
func (b *batcher) getMaxWorkerCount() int {
	if b.isSerial {
		return 1
	}
	count := maxBackendMemory / (backendBaseSize + b.getPlanSize())
	if !b.hasPrepares {
		count *= 2 // the scheduler reserves half for PREPAREs
	}
	return count
}

// planEntry adds an entry whose rows are all staged.
func (b *batcher) planEntry(staged *stagedEntry) error {
	header := &staged.header
	if staged.isVerdict() {
		if prepared, isTracked := b.records.state.Prepared[header.PrepareLSN]; isTracked {
			return b.planVerdict(staged, prepared.GID)
		}
	}
	if err := b.submitVerdicts(); err != nil {
		return err
	}
	switch header.Kind {
	case entry.Commit:
		if err := staged.planChanges(&b.planner, b.open.rows); err != nil {
			// The batch holds a part of the transaction, so it must not be submitted.
			b.executor.group.cancel(err)
			return err
		}
	case entry.Prepare:
		if err := b.planPrepare(staged); err != nil {
			return err
		}
	case entry.CommitPrepared, entry.RollbackPrepared:
	case entry.Heartbeat:
		if b.records.state.Generation == 0 {
			return nil
		}
	default:
		return newSequenceError("an entry of kind %q", header.Kind)
	}
	b.records.addEntry(header)
	b.open.size += staged.size
	if b.open.size >= b.fullSize || b.open.rows.IsFull() {
		return b.submitBatch()
	}
	return nil
}

// planPrepare submits a PREPARE, unless an earlier session has run it.
func (b *batcher) planPrepare(staged *stagedEntry) error {
	b.hasPrepares = true
	prepare := &prepareTransaction{header: staged.header}
	header := &prepare.header
	prepare.rows = plan.NewBatch(b.getOpenSequence()+1, false, len(staged.changes))
	if err := staged.planChanges(&b.preparePlanner, prepare.rows); err != nil {
		return err
	}
	keys := b.preparePlanner.TakeKeys(make([]plan.Key, 0, len(staged.changes)))
	if len(keys) <= maxPreparedKeyCount {
		b.preparedKeys[header.LSN] = keys
	}
	if b.executor.getPreparedState(header.LSN) == schedule.PreparedAhead {
		b.executor.setPreparedState(header.LSN, header.GID, schedule.Prepared)
		return nil
	}
	dependencies := b.listPrepareDependencies(prepare.rows, keys)
	if dependencies[len(dependencies)-1].Index.GetSequence() == b.getOpenSequence() {
		if err := b.submitBatch(); err != nil {
			return err
		}
	}
	b.executor.callScheduler(func(scheduler *schedule.Scheduler) {
		scheduler.SubmitPrepare(header.LSN, header.GID, schedule.Changes{Dependencies: dependencies, Payload: prepare})
	})
	return nil
}

// listPrepareDependencies returns at least one dependency. rows is planned as if it followed the open batch
// and a verdict, but only the entries that the open batch already has precede it.
func (b *batcher) listPrepareDependencies(rows *plan.Batch, keys []plan.Key) []schedule.Dependency {
	maxIndex := schedule.GetVerdictIndex(b.getOpenSequence() - 1)
	if b.records.hasChanges {
		maxIndex = schedule.GetCommitIndex(b.getOpenSequence())
	}
	dependencies := rows.ListDependencies()
	for index := range dependencies {
		dependencies[index].Index = min(dependencies[index].Index, maxIndex)
	}
	if keyIndex := b.planner.GetDependency(keys); len(dependencies) == 0 || keyIndex > dependencies[len(dependencies)-1].Index {
		dependencies = append(dependencies, schedule.Dependency{Index: keyIndex})
	}
	return dependencies
}

// hasVerdicts reports that the open batch has its record, and accepts only further verdicts.
func (b *batcher) hasVerdicts() bool { return len(b.open.verdictGIDs) > 0 }

// submitVerdicts must precede every entry other than a verdict of a tracked transaction.
func (b *batcher) submitVerdicts() error {
	if !b.hasVerdicts() {
		return nil
	}
	return b.submitBatch()
}

func (b *batcher) planVerdict(staged *stagedEntry, gid string) error {
	if !b.hasVerdicts() {
		b.open.recordedBatch = b.records.finishRecord()
	}
	b.open.verdictGIDs = append(b.open.verdictGIDs, gid)
	b.records.addVerdict(b.open.recordedBatch, &staged.header)
	prepareLSN := staged.header.PrepareLSN
	b.planner.AddVerdict(b.preparedKeys[prepareLSN], schedule.GetVerdictIndex(b.open.sequence))
	delete(b.preparedKeys, prepareLSN)
	if staged.isReplayed {
		b.open.replayedVerdict = new(staged.header)
	}
	if len(b.open.verdictGIDs) < maxVerdictCount {
		return nil
	}
	return b.submitBatch()
}

// submitDueBatch is the streamReader's idleHandler.
func (b *batcher) submitDueBatch() (delay time.Duration, err error) {
	if b.hasVerdicts() {
		return 0, b.submitBatch()
	}
	if !b.records.hasChanges {
		return 0, nil
	}
	if b.open.size == 0 && len(b.records.prepared) == 0 {
		delay = heartbeatSubmitInterval - time.Since(b.lastSubmitTime)
	} else {
		b.executor.callScheduler(func(scheduler *schedule.Scheduler) {
			delay = time.Duration(scheduler.GetSubmitDelay(readClock())) * time.Microsecond
		})
	}
	if delay > 0 {
		return delay, nil
	}
	return 0, b.submitBatch()
}

func (b *batcher) submitBatch() error {
	closed := b.open
	if !b.hasVerdicts() {
		closed.recordedBatch = b.records.finishRecord()
	}
	b.isSerial = closed.rows.IsSerial()
	b.openBatch(closed.rows.GetOperationCount() * 9 / 8)
	batch := schedule.Batch{Changes: schedule.Changes{Dependencies: closed.rows.ListDependencies(), Payload: closed}, Size: closed.size}
	for _, verdict := range closed.record.Verdicts {
		batch.Verdicts = append(batch.Verdicts, schedule.Verdict{PrepareLSN: verdict.PrepareLSN, IsCommit: verdict.IsCommit})
	}
	b.lastSubmitTime = time.Now()
	b.executor.connector.activity.awaitCount.Add(1)
	isFull := false
	b.executor.callScheduler(func(scheduler *schedule.Scheduler) {
		scheduler.SubmitBatch(batch, readClock())
		isFull = scheduler.IsFull()
	})
	if isFull {
		return b.executor.waitUntil((*schedule.Scheduler).HasCapacity)
	}
	return nil
}

// drainBatches returns when all planned entries are applied.
func (b *batcher) drainBatches() error {
	if err := context.Cause(b.executor.group.ctx); err != nil {
		return err
	}
	if b.records.hasChanges || b.hasVerdicts() {
		if err := b.submitBatch(); err != nil {
			return err
		}
	}
	return b.executor.waitUntil((*schedule.Scheduler).IsDrained)
}

// commitRecord lets commit store the next record. No batch may have been submitted since drainBatches.
func (b *batcher) commitRecord(commit func(sequence int64, record *store.Record) error) error {
	batch := b.records.finishRecord()
	if err := commit(batch.sequence, batch.record); err != nil {
		return err
	}
	b.executor.addCommittedBatch(batch)
	b.openBatch(0)
	return nil
}
