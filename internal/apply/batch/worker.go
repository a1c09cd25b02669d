package batch

import (
	"context"
	"errors"
	"slices"

	"pgfanout/internal/apply/connection"
	"pgfanout/internal/apply/pipeline"
	"pgfanout/internal/apply/schedule"
	"pgfanout/internal/apply/store"
	"pgfanout/internal/apply/target"
)

// maxBatchCount bounds the incomplete batches of any size.
const maxBatchCount = schedule.MaxBatchCount * schedule.SmallBatchFactor

// worker is a connection that executes runs. It sends each with one Sync, without waiting for the
// result of the previous one unless it is pooled.
type worker struct {
	// runs never blocks its sender. It gets at most one run for each batch, besides two that run ahead, and an
	// unsent run stops the commits within maxBatchCount batches.
	runs chan schedule.Run
	// idleWriter yields the connection while the worker is sending nothing.
	idleWriter chan *target.Writer
}

// sentRun is a run that awaits its result.
type sentRun struct {
	schedule.Run
	// statementCounts holds, for each transaction, the number of statements up to its end.
	statementCounts []int
}

func startWorker(group *connection.TaskGroup, id store.ID, openWriter func() (*target.Writer, error), completeRun func(schedule.WorkerID)) *worker {
	w := &worker{runs: make(chan schedule.Run, 3*maxBatchCount), idleWriter: make(chan *target.Writer)}
	group.StartTask(func() error {
		writer, err := openWriter()
		if err != nil {
			return err
		}
		sent := make(chan sentRun, maxBatchCount)
		defer close(sent)
		completions := make(chan struct{}, 1)
		group.StartTask(func() error {
			return receiveResults(writer.Conn, sent, func(id schedule.WorkerID) {
				if writer.Conn.IsPooled {
					completions <- struct{}{}
				}
				completeRun(id)
			})
		})
		return w.sendRuns(group.Ctx, newStepEncoder(writer, id), sent, completions)
	})
	return w
}

func (w *worker) sendRuns(ctx context.Context, encoder *stepEncoder, sent chan<- sentRun, completions <-chan struct{}) error {
	for {
		select {
		case run := <-w.runs:
			statementCounts, err := encoder.queueRun(run)
			if err != nil {
				return err
			}
			connection.SendValue(ctx, sent, sentRun{Run: run, statementCounts: statementCounts})
			encoder.writer.Conn.SendSync()
			if encoder.writer.Conn.IsPooled {
				select {
				case <-completions:
				case <-ctx.Done():
					return nil
				}
			}
		case w.idleWriter <- encoder.writer:
		case <-ctx.Done():
			return nil
		}
	}
}

func receiveResults(conn *pipeline.Conn, sent <-chan sentRun, completeRun func(schedule.WorkerID)) error {
	for run := range sent {
		err := conn.Await()
		if statementError, isServerError := errors.AsType[*pipeline.StatementError](err); isServerError {
			index, _ := slices.BinarySearch(run.statementCounts, statementError.Index+1)
			return run.Transactions[min(index, len(run.Transactions)-1)].Payload.(transaction).describeFailure(err)
		}
		if err != nil {
			return err
		}
		completeRun(run.Worker)
	}
	return nil
}
