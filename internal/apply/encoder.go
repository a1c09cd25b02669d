package apply

import (
	"slices"
	"time"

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
	return &stepEncoder{writer: writer, id: id, waits: store.Waits{ID: id, Conn: writer.Conn}}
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
	statements := current.takeRows().GetStatements(boundaries)
	for _, step := range steps {
		if e.addWait(step) {
			continue
		}
		e.waits.QueueCalls()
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
	}
	return nil
}

// addWait reports false if step is no wait or check.
func (e *stepEncoder) addWait(step schedule.Step) bool {
	var stepPollTime time.Duration
	if step.IsPolling {
		stepPollTime = pollTime
	}
	switch step.Kind {
	case schedule.AwaitCommit:
		e.waits.AddCommit(step.Index.GetSequence(), step.WakeSequence, stepPollTime)
	case schedule.AwaitVerdict:
		// The last comes first, so that no other verdict has a waiter to wake.
		for _, verdict := range slices.Backward(step.Verdicts) {
			e.waits.AddVerdict(verdict.PrepareLSN, verdict.IsCommit, stepPollTime)
		}
	case schedule.AwaitPrepare:
		e.waits.AddPrepare(step.PrepareLSN, stepPollTime)
	case schedule.RequirePrepared:
		for _, verdict := range step.Verdicts {
			e.waits.RequirePrepared(verdict.PrepareLSN)
		}
	default:
		return false
	}
	return true
}

func (e *stepEncoder) queueStep(current transaction, step schedule.Step) {
	conn := e.writer.Conn
	switch step.Kind {
	case schedule.Begin:
		var wakeLock store.WakeLock
		if step.TakesWakeLock {
			wakeLock = current.getWakeLock(e.id)
		}
		conn.Begin()
		current.queueStart(conn, e.id, wakeLock)
	case schedule.Commit:
		conn.Queue("COMMIT")
	case schedule.PrepareTransaction, schedule.EndPrepared:
		current.queueTwoPhaseCommands(conn)
	case schedule.Unlock:
		current.getWakeLock(e.id).QueueUnlock(conn)
	}
}
