package batch

import (
	"slices"
	"time"

	"pgfanout/internal/apply/plan"
	"pgfanout/internal/apply/schedule"
	"pgfanout/internal/apply/store"
	"pgfanout/internal/apply/target"
)

// pollTime is how long a polling wait polls before it sleeps. It covers the flush of a network disk; beside a
// slower one, a wake-up is negligible.
const pollTime = 3 * time.Millisecond

// maxUnsentSize is the size from which a part of a run is sent, so that the subscriber can start on it.
const maxUnsentSize = 256 << 10

// stepEncoder translates the scheduler's steps into statements on one connection.
type stepEncoder struct {
	writer *target.Writer
	id     store.ID
	waits  store.Waits
}

func newStepEncoder(writer *target.Writer, id store.ID) *stepEncoder {
	return &stepEncoder{
		writer: writer, id: id, waits: store.Waits{ID: id, Conn: writer.Conn, PermitsSequentialScans: writer.PermitsSequentialScans},
	}
}

// queueRun returns, for each transaction, the number of statements up to its end.
func (e *stepEncoder) queueRun(run schedule.Run) (statementCounts []int, err error) {
	for _, scheduled := range run.Transactions {
		current := scheduled.Payload.(transaction)
		if err := e.queueTransaction(current, scheduled.Steps); err != nil {
			return nil, current.describeFailure(err)
		}
		statementCounts = append(statementCounts, e.writer.Conn.GetStatementCount())
	}
	return statementCounts, nil
}

func (e *stepEncoder) queueTransaction(current transaction, steps []schedule.Step) error {
	var boundaries []schedule.CommitIndex
	for _, step := range steps {
		if step.Kind == schedule.Write {
			boundaries = append(boundaries, step.Index)
		}
	}
	var statements []plan.Statement
	hasBegin := hasStep(steps, schedule.Begin)
	if hasBegin {
		statements = current.takeRows().GetStatements(boundaries)
	}
	writeCount := len(boundaries)
	conn := e.writer.Conn
	conn.Begin()
	_, e.waits.IsInPrepare = current.(*PrepareTransaction)
	if hasStep(steps, schedule.EndPrepared) {
		current.(*batchTransaction).parseVerdict(conn, 0) // before the waits
	}
	for _, step := range steps {
		if e.addWait(step) {
			continue
		}
		e.waits.QueueCalls()
		if step.Kind == schedule.EndPrepared && !hasBegin {
			conn.Queue("COMMIT") // a verdict cannot share a transaction with its wait
		}
		if step.Kind != schedule.Write {
			e.queueStep(current, step)
			continue
		}
		// The last Write also takes the statements of a PREPARE that depend on everything before it.
		boundaries = boundaries[1:]
		for len(statements) > 0 && (statements[0].After <= step.Index || len(boundaries) == 0) {
			if err := statements[0].Queue(e.writer); err != nil {
				return err
			}
			statements = statements[1:]
			if len(e.writer.Conn.Buffer) >= maxUnsentSize {
				e.writer.Conn.Send()
			}
		}
		if len(boundaries) == 0 {
			e.writer.FinishTransaction()
		} else if len(boundaries) == writeCount-1 {
			e.writer.QueueEarlyGuards() // only the first Write runs in parallel with all earlier transactions
		}
	}
	e.writer.QueueTIDReport()
	return nil
}

func hasStep(steps []schedule.Step, kind schedule.StepKind) bool {
	return slices.ContainsFunc(steps, func(step schedule.Step) bool { return step.Kind == kind })
}

// addWait reports false if step is no wait or check.
func (e *stepEncoder) addWait(step schedule.Step) bool {
	var stepPollTime time.Duration
	if step.IsPolling {
		stepPollTime = pollTime
	}
	switch step.Kind {
	case schedule.AwaitCommit:
		e.waits.AddCommit(step.Index.GetSequence(), stepPollTime)
	case schedule.AwaitVerdict:
		// The others are checked during the flush of the last, and in reverse, so that only one has a waiter to wake.
		last := len(step.Verdicts) - 1
		for _, verdict := range slices.Backward(step.Verdicts[:last]) {
			e.waits.AddVerdict(verdict.PrepareLSN, verdict.IsCommit, stepPollTime)
		}
		e.waits.AddVerdict(step.Verdicts[last].PrepareLSN, step.Verdicts[last].IsCommit, stepPollTime)
	case schedule.AwaitPrepare:
		e.waits.AddPrepare(step.PrepareLSN, stepPollTime)
	case schedule.RequirePrepared:
		for _, verdict := range step.Verdicts {
			e.waits.RequirePrepared(verdict.PrepareLSN)
		}
	case schedule.LockGroup:
		e.waits.LockGroup(step.PrepareLSN)
	case schedule.AwaitGroup:
		e.waits.AddGroup(step.PrepareLSN)
	case schedule.UnlockGroup:
		e.waits.UnlockGroup(step.PrepareLSN)
	default:
		return false
	}
	return true
}

func (e *stepEncoder) queueStep(current transaction, step schedule.Step) {
	conn := e.writer.Conn
	switch step.Kind {
	case schedule.Begin:
		current.queueFirstStatement(conn, e.id)
	case schedule.Commit:
		conn.Queue("COMMIT")
	case schedule.PrepareTransaction, schedule.EndPrepared:
		current.queueTwoPhaseCommands(conn, e.id)
	}
}
