package publisher

import (
	"context"
	"errors"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"pgfanout/internal/base/sqlconn"
)

// eventTriggers is a row of eventTriggersSQL. The DDL of a Confinement is rolled back, so a trigger matters only if it fails.
type eventTriggers struct {
	// grantSQL lets the session suppress the triggers, and alterSQL changes those that no setting suppresses. Each can be empty.
	grantSQL, alterSQL string
	isSuperuser        bool
}

// canDisableTriggersSQL is true if the session can disable every event trigger, which takes PostgreSQL 17.
const canDisableTriggersSQL = `current_setting('event_triggers', true) IS NOT NULL AND has_parameter_privilege('event_triggers', 'SET')`

const eventTriggersSQL = `SELECT concat_ws('; ',
		CASE WHEN count(*) > 0 AND NOT has_parameter_privilege('session_replication_role', 'SET') THEN format('GRANT SET ON PARAMETER session_replication_role TO %I', current_user) END,
		CASE WHEN bool_or(evtenabled <> 'O') AND current_setting('event_triggers', true) IS NOT NULL THEN format('GRANT SET ON PARAMETER event_triggers TO %I', current_user) END),
	coalesce(string_agg(format('ALTER EVENT TRIGGER %I ENABLE', evtname), '; ' ORDER BY evtname) FILTER (WHERE evtenabled <> 'O' AND current_setting('event_triggers', true) IS NULL), ''),
	current_setting('is_superuser')::bool
	FROM pg_event_trigger WHERE evtenabled <> 'D' AND starts_with(evtevent, 'ddl_command') AND NOT (` + canDisableTriggersSQL + `)`

// disableTriggersSQL needs a superuser. Until its rollback, the same statement waits in any other session.
const disableTriggersSQL = `DO $$ DECLARE name name; timeout constant text := current_setting('lock_timeout'); BEGIN
	SET LOCAL lock_timeout = 0;
	FOR name IN SELECT evtname FROM pg_event_trigger WHERE evtenabled IN ('A', 'R') ORDER BY oid LOOP
		EXECUTE format('ALTER EVENT TRIGGER %I DISABLE', name);
	END LOOP;
	PERFORM set_config('lock_timeout', timeout, true);
END $$;`

// executeDDL runs sql in a transaction that the caller rolls back.
func (t eventTriggers) executeDDL(ctx context.Context, conn *pgx.Conn, sql string) error {
	sql = sqlconn.FormatEventTriggerSuppression(true) + "SELECT set_config('event_triggers', 'off', true) WHERE " + canDisableTriggersSQL + ";" + sql
	remedySQL := joinStatements(t.grantSQL, t.alterSQL)
	if remedySQL == "" {
		return conn.PgConn().Exec(ctx, sql).Close()
	}
	err := conn.PgConn().Exec(ctx, "SAVEPOINT event_triggers;"+sql).Close()
	switch serverErr, isServerError := errors.AsType[*pgconn.PgError](err); {
	case !isServerError || serverErr.Where == "": // no function has failed
		return err
	case t.isSuperuser:
		return conn.PgConn().Exec(ctx, "ROLLBACK TO event_triggers;"+disableTriggersSQL+sql).Close()
	default:
		return &MissingGrantsError{Cause: "an event trigger rejects the temporary view that confines a query, with the error: " + serverErr.Message, RemedySQL: remedySQL}
	}
}

// executeOwnDDL runs DDL on the schema pgfanout without the ordinary event triggers, if the role can suppress them.
func executeOwnDDL(ctx context.Context, conn *pgx.Conn, sql string) error {
	return conn.PgConn().Exec(ctx, sqlconn.FormatEventTriggerSuppression(true)+sql).Close()
}

func joinStatements(statements ...string) string {
	return strings.Join(slices.DeleteFunc(statements, func(statement string) bool { return statement == "" }), "; ")
}
