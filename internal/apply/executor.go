package apply

import (
	"context"
	"sync"
	"time"

	"pgfanout/internal/apply/order"
	"pgfanout/internal/apply/schedule"
	"pgfanout/internal/apply/target"
)

// executor gives a schedule.Scheduler its events, and passes its runs to the workers. The goroutine that reads
// the stream calls its methods, and the workers call completeRun.
type executor struct {
	group     *taskGroup
	connector *connector
	// publishBatch is called for each complete batch, in commit order, while mutex is held.
	publishBatch func(*order.Batch)

	mutex     sync.Mutex
	scheduler *schedule.Scheduler
	workers   []*worker // by schedule.WorkerID; each starts at its first use
	// waitEnded is closed when waitCondition, if that is not nil, becomes true.
	waitCondition func(*schedule.Scheduler) bool
	waitEnded     chan struct{}
}

func newExecutor(group *taskGroup, connector *connector, limits schedule.Limits, completedSequence int64, publishBatch func(*order.Batch)) *executor {
	scheduler := schedule.New(limits, completedSequence)
	return &executor{group: group, connector: connector, publishBatch: publishBatch, scheduler: scheduler, workers: make([]*worker, limits.MaxWorkerCount)}
}

var clockStart = time.Now()

func readClock() schedule.Microseconds {
	return schedule.Microseconds(time.Since(clockStart).Microseconds())
}

// callScheduler runs call, then performs the actions that it has caused.
func (e *executor) callScheduler(call func(*schedule.Scheduler)) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	call(e.scheduler)
	actions := e.scheduler.TakeActions()
	for _, run := range actions.Runs {
		e.getWorker(run.Worker).runs <- run
	}
	for _, payload := range actions.Completed {
		e.connector.activity.awaitCount.Add(-1)
		e.publishBatch(payload.(*batchTransaction).Batch)
	}
	if e.waitCondition != nil && e.waitCondition(e.scheduler) {
		e.waitCondition = nil
		close(e.waitEnded)
	}
}

func (e *executor) getWorker(id schedule.WorkerID) *worker {
	if e.workers[id] == nil {
		e.workers[id] = startWorker(e.group, e.connector, e.completeRun)
	}
	return e.workers[id]
}

func (e *executor) completeRun(id schedule.WorkerID) {
	e.connector.activity.responseCount.Add(1)
	e.callScheduler(func(scheduler *schedule.Scheduler) { scheduler.CompleteRun(id, readClock()) })
}

// waitUntil returns when condition is true, or with the cause of the session's end.
func (e *executor) waitUntil(condition func(*schedule.Scheduler) bool) error {
	waitEnded := make(chan struct{})
	e.callScheduler(func(*schedule.Scheduler) {
		e.waitCondition = condition
		e.waitEnded = waitEnded
	})
	return e.group.waitUntilClosed(waitEnded)
}

// borrowWriter returns the connection of the first worker, whose caches are the warmest. The scheduler must be
// drained for as long as the caller uses it.
func (e *executor) borrowWriter() (*target.Writer, error) {
	e.mutex.Lock()
	first := e.getWorker(0)
	e.mutex.Unlock()
	select {
	case writer := <-first.idleWriter:
		return writer, nil
	case <-e.group.ctx.Done():
		return nil, context.Cause(e.group.ctx)
	}
}

// addCommittedBatch records a batch that the caller has committed while the scheduler was drained.
func (e *executor) addCommittedBatch(batch *order.Batch) {
	e.callScheduler(func(scheduler *schedule.Scheduler) {
		scheduler.SkipSequence()
		e.publishBatch(batch)
	})
}
