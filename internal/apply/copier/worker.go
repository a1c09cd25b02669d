package copier

import (
	"context"
	"errors"

	"pgfanout/internal/apply/target"
	"pgfanout/internal/format/entry"
	"pgfanout/internal/format/failure"
)

// worker is a connection that writes staging tables.
type worker struct {
	*target.Writer
	subscriber Subscriber
	operations []target.Operation
	openCopy   *target.Table // the table of the unfinished COPY, or nil
	isPartSent bool          // and not yet awaited
}

// queueStatement queues a statement that is used once.
func (w *worker) queueStatement(sql string) {
	w.finishCopy()
	w.Conn.ParseUnnamed(sql)
	w.Conn.QueueUnnamed()
}

func (w *worker) finishCopy() {
	if w.openCopy != nil {
		w.Conn.FinishCopy()
		w.openCopy = nil
	}
}

// sendCopyRows continues one COPY for as long as the table is the same. The server then reuses a ring of
// buffers, and extends the table in larger steps.
func (w *worker) sendCopyRows(table *target.Table) error {
	if w.openCopy == nil {
		w.StartCopy(table)
		w.openCopy = table
	}
	if err := w.AppendCopyRows(table, w.operations); err != nil {
		return err
	}
	w.Conn.SendCopyData()
	return nil
}

// sendRows inserts the tuples of row messages. It waits for the rows of the previous call, so that the
// server works while the next ones arrive.
func (w *worker) sendRows(table *target.Table, rows []entry.Message) error {
	if len(rows) == 0 {
		return nil
	}
	w.operations = w.operations[:0]
	defer func() { clear(w.operations) }()
	defer w.ReleaseRows()
	for _, message := range rows {
		row, err := entry.ParseRow(message)
		if err != nil {
			return err
		}
		if message.GetKind() == entry.MessageDelete {
			row.New = row.Old
		}
		w.operations = append(w.operations, target.Operation{Kind: target.Insert, New: row.New})
	}
	defer w.subscriber.StartWait(w.Writer)()
	if w.openCopy != table {
		w.finishCopy()
	}
	if table.CanCopy() && table.GetChangeContext() == (target.CodeContext{}) { // only Write enters a context
		return w.sendCopyRows(table)
	}
	if err := w.Write(table, w.operations, false); err != nil {
		return err
	}
	w.Conn.QueueMark()
	w.Conn.Send()
	if !w.isPartSent {
		w.isPartSent = true
		return nil
	}
	return w.Conn.Await()
}

// runStatements executes statements after all that are queued, and waits for them.
func (w *worker) runStatements(statements ...string) error {
	for _, sql := range statements {
		w.queueStatement(sql)
	}
	defer w.subscriber.StartWait(w.Writer)()
	w.Conn.SendSync()
	if w.isPartSent {
		w.isPartSent = false
		if err := w.Conn.Await(); err != nil {
			return err
		}
	}
	return w.Conn.Await()
}

// isRolledBack reports whether a transaction that failed with err is rolled back, so that its worker can continue.
func isRolledBack(ctx context.Context, err error) bool {
	_, isConversionError := errors.AsType[*failure.Error](err)
	return isRetryable(err) || err != nil && !isConversionError && ctx.Err() != nil
}

// workerPool opens connections as they are needed. It is safe for concurrent use.
type workerPool struct {
	subscriber Subscriber
	permits    chan struct{}
	idle       chan *worker
}

func newWorkerPool(subscriber Subscriber, size int) *workerPool {
	return &workerPool{subscriber: subscriber, permits: make(chan struct{}, size), idle: make(chan *worker, size)}
}

// useWorker waits for a free connection and calls run with it. Callers are served in order.
func (p *workerPool) useWorker(ctx context.Context, run func(*worker) error) error {
	select {
	case p.permits <- struct{}{}:
		defer func() { <-p.permits }()
	case <-ctx.Done():
		return context.Cause(ctx)
	}
	var w *worker
	select {
	case w = <-p.idle:
	default:
		writer, err := p.subscriber.OpenWriter()
		if err != nil {
			return err
		}
		w = &worker{Writer: writer, subscriber: p.subscriber}
	}
	err := run(w)
	// Any other error ends Load, and can have left an incomplete statement in the buffer.
	if err == nil || isRolledBack(ctx, err) {
		p.idle <- w
	}
	return err
}
