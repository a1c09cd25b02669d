package direct

import (
	"context"

	"github.com/jackc/pgx/v5"

	"pgfanout/internal/format/schema"
)

// RunQueries calls run after all earlier changes of the entry. Meanwhile the control connection is that
// of the entry's transaction.
func (w *entryWriter) RunQueries(run func() error) error {
	if err := w.sendPart(); err != nil {
		return err
	}
	queued := w.queued
	if err := w.sendAndAwait(func() {}); err != nil {
		return err
	}
	w.isPartSent = false
	w.sent = queued
	w.Activity.AwaitCount.Add(1)
	defer w.Activity.AwaitCount.Add(-1)
	return w.writer.Conn.RunQueries(w.SessionContext, func(conn *pgx.Conn) error {
		original := w.Control
		defer func() { w.Control = original }()
		w.Control = new(*original)
		w.Store = new(*original.Store)
		w.Store.Conn = conn
		return run()
	})
}

// queryRecords calls run with a connection that sees what the entry has recorded about a table.
func (w *entryWriter) queryRecords(id schema.TableID, run func(context.Context, *pgx.Conn) error) error {
	query := func() error {
		return w.RunWithTimeout(func(ctx context.Context) error { return run(ctx, w.Store.Conn) })
	}
	if !w.editor.MayHaveChangedRecords(id) {
		return query()
	}
	return w.RunQueries(query)
}
