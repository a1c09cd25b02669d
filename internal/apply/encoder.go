package apply

import (
	"time"

	"pgfanout/internal/apply/schedule"
	"pgfanout/internal/apply/store"
	"pgfanout/internal/apply/target"
)

// pollTime is how long a polling wait polls before it sleeps. It covers the flush of a fast disk; beside that of a
// slow one, a wake-up is negligible.
const pollTime = time.Millisecond

// maxUnsentSize is the size from which a part of a run is sent, so that the subscriber can start on it.
const maxUnsentSize = 256 << 10

// stepEncoder translates the scheduler's steps into statements on one connection.
type stepEncoder struct {
	writer *target.Writer
	id     store.ID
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

func (e *stepEncoder) queueStep(current transaction, step schedule.Step) {
	conn := e.writer.Conn
	var stepPollTime time.Duration
	if step.IsPolling {
		stepPollTime = pollTime
	}
	switch step.Kind {
	case schedule.Begin:
		conn.Begin()
		current.queueStart(conn, e.id)
	case schedule.AwaitCommit:
		e.id.QueueAwaitCommit(conn, step.Index.GetSequence(), step.WakeSequence, stepPollTime)
	case schedule.AwaitVerdict:
		e.id.QueueAwaitVerdicts(conn, step.Verdicts, stepPollTime)
	case schedule.AwaitPrepare:
		e.id.QueueAwaitPrepare(conn, step.PrepareLSN, stepPollTime)
	case schedule.RequirePrepared:
		e.id.QueueRequirePrepared(conn, step.Verdicts)
	case schedule.Commit:
		conn.Queue("COMMIT")
	case schedule.PrepareTransaction, schedule.EndPrepared:
		current.queueTwoPhaseCommands(conn)
	case schedule.Lock:
		current.getWakeLock(e.id).QueueLock(conn)
	case schedule.Unlock:
		current.getWakeLock(e.id).QueueUnlock(conn)
	}
}
