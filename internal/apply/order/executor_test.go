package order

import (
	"cmp"
	"errors"

	"pgfanout/internal/apply/schedule"
	"pgfanout/internal/base/pg"
)

// runResult is the subscriber's response to a run. failed is nil after success.
type runResult struct {
	failed *modelTransaction
	err    error
}

// modelConnection is a backend with its unread input and its undelivered results.
type modelConnection struct {
	runs                 [][]schedule.Transaction
	results              []runResult
	open                 *modelTransaction // of the last Begin
	hasFailed            bool
	isConnecting, isOpen bool
	// stepShare is the probability that the backend or its responses proceed when they are chosen.
	stepShare float64
}

// modelExecutor runs a session's scheduler, and interleaves its backends and their responses at random.
type modelExecutor struct {
	*simulation
	scheduler         *schedule.Scheduler
	connections       []modelConnection
	lockedGroups      map[pg.LSN]bool
	submittedSequence int64
	refusedShare      float64 // probability that a connection is refused
	applied           *State  // as the applier reports it
}

func newModelExecutor(s *simulation, state *State) *modelExecutor {
	e := &modelExecutor{
		simulation: s, scheduler: schedule.New(s.limits, state.Sequence), connections: make([]modelConnection, s.limits.MaxWorkerCount),
		submittedSequence: state.Sequence, applied: state, lockedGroups: map[pg.LSN]bool{}, refusedShare: []float64{0, 0, 0, 0, 0.5, 1}[s.random.IntN(6)],
	}
	for index := range e.connections {
		e.connections[index].stepShare = 1 / float64(int(1)<<s.random.IntN(5))
	}
	return e
}

func (e *modelExecutor) SubmitPrepare(lsn pg.LSN, dependency schedule.CommitIndex, changes schedule.Changes) {
	e.scheduler.SubmitPrepare(lsn, dependency, changes)
	e.endSession(e.performActions())
}

func (e *modelExecutor) submitTransaction(t *modelTransaction) error {
	batch := schedule.Batch{Changes: describeChanges(t), Size: 10_000 * len(t.writes)}
	for _, verdict := range t.batch.Record.Verdicts {
		batch.Verdicts = append(batch.Verdicts, schedule.Verdict{PrepareLSN: verdict.PrepareLSN, IsCommit: verdict.IsCommit})
	}
	e.submittedSequence++
	e.scheduler.SetFastFlush((e.submittedSequence/16+int64(e.limits.MaxWorkerCount))%2 == 0)
	e.scheduler.SubmitBatch(batch, e.now)
	e.endSession(e.performActions())
	return e.waitUntil(func() bool {
		return !e.scheduler.IsFull() && e.submittedSequence-e.applied.Sequence < int64(e.compactionInterval-1)
	})
}

func (e *modelExecutor) AddCommittedBatch(batch *Batch) {
	if !e.scheduler.IsDrained() {
		e.endSession(newViolation("P2", "record %d is stored beside a run", batch.Sequence))
	}
	e.submittedSequence++
	e.scheduler.SkipSequence()
	e.endSession(e.publishBatch(batch))
}

func (e *modelExecutor) WaitUntilDrained() error { return e.waitUntil(e.scheduler.IsDrained) }

func (e *modelExecutor) waitUntil(condition func() bool) error {
	for e.sessionErr == nil && !condition() {
		if err := e.runRandomEvent(); errors.Is(err, errBlocked) {
			e.endSession(e.cancelLockWait())
		} else {
			e.endSession(err)
		}
	}
	return e.sessionErr
}

// runRandomEvent lets a backend or its response proceed. It returns errBlocked if none can.
func (e *modelExecutor) runRandomEvent() error {
	e.now += schedule.Microseconds(e.random.IntN(2000))
	if e.takeFault(500) {
		return errInjected
	}
	actorCount := 2 * len(e.connections)
	firstActor := e.random.IntN(actorCount)
	// The first pass skips the slow actors at random.
	for offset := range 2 * actorCount {
		actor := (firstActor + offset) % actorCount
		connection := &e.connections[actor/2]
		err := errBlocked
		switch {
		case connection.isConnecting && (offset >= actorCount || e.random.Float64() < connection.stepShare):
			err = e.finishConnecting(schedule.WorkerID(actor / 2))
		case len(connection.runs)+len(connection.results) == 0, offset < actorCount && e.random.Float64() > connection.stepShare:
		case actor%2 == 0 && len(connection.runs) > 0:
			err = e.executeStep(connection)
		case actor%2 == 1 && len(connection.results) > 0:
			err = e.deliverResult(schedule.WorkerID(actor / 2))
		}
		if !errors.Is(err, errBlocked) {
			return err
		}
	}
	return errBlocked
}

// finishConnecting opens or refuses a connection. Half of the refused ones are tried again.
func (e *modelExecutor) finishConnecting(worker schedule.WorkerID) error {
	connection := &e.connections[worker]
	connection.isOpen = e.random.Float64() >= e.refusedShare
	connection.isConnecting = !connection.isOpen && e.random.IntN(2) == 0
	if connection.isOpen {
		e.scheduler.SetWorkerState(worker, schedule.WorkerOpen)
	} else {
		e.scheduler.SetWorkerState(worker, schedule.WorkerRefused)
	}
	return e.performActions()
}

