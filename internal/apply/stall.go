package apply

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"

	"pgfanout/internal/base/sqlconn"
	"pgfanout/internal/base/task"
	"pgfanout/internal/config"
	"pgfanout/internal/format/failure"
	"pgfanout/internal/format/schema"
)

const (
	// stallReportDelay is how long the confirmed position stands still before the applier looks for the cause.
	stallReportDelay   = 4 * time.Second
	stallCheckInterval = 500 * time.Millisecond
)

// stallSQL returns the wait of one of the backends $1 for a standby or for other processes' locks.
// pg_blocking_pids returns 0 for a prepared transaction.
const stallSQL = `
	SELECT wait_event = 'SyncRep', pg_catalog.current_setting('synchronous_standby_names'), coalesce(blockers, ''),
		coalesce((SELECT pg_catalog.json_build_object('namespace', nspname, 'name', relname)
			FROM pg_catalog.pg_locks l JOIN pg_catalog.pg_class c ON c.oid = relation JOIN pg_catalog.pg_namespace n ON n.oid = relnamespace
			WHERE l.pid = a.pid AND (NOT granted OR locktype = 'tuple') LIMIT 1), '{}')
	FROM pg_catalog.pg_stat_activity a, LATERAL (
		SELECT string_agg(DISTINCT coalesce('process ' || nullif(blocker, 0), 'a prepared transaction'), ', ')
		FROM unnest(pg_catalog.pg_blocking_pids(pid)) blocker WHERE wait_event_type = 'Lock' AND blocker <> ALL ($1::int8[])) locks (blockers)
	WHERE pid = ANY ($1::int8[]) AND state_change < now() - interval '3 seconds' AND (wait_event = 'SyncRep' OR blockers IS NOT NULL)
	ORDER BY 1 DESC LIMIT 1`

// stallWatcher reports why a session that has not failed makes no progress. It opens a connection only
// during a stall, because all others of the session can be part of it.
type stallWatcher struct {
	subscription *config.Subscription
	progress     *progress
	activity     *activity

	conn *pgx.Conn
}

// watchProgress runs until ctx ends.
func (w *stallWatcher) watchProgress(ctx context.Context) {
	defer w.closeConnection()
	lastMark := w.progress.getConfirmed()
	advancedAt := time.Now()
	for task.Sleep(ctx, stallCheckInterval) == nil {
		if mark := w.progress.getConfirmed(); mark != lastMark {
			lastMark = mark
			advancedAt = time.Now()
			w.progress.setStall(nil)
			w.closeConnection()
		}
		if time.Since(advancedAt) < stallReportDelay || w.progress.isIdle(stallReportDelay) {
			continue
		}
		// The session's own connections report an unreachable subscriber.
		if cause, err := w.readCause(ctx); err != nil {
			w.closeConnection()
		} else {
			w.progress.setStall(cause)
		}
	}
}

// readCause returns nil if no backend of the session waits for anything else.
func (w *stallWatcher) readCause(ctx context.Context) (*failure.Error, error) {
	ctx, cancel := context.WithTimeout(ctx, stallReportDelay)
	defer cancel()
	if w.conn == nil {
		conn, err := connectSubscriber(ctx, w.subscription)
		if err != nil {
			return nil, err
		}
		w.conn = conn
	}
	var awaitsStandby bool
	var standbyNames, blockers string
	var table schema.TableName
	err := w.conn.QueryRow(ctx, stallSQL, w.activity.listBackendPIDs()).Scan(&awaitsStandby, &standbyNames, &blockers, &table)
	switch {
	case errors.Is(err, pgx.ErrNoRows):
		return nil, nil
	case err != nil:
		return nil, err
	case awaitsStandby:
		return failure.New(failure.CodeSynchronousStandby,
			"commits on the subscriber wait for a synchronous standby (synchronous_standby_names = %q)", standbyNames), nil
	default:
		return failure.New(failure.CodeLockWait, "the applier waits for a lock of %s on the subscriber", blockers).WithTable(table), nil
	}
}

func (w *stallWatcher) closeConnection() {
	if w.conn != nil {
		sqlconn.Close(w.conn)
		w.conn = nil
	}
}

// describeLockHolders lists other transactions that hold locks on the replicated tables.
func (t *tableCache) describeLockHolders() string {
	var holders string
	err := t.runWithTimeout(func(ctx context.Context) error {
		return t.store.Conn.QueryRow(ctx, `SELECT string_agg(holder, ', ') FROM (
			SELECT DISTINCT coalesce('process ' || pid, 'a prepared transaction') AS holder FROM pg_catalog.pg_locks
			WHERE relation = ANY ($1::oid[]) AND (pid <> ALL ($2::int8[])) IS NOT FALSE
			AND database = (SELECT oid FROM pg_catalog.pg_database WHERE datname = pg_catalog.current_database()) LIMIT 10) holders`,
			slices.Collect(maps.Keys(t.tables)), t.activity.listWriterPIDs()).Scan(&holders)
	})
	if err != nil {
		return ""
	}
	return fmt.Sprintf("; locks on the replicated tables are held or awaited by %s (see pg_locks and pg_prepared_xacts on the subscriber)", holders)
}
