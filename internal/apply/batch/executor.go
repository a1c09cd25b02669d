package batch

import (
	"context"
	"sync"
	"time"

	"pgfanout/internal/apply/connection"
	"pgfanout/internal/apply/order"
	"pgfanout/internal/apply/schedule"
	"pgfanout/internal/apply/target"
	"pgfanout/internal/base/task"
	"pgfanout/internal/format/failure"
)

// minReconnectInterval and maxReconnectInterval bound the time after which a refused worker connects again.
const (
	minReconnectInterval = 2 * time.Second
	maxReconnectInterval = time.Minute
)

// executor gives a schedule.Scheduler its events, and passes its runs to the workers. The goroutine that reads
// the stream calls its methods, and the workers call completeRun.
type executor struct {
	group     *connection.TaskGroup
	connector *connection.Connector
	// publishBatch is called for each complete batch, in commit order, while mutex is held.
	publishBatch func(*order.Batch)

	mutex     sync.Mutex
	scheduler *schedule.Scheduler
	workers   []*worker // by schedule.WorkerID
	// waitEnded is closed when waitCondition, if that is not nil, becomes true.
	waitCondition func(*schedule.Scheduler) bool
	waitEnded     chan struct{}
}

func NewExecutor(group *connection.TaskGroup, connector *connection.Connector, limits schedule.Limits, completedSequence int64, publishBatch func(*order.Batch)) *executor {
	scheduler := schedule.New(limits, completedSequence)
	return &executor{group: group, connector: connector, publishBatch: publishBatch, scheduler: scheduler, workers: make([]*worker, limits.MaxWorkerCount)}
}

// ReserveWorker connects worker 0 before its first use, by when the subscriber may have no free connection.
func (e *executor) ReserveWorker() { e.callScheduler(func(*schedule.Scheduler) { e.startWorker(0) }) }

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
	for _, id := range actions.Connects {
		e.startWorker(id)
	}
	for _, run := range actions.Runs {
		e.startWorker(run.Worker)
		e.workers[run.Worker].runs <- run
	}
	for _, payload := range actions.Completed {
		e.connector.Activity.AwaitCount.Add(-1)
		e.publishBatch(payload.(*batchTransaction).Batch)
	}
	if e.waitCondition != nil && e.waitCondition(e.scheduler) {
		e.waitCondition = nil
		close(e.waitEnded)
	}
}

func (e *executor) startWorker(id schedule.WorkerID) {
	if e.workers[id] != nil {
		return
	}
	e.workers[id] = startWorker(e.group, e.connector.Store.ID, func() (*target.Writer, error) { return e.connectWorker(id) }, e.completeRun)
}

// connectWorker retries while the subscriber refuses the connection, unless no session can run without it.
func (e *executor) connectWorker(id schedule.WorkerID) (*target.Writer, error) {
	for interval := minReconnectInterval; ; interval = min(2*interval, maxReconnectInterval) {
		writer, err := e.connector.OpenWriter()
		if err == nil {
			e.callScheduler(func(scheduler *schedule.Scheduler) { scheduler.SetWorkerState(id, schedule.WorkerOpen) })
		}
		isPoolExhausted := failure.HasCode(err, failure.CodeConnectionPool)
		if id == 0 || !isPoolExhausted && !connection.IsConnectionRefused(err) {
			return writer, err
		}
		e.callScheduler(func(scheduler *schedule.Scheduler) { scheduler.SetWorkerState(id, schedule.WorkerRefused) })
		if isPoolExhausted {
			// A retry would occupy the pool's last connection, which commands need, until its timeout.
			<-e.group.Ctx.Done()
			return nil, context.Cause(e.group.Ctx)
		}
		if err := task.Sleep(e.group.Ctx, interval); err != nil {
			return nil, err
		}
	}
}

func (e *executor) completeRun(id schedule.WorkerID) {
	e.connector.Activity.ResponseCount.Add(1)
	e.callScheduler(func(scheduler *schedule.Scheduler) { scheduler.CompleteRun(id, readClock()) })
}

// waitUntil returns when condition is true, or with the cause of the session's end.
func (e *executor) waitUntil(condition func(*schedule.Scheduler) bool) error {
	waitEnded := make(chan struct{})
	e.callScheduler(func(*schedule.Scheduler) {
		e.waitCondition = condition
		e.waitEnded = waitEnded
	})
	return e.group.WaitUntilClosed(waitEnded)
}

// AcquireIdleWriter returns the connection of the first worker, whose caches are the warmest. The scheduler must be
// drained for as long as the caller uses it.
func (e *executor) AcquireIdleWriter() (*target.Writer, error) {
	e.ReserveWorker()
	select {
	case writer := <-e.workers[0].idleWriter:
		return writer, nil
	case <-e.group.Ctx.Done():
		return nil, context.Cause(e.group.Ctx)
	}
}

// addCommittedBatch records a batch that the caller has committed while the scheduler was drained.
func (e *executor) addCommittedBatch(batch *order.Batch) {
	e.callScheduler(func(scheduler *schedule.Scheduler) {
		scheduler.SkipSequence()
		e.publishBatch(batch)
	})
}
