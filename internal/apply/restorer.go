package apply

import (
	"cmp"
	"context"
	"regexp"
	"strings"

	"github.com/jackc/pgx/v5"

	"pgfanout/internal/apply/ddl"
	"pgfanout/internal/apply/store"
	"pgfanout/internal/base/pg"
	"pgfanout/internal/base/sqlconn"
	"pgfanout/internal/base/task"
	"pgfanout/internal/config"
	"pgfanout/internal/format/failure"
)

// objectRestorer creates the objects that repair SQL has dropped for a schema change that was then rolled back or skipped.
type objectRestorer struct {
	connector     *connector
	getAppliedLSN func() pg.LSN
}

// startSchemaTasks starts the tasks that run DDL beside the stream.
func (s *session) startSchemaTasks(connector *connector) error {
	if s.subscription.GetSchemaChanges() == config.SchemaChangesAll {
		s.group.startTask((&indexBuilder{connector: connector, logger: s.logger}).runStatements)
	}
	return s.control.runWithTimeout(func(ctx context.Context) error {
		hasObjects, err := s.control.store.HasDroppedObjects(ctx)
		if hasObjects {
			connector.activity.hasRestorer.Store(true)
			s.group.startTask((&objectRestorer{connector, s.progress.getAppliedLSN}).restoreObjects)
		}
		return err
	})
}

// needsRestorer reports whether repair SQL has saved objects since startSchemaTasks, or since the restorer has finished.
func (m *monitor) needsRestorer(ctx context.Context) (bool, error) {
	if m.activity.hasRestorer.Load() {
		return false, nil
	}
	return (&store.Store{ID: m.store.ID, Conn: m.conn}).HasDroppedObjects(ctx)
}

// restoreObjects holds a connection until no object is left.
func (r *objectRestorer) restoreObjects() error {
	ctx := r.connector.ctx
	conn, err := r.connector.joinSession("SET lock_timeout = 0")
	if err != nil {
		return err
	}
	records := &store.Store{ID: r.connector.store.ID, Conn: conn}
	for hasObjects := true; hasObjects && err == nil; {
		err = cmp.Or(task.Sleep(ctx, pendingStatementInterval), pgx.BeginFunc(ctx, conn, func(pgx.Tx) error { return r.restoreAbandoned(ctx, records) }))
		if err == nil {
			hasObjects, err = records.HasDroppedObjects(ctx)
		}
	}
	sqlconn.Close(conn)
	if err == nil {
		r.connector.activity.hasRestorer.Store(false)
		<-ctx.Done()
	}
	return cmp.Or(err, ctx.Err())
}

func (r *objectRestorer) restoreAbandoned(ctx context.Context, records *store.Store) error {
	objects, err := records.LockAbandonedObjects(ctx, r.getAppliedLSN())
	if err != nil {
		return err
	}
	return restoreDroppedObjects(ctx, records, objects)
}

// unqualifiedOperatorPattern matches the deparsed constructs that cannot name the schema of their operator.
var unqualifiedOperatorPattern = regexp.MustCompile(`(?s)DISTINCT FROM|NULLIF\(|CASE |JOIN .* USING \(`)

// restoreDroppedObjects creates objects that repair SQL has saved. It attempts all, so that one stop names every failure.
func restoreDroppedObjects(ctx context.Context, records *store.Store, objects []store.DroppedObject) error {
	var refused []store.DroppedObject
	var causes []string
	for _, object := range objects {
		sql := object.CreateSQL
		if unqualifiedOperatorPattern.MatchString(sql) {
			sql = "SELECT pgfanout.execute_with_user_search_path(" + pg.QuoteLiteral(sql) + ", false)"
		}
		refusal, err := tryStatement(ctx, records.Conn, sql)
		if refusal != nil {
			refused, causes = append(refused, object), append(causes, object.Description+" ("+describeCause(refusal)+")")
		} else if err == nil {
			err = records.DeleteDroppedObject(ctx, object.ID)
		}
		if err != nil {
			return err
		}
	}
	if refused == nil {
		return nil
	}
	return failure.New(failure.CodeSubscriberSchema, "after a schema change, the subscriber refused to create these objects again: %s; correct their statements in "+
		"pgfanout.dropped_objects, or continue without them and create them afterwards, until which a policy admits no row", strings.Join(causes, ", ")).
		WithRepairSQL(store.GetManualRestorationSQL(refused))
}

// tryStatement runs sql in a savepoint, so that the transaction continues after a refusal.
func tryStatement(ctx context.Context, conn *pgx.Conn, sql string) (refusal, err error) {
	refusal, err = ddl.Execute(ctx, conn, ddl.Statement{SQL: sql, IgnoredStates: []string{ddl.AnyState}})
	if refusal != nil && !isRefusal(refusal) {
		return nil, refusal
	}
	return refusal, err
}
