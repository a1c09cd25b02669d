package apply

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"

	"pgfanout/internal/apply/pipeline"
	"pgfanout/internal/apply/plan"
	"pgfanout/internal/apply/target"
)

// transaction is what a lane runs: a job or a prepare.
type transaction interface {
	// queue queues the transaction's statements.
	queue(*session, *lane) error
	// describeFailure returns the error with which the session ends if the transaction fails with err.
	describeFailure(err error) error
	// finish is called when the transaction has succeeded.
	finish(*session)
}

// lane is a connection that runs transactions in the order in which it gets them. It sends a run of transactions
// in one write with one Sync, and sends the next run without waiting for the result.
type lane struct {
	writer   *target.Writer
	runs     chan []transaction
	runCount atomic.Int32 // of the runs that have not finished

	// passed is the point that the lane's last job reaches.
	passed plan.Point
	// isPassedCertain reports that this job is in the same run, so that the server skips all that
	// follows if it fails.
	isPassedCertain bool
}

// sentRun is a run that awaits its result.
type sentRun struct {
	transactions []transaction
	// ends holds, for each transaction, the number of statements up to its end.
	ends []int
}

// maxRunCount is the number of runs that a lane can hold before its sender blocks.
const maxRunCount = 2 * maxJobCount

func (s *session) startLane() *lane {
	l := &lane{runs: make(chan []transaction, maxRunCount)}
	s.startTask(func() (err error) {
		if l.writer, err = s.connector.openWriter(); err != nil {
			return err
		}
		sent := make(chan sentRun, maxRunCount)
		s.startTask(func() error { return consume(s.ctx, sent, func(run sentRun) error { return l.receiveResult(s, run) }) })
		return consume(s.ctx, l.runs, func(transactions []transaction) error { return l.sendRun(s, transactions, sent) })
	})
	return l
}

// consume calls handle for each value until it fails or ctx ends.
func consume[T any](ctx context.Context, values <-chan T, handle func(T) error) error {
	for {
		select {
		case value := <-values:
			if err := handle(value); err != nil {
				return err
			}
		case <-ctx.Done():
			return nil
		}
	}
}

// send passes a value to a channel, unless ctx ends first.
func send[T any](ctx context.Context, values chan<- T, value T) {
	select {
	case values <- value:
	case <-ctx.Done():
	}
}

// getCertainPoint returns the latest point that has passed if the next queued statement runs.
func (l *lane) getCertainPoint(s *session) plan.Point {
	if l.isPassedCertain {
		return max(s.getPassed(), l.passed)
	}
	return s.getPassed()
}

func (l *lane) add(ctx context.Context, transactions []transaction) {
	l.runCount.Add(1)
	send(ctx, l.runs, transactions)
}

func (l *lane) sendRun(s *session, transactions []transaction, sent chan<- sentRun) error {
	run := sentRun{transactions: transactions, ends: make([]int, len(transactions))}
	l.isPassedCertain = false
	for index, next := range transactions {
		if err := next.queue(s, l); err != nil {
			return next.describeFailure(err)
		}
		run.ends[index] = l.writer.Conn.GetStatementCount()
	}
	send(s.ctx, sent, run)
	l.writer.Conn.SendSync()
	return nil
}

func (l *lane) receiveResult(s *session, run sentRun) error {
	if err := l.writer.Conn.Await(); err != nil {
		statementError, isServerError := errors.AsType[*pipeline.StatementError](err)
		if !isServerError {
			return err
		}
		index, _ := slices.BinarySearch(run.ends, statementError.Index+1)
		return run.transactions[min(index, len(run.transactions)-1)].describeFailure(err)
	}
	l.runCount.Add(-1)
	s.activity.responseCount.Add(1)
	for _, finished := range run.transactions {
		finished.finish(s)
	}
	return nil
}