// cancelLockWait ends a wait for a lock that the planner cannot know, as the applier's lock watcher does.
func (e *modelExecutor) cancelLockWait() error {
	for _, connection := range e.connections {
		if len(connection.runs) > 0 && connection.runs[0][0].Steps[0].Kind == schedule.Write && (e.shape.hasHiddenConflicts() || e.subscriber.canAheadConflict) {
			return describeRejection(connection.runs[0][0].Payload.(*modelTransaction))
		}
	}
	return newViolation("deadlock", "nothing can proceed at position %d", e.subscriber.position)
}

func describeRejection(t *modelTransaction) error {
	switch {
	case t.prepare != nil:
		return &modelReplay{LSNRange{StartLSN: t.prepare.LSN, EndLSN: t.prepare.EndLSN}}
	case t.batch.ReplayedVerdict != nil:
		return &modelStop{lsn: t.batch.ReplayedVerdict.LSN}
	}
	return &modelReplay{LSNRange{StartLSN: t.batch.StartLSN, EndLSN: getEndLSN(t.batch)}}
}

func getEndLSN(batch *Batch) pg.LSN {
	return batch.Record.Position.LSN + pg.LSN(len(batch.Record.Verdicts))
}

func (e *modelExecutor) performActions() error {
	actions := e.scheduler.TakeActions()
	for _, worker := range actions.Connects {
		e.connections[worker].isConnecting = true
	}
	for _, run := range actions.Runs {
		if run.Worker != 0 && !e.connections[run.Worker].isOpen {
			return newViolation("connection", "worker %d gets a run without a connection", run.Worker)
		}
		if e.bug.changeRun != nil {
			e.bug.changeRun(&run)
		}
		e.connections[run.Worker].runs = append(e.connections[run.Worker].runs, run.Transactions)
	}
	for _, payload := range actions.Completed {
		if err := e.publishBatch(payload.(*modelTransaction).batch); err != nil {
			return err
		}
	}
	return nil
}

// publishBatch deletes the obsolete records, and sometimes flushes and lets the relay delete its log.
func (e *modelExecutor) publishBatch(batch *Batch) error {
	if getEndLSN(batch) > e.subscriber.position {
		return newViolation("P1", "batch %d is reported complete at position %d", batch.Sequence, e.subscriber.position)
	}
	e.applied.Sequence = batch.Sequence
	e.applied.Apply(&batch.Record)
	e.applied.ApplyVerdicts(batch.Record.Verdicts...)
	if e.random.IntN(8) == 0 {
		e.subscriber.flushedCount = len(e.subscriber.wal)
		e.log.floorLSN = max(e.log.floorLSN, e.applied.GetRestartLSN(e.subscriber.adoptions))
	}
	if batch.Obsolete.EndSequence == 0 {
		return nil
	}
	return e.subscriber.appendRecord(func(s *subscriberState) error { return s.deleteObsolete(batch.Obsolete) })
}

func (e *modelExecutor) executeStep(connection *modelConnection) error {
	current := &connection.runs[0][0]
	t := current.Payload.(*modelTransaction)
	if current.Steps[0].Kind == schedule.Begin {
		connection.open = t
	}
	err := errInjected
	if !e.takeFault(500) {
		err = cmp.Or(e.executeGroupStep(current.Steps[0]), e.subscriber.executeStep(t, current.Steps[0]))
	}
	if connection.hasFailed && current.Steps[0].Kind == schedule.Write && t.prepare == nil {
		// The batch may write too early. That must remain invisible even if the subscriber accepts the rows.
		t.unwritten = nil
		err = nil
	}
	switch {
	case errors.Is(err, errInjected), errors.Is(err, errConflict):
		if connection.open == t {
			e.subscriber.abortTransaction(t)
		}
		connection.hasFailed = true
		connection.finishRun(runResult{failed: t, err: err})
	case err != nil:
		return err
	case len(current.Steps[0].Verdicts) > 1:
		current.Steps[0].Verdicts = current.Steps[0].Verdicts[1:]
	case len(current.Steps) > 1:
		current.Steps = current.Steps[1:]
	case len(connection.runs[0]) > 1:
		connection.runs[0] = connection.runs[0][1:]
	default:
		connection.finishRun(runResult{})
	}
	return nil
}

func (e *modelExecutor) executeGroupStep(step schedule.Step) error {
	switch {
	case step.Kind == schedule.LockGroup, step.Kind == schedule.UnlockGroup:
		e.lockedGroups[step.PrepareLSN] = step.Kind == schedule.LockGroup
	case step.Kind == schedule.AwaitGroup && e.lockedGroups[step.PrepareLSN]:
		return errBlocked
	}
	return nil
}

func (c *modelConnection) finishRun(result runResult) {
	c.runs = c.runs[1:]
	c.results = append(c.results, result)
}

func (e *modelExecutor) deliverResult(worker schedule.WorkerID) error {
	connection := &e.connections[worker]
	result := connection.results[0]
	connection.results = connection.results[1:]
	switch {
	case errors.Is(result.err, errConflict):
		return describeRejection(result.failed)
	case result.err != nil:
		return result.err
	}
	e.scheduler.CompleteRun(worker, e.now)
	return e.performActions()
}
