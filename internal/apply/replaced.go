package apply

import (
	"context"
	"maps"
	"time"

	"github.com/jackc/pgx/v5"

	"pgfanout/internal/apply/store"
	"pgfanout/internal/apply/target"
	"pgfanout/internal/format/entry"
	"pgfanout/internal/format/failure"
	"pgfanout/internal/format/schema"
)

// isReplacedSQL tells whether the rows of the publisher's table $3 went to a table other than $2, which
// the subscription has never written.
const isReplacedSQL = `SELECT NOT EXISTS (SELECT FROM pgfanout.replicated_tables WHERE subscription_id = $1 AND table_oid = $2::oid)
	AND EXISTS (SELECT FROM pgfanout.replicated_columns WHERE subscription_id = $1 AND publisher_oid = $3 AND table_oid <> $2::oid)`

// requireOriginalTable refuses a table that has taken the name of the one with the replicated rows.
func (c *controlConnection) requireOriginalTable(table *target.Table) error {
	var isReplaced bool
	err := c.runWithTimeout(func(ctx context.Context) error {
		return c.store.Conn.QueryRow(ctx, isReplacedSQL, c.store.ID, table.OID, table.Source.OID).Scan(&isReplaced)
	})
	if err != nil || !isReplaced {
		return err
	}
	return failure.New(failure.CodeCopyRequired, "it was created again on the subscriber, so it lacks the rows that were replicated before").
		WithTable(table.Source.Name)
}

const (
	replicatedNamesSQL = `SELECT nspname, relname FROM pg_catalog.pg_class c JOIN pg_catalog.pg_namespace n ON n.oid = relnamespace
		WHERE c.oid = ANY (ARRAY(SELECT table_oid::oid FROM pgfanout.replicated_tables WHERE subscription_id = $1))`
	// replacementCheckRatio limits the periodic check of a subscriber with many tables to 2% of the time.
	replacementCheckRatio = 50
)

// replacementDetector finds a table that took the name of a replicated one during a session. Statements
// name their table, so they write to the new one without passing requireOriginalTable. It outlasts sessions.
type replacementDetector struct {
	// names holds the tables that have been replicated since the applier started.
	names         map[schema.TableName]bool
	nextCheckTime time.Time
}

// checkSession returns errRestart if a table was replaced.
func (d *replacementDetector) checkSession(ctx context.Context, conn *pgx.Conn, id store.ID) error {
	startTime := time.Now()
	if startTime.Before(d.nextCheckTime) {
		return nil
	}
	replaced, err := d.listReplaced(ctx, conn, id)
	d.nextCheckTime = time.Now().Add(replacementCheckRatio * time.Since(startTime))
	if len(replaced) > 0 {
		return errRestart
	}
	return err
}

// requestCopies adds to state the replaced tables that the previous session may have written. The store
// must be fenced.
func (d *replacementDetector) requestCopies(ctx context.Context, subscriberStore *store.Store, state *store.State) error {
	replaced, err := d.listReplaced(ctx, subscriberStore.Conn, subscriberStore.ID)
	if err != nil {
		return err
	}
	for _, name := range replaced {
		var hasRows bool
		if err := subscriberStore.Conn.QueryRow(ctx, "SELECT EXISTS (SELECT FROM "+name.Quote()+")").Scan(&hasRows); err != nil {
			return err
		}
		if hasRows && state.Generation != 0 {
			state.AddPendingCopy(entry.PendingCopy{Table: name})
			if err := subscriberStore.ReplaceState(ctx, state); err != nil {
				return err
			}
		}
		delete(d.names, name)
	}
	return nil
}

// listReplaced updates names, and returns those that now belong to a table that is not replicated.
func (d *replacementDetector) listReplaced(ctx context.Context, conn *pgx.Conn, id store.ID) ([]schema.TableName, error) {
	rows, _ := conn.Query(ctx, replicatedNamesSQL, id) // CollectRows returns the error
	current, err := pgx.CollectRows(rows, pgx.RowToStructByPos[schema.TableName])
	if err != nil {
		return nil, err
	}
	if d.names == nil {
		d.names = map[schema.TableName]bool{}
	}
	absent := maps.Clone(d.names)
	for _, name := range current {
		d.names[name] = true
		delete(absent, name)
	}
	if len(absent) == 0 {
		return nil, nil
	}
	var namespaces, names []string
	for name := range absent {
		namespaces = append(namespaces, name.Namespace)
		names = append(names, name.Name)
	}
	rows, _ = conn.Query(ctx, `SELECT schemaname, tablename FROM pg_catalog.pg_tables
		WHERE (schemaname, tablename) IN (SELECT * FROM unnest($1::name[], $2::name[]))`, namespaces, names)
	return pgx.CollectRows(rows, pgx.RowToStructByPos[schema.TableName])
}
