package monitor

import (
	"cmp"
	"context"

	"github.com/jackc/pgx/v5"

	"pgfanout/internal/apply/alter"
	"pgfanout/internal/apply/connection"
	"pgfanout/internal/apply/store"
	"pgfanout/internal/base/pg"
	"pgfanout/internal/base/sqlconn"
	"pgfanout/internal/base/task"
)

// ObjectRestorer creates the objects that repair SQL has dropped for a schema change that was then rolled back or skipped.
type ObjectRestorer struct {
	Connector     *connection.Connector
	GetAppliedLSN func() pg.LSN
}

// needsRestorer reports whether repair SQL has saved objects since startSchemaTasks, or since the restorer has finished.
func (m *Monitor) needsRestorer(ctx context.Context) (bool, error) {
	if m.Activity.HasRestorer.Load() {
		return false, nil
	}
	return (&store.Store{ID: m.Store.ID, Conn: m.conn}).HasDroppedObjects(ctx)
}

// RestoreObjects holds a connection until no object is left.
func (r *ObjectRestorer) RestoreObjects() error {
	ctx := r.Connector.Ctx
	conn, err := r.Connector.JoinSession("SET lock_timeout = 0")
	if err != nil {
		return err
	}
	records := &store.Store{ID: r.Connector.Store.ID, Conn: conn}
	for hasObjects := true; hasObjects && err == nil; {
		err = cmp.Or(task.Sleep(ctx, pendingStatementInterval), pgx.BeginFunc(ctx, conn, func(pgx.Tx) error { return r.restoreAbandoned(ctx, records) }))
		if err == nil || sqlconn.HasErrorCode(err, sqlconn.CodeLockNotAvailable) {
			hasObjects, err = records.HasDroppedObjects(ctx)
		}
	}
	sqlconn.Close(conn)
	if err == nil {
		r.Connector.Activity.HasRestorer.Store(false)
		<-ctx.Done()
	}
	return cmp.Or(err, ctx.Err())
}

func (r *ObjectRestorer) restoreAbandoned(ctx context.Context, records *store.Store) error {
	objects, err := records.LockAbandonedObjects(ctx, r.GetAppliedLSN())
	if err == nil && len(objects) > 0 {
		_, err = records.Conn.Exec(ctx, sqlconn.LimitLockWaitsSQL)
	}
	if err != nil {
		return err
	}
	return alter.RestoreDroppedObjects(ctx, records, objects)
}
