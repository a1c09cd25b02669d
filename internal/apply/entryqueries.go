package apply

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
	w.activity.awaitCount.Add(1)
	defer w.activity.awaitCount.Add(-1)
	return w.writer.Conn.RunQueries(w.sessionContext, func(conn *pgx.Conn) error {
		original := w.controlConnection
		defer func() { w.controlConnection = original }()
		w.controlConnection = new(*original)
		w.store = new(*original.store)
		w.store.Conn = conn
		return run()
	})
}

// queryRecords calls run with a connection that sees what the entry has recorded about a table.
func (w *entryWriter) queryRecords(id schema.TableID, run func(context.Context, *pgx.Conn) error) error {
	query := func() error {
		return w.runWithTimeout(func(ctx context.Context) error { return run(ctx, w.store.Conn) })
	}
	if !w.editor.mayHaveChangedRecords(id) {
		return query()
	}
	return w.RunQueries(query)
}
