package batch

import (
	"context"
	"time"

	"pgfanout/internal/apply/order"
	"pgfanout/internal/apply/plan"
	"pgfanout/internal/apply/schedule"
	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/entry"
)

const (
	// heartbeatSubmitInterval is the least time between a batch and a next one that only advances the position.
	heartbeatSubmitInterval = 100 * time.Millisecond
	// awaitedSubmitInterval replaces it while an application waits for the position.
	awaitedSubmitInterval = 2 * time.Millisecond
	// maxPreparedKeyCount bounds the keys that are kept for one prepared transaction until its verdict.
	// Without its keys, everything after the verdict waits for it.
	maxPreparedKeyCount = 256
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

// batcher plans the rows of entries, merges consecutive commits, and submits them to the scheduler. It
// implements order.Batcher.
type batcher struct {
	*EntryBuffer
	executor *executor
	replays  *ReplayPolicy

	planner, preparePlanner plan.Planner

	open           *batchTransaction // collects the entries after the last submitted batch
	openSequence   int64
	fullSize       int // at which open is submitted
	lastSubmitTime time.Time
	isSerial       bool // plan.Batch.IsSerial of the last batch
	hasPrepares    bool
	// hasSharedTime is sharesTime of the last batch. The next one then also omits time offsets, which would soon end it.
	hasSharedTime bool
}

func NewBatcher(buffer *EntryBuffer, executor *executor, replays *ReplayPolicy, completedSequence int64) *batcher {
	b := &batcher{EntryBuffer: buffer, executor: executor, replays: replays, openSequence: completedSequence}
	b.preparePlanner.Earlier = &b.planner
	b.openBatch(0)
	return b
}

func (b *batcher) openBatch(capacity int) {
	b.openSequence++
	b.open = &batchTransaction{}
	b.open.rows = plan.NewBatch(b.openSequence, b.replays.isRowByRow(time.Now()), capacity)
	var completedIndex schedule.CommitIndex
	b.executor.callScheduler(func(scheduler *schedule.Scheduler) {
		completedIndex = scheduler.GetCompletedIndex()
		b.fullSize = max(scheduler.GetBatchSize(), min(b.getPlanSize()/planSizePerBatchByte, maxRaisedBatchSize))
		scheduler.LimitWorkers(b.getMaxWorkerCount())
		scheduler.SetFastFlush(b.executor.connector.Activity.HasFastFlush.Load())
	})
	b.planner.Forget(completedIndex)
	b.planner.UniqueOrder = b.replays.getUniqueOrder(time.Now())
	b.preparePlanner.UniqueOrder = b.planner.UniqueOrder
}

// getPlanSize estimates the memory of one backend's plans, including those of batches that no worker has yet encoded.
func (b *batcher) getPlanSize() int {
	return max(int(b.executor.connector.Activity.PlanSize.Load()), b.planner.GetTableCount()*minTablePlanSize)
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

func (b *batcher) IsFull() bool { return b.open.size >= b.fullSize || b.open.rows.IsFull() }

func (b *batcher) PlanCommit() error {
	b.exemptEntry()
	return b.planBuffered(&b.planner, b.open.rows)
}

func (b *batcher) planBuffered(planner *plan.Planner, rows *plan.Batch) error {
	b.open.size += b.Buffered.Size
	err := b.Buffered.planChanges(planner, rows)
	b.Buffered.ClearChanges()
	return err
}

// PlanPrepare plans the rows as if they followed the open batch and a verdict, and then lowers their dependencies.
func (b *batcher) PlanPrepare(header *entry.Header, maxIndex schedule.CommitIndex) (schedule.Changes, order.Keys, error) {
	b.hasPrepares = true
	changeCount := len(b.Buffered.Changes)
	prepare := &PrepareTransaction{Header: *header, LastSliceRemovalLSN: b.Tables.LastSliceRemovalLSN}
	prepare.rows = plan.NewBatch(b.openSequence+1, b.replays.isRowByRow(time.Now()), changeCount)
	if err := b.planBuffered(&b.preparePlanner, prepare.rows); err != nil {
		return schedule.Changes{}, "", err
	}
	dependencies := prepare.rows.ListDependencies()
	for index := range dependencies {
		dependencies[index].Index = min(dependencies[index].Index, maxIndex)
	}
	keys := b.preparePlanner.TakeKeys(make([]plan.Key, 0, changeCount))
	if keyIndex := b.planner.GetDependency(keys); len(dependencies) == 0 || keyIndex > dependencies[len(dependencies)-1].Index {
		dependencies = append(dependencies, schedule.Dependency{Index: keyIndex})
	}
	var encodedKeys order.Keys
	if keys = b.preparePlanner.TakeReleases(keys); len(keys) <= maxPreparedKeyCount {
		encodedKeys = order.Keys(plan.EncodeKeys(keys))
	}
	return schedule.Changes{Dependencies: dependencies, Payload: prepare}, encodedKeys, nil
}

func (b *batcher) PlanVerdict(keys order.Keys, index schedule.CommitIndex) {
	b.planner.AddVerdict(plan.DecodeKeys([]byte(keys)), index)
}

func (b *batcher) SubmitPrepare(lsn pg.LSN, dependency schedule.CommitIndex, changes schedule.Changes) {
	b.executor.callScheduler(func(scheduler *schedule.Scheduler) { scheduler.SubmitPrepare(lsn, dependency, changes) })
}

// SubmitDueBatch is the streamReader's idleHandler.
func (b *batcher) SubmitDueBatch(sequencer *order.Sequencer) (delay time.Duration, err error) {
	switch sequencer.GetOpenBatch() {
	case order.HasNothing:
		return 0, nil
	case order.HasPosition:
		delay = heartbeatSubmitInterval - time.Since(b.lastSubmitTime)
		if b.executor.connector.Activity.Waiters.IsActive() {
			delay -= heartbeatSubmitInterval - awaitedSubmitInterval
		}
	case order.HasTransactions:
		b.executor.callScheduler(func(scheduler *schedule.Scheduler) {
			delay = time.Duration(scheduler.GetSubmitDelay(readClock())) * time.Microsecond
		})
	}
	if delay > 0 {
		return delay, nil
	}
	return 0, sequencer.SubmitBatch()
}

func (b *batcher) SubmitBatch(recorded *order.Batch) error {
	if ctx := b.executor.group.Ctx; ctx.Err() != nil {
		return context.Cause(ctx)
	}
	closed := b.open
	closed.Batch = recorded
	b.hasSharedTime = closed.sharesTime
	b.isSerial = closed.rows.IsSerial() || closed.needsTimeOrder // the start times of one connection increase
	b.openBatch(closed.rows.GetOperationCount() * 9 / 8)
	batch := schedule.Batch{Changes: schedule.Changes{Dependencies: closed.rows.ListDependencies(), Payload: closed}, Size: closed.size}
	batch.InsertCount = closed.rows.GetInsertCount()
	for _, verdict := range closed.Record.Verdicts {
		batch.Verdicts = append(batch.Verdicts, schedule.Verdict{PrepareLSN: verdict.PrepareLSN, IsCommit: verdict.IsCommit})
	}
	b.lastSubmitTime = time.Now()
	b.executor.connector.Activity.AwaitCount.Add(1)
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

func (b *batcher) WaitUntilDrained() error {
	if err := context.Cause(b.executor.group.Ctx); err != nil {
		return err
	}
	return b.executor.waitUntil((*schedule.Scheduler).IsDrained)
}

func (b *batcher) AddCommittedBatch(batch *order.Batch) {
	b.executor.addCommittedBatch(batch)
	b.openBatch(0)
}
