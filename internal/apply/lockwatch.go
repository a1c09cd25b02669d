package apply

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"pgfanout/internal/base/sqlconn"
	"pgfanout/internal/base/task"
)

const (
	// minLockCheckInterval and maxLockCheckInterval bound the time between two checks, which doubles while the
	// subscriber gives no response.
	minLockCheckInterval = 20 * time.Millisecond
	maxLockCheckInterval = 250 * time.Millisecond
	// finalLockTimeout is the least duration of a lock wait whose cancellation stops the subscription.
	finalLockTimeout  = time.Second
	codeQueryCanceled = "57014"
)

// cancelLockWaitsSQL cancels the lock waits of the writers $1 in row changes, if no writer is running and they
// wait for no running process. pg_blocking_pids returns 0 for a prepared transaction. A backend counts as running
// while it waits for a lock that is held only within a statement, such as that to extend a table.
const cancelLockWaitsSQL = `
	WITH RECURSIVE backends AS MATERIALIZED (SELECT pid, wait_event, state, query,
		CASE WHEN wait_event NOT IN ('extend', 'page', 'spectoken') THEN wait_event_type END AS wait_event_type FROM pg_catalog.pg_stat_get_activity(NULL)),
	writers AS (SELECT * FROM backends WHERE pid = ANY ($1::int8[])),
	waiters AS (SELECT pid FROM writers WHERE wait_event_type = 'Lock'
		AND (wait_event <> 'advisory' OR state = 'active' AND query NOT LIKE '%pgfanout.await%')),
	blockers AS (SELECT pid FROM waiters UNION SELECT pg_catalog.unnest(pg_catalog.pg_blocking_pids(pid)) FROM blockers)
	SELECT pg_catalog.pg_cancel_backend(pid) FROM waiters
	WHERE NOT EXISTS (SELECT FROM writers WHERE (wait_event_type IN ('Lock', 'Client') OR wait_event = 'PgSleep') IS NOT TRUE)
	AND NOT EXISTS (SELECT FROM blockers WHERE pid <> 0 AND pid <> ALL ($1::int8[]) AND pg_catalog.pg_blocking_pids(pid) = '{}')
	AND pg_catalog.pg_blocking_pids(pid) <> '{}'`

// lockWatcher cancels the lock waits that cannot end: those for a later transaction of the stream, or for a
// prepared transaction, whose verdict may come later in the stream. The server's deadlock detection needs a
// second for the first kind, and does not see the second.
//
// A lock_timeout would also end a wait for another process. TRUNCATE would then lose its position in the lock
// queue, and never pass overlapping readers or cancel autovacuum.
type lockWatcher struct {
	connector *connector
	// isFinal is set while a failure stops the subscription, instead of causing a replay.
	isFinal atomic.Bool
	conn    *pgx.Conn // opened at its first use
}

// watchLocks runs until the session ends.
func (w *lockWatcher) watchLocks() error {
	defer func() {
		if w.conn != nil {
			sqlconn.Close(w.conn)
		}
	}()
	activity := w.connector.activity
	interval := minLockCheckInterval
	var lastResponseCount int64
	var waitDuration time.Duration
	for task.Sleep(w.connector.ctx, interval) == nil {
		responseCount := activity.responseCount.Load()
		if responseCount != lastResponseCount {
			lastResponseCount = responseCount
			waitDuration = 0
			interval = minLockCheckInterval
			continue
		}
		waitDuration += interval
		interval = min(2*interval, maxLockCheckInterval)
		if activity.awaitCount.Load() == 0 {
			waitDuration = 0
		} else if waitDuration >= finalLockTimeout || !w.isFinal.Load() {
			if err := w.cancelLockWaits(); err != nil {
				return err
			}
		}
	}
	return nil
}

func (w *lockWatcher) cancelLockWaits() error {
	if w.conn == nil {
		conn, err := w.connector.joinSession("")
		if err != nil {
			return err
		}
		w.conn = conn
	}
	ctx, cancel := context.WithTimeout(w.connector.ctx, controlTimeout)
	defer cancel()
	activity := w.connector.activity
	return activity.lockCancellation.recordResult(func() (bool, error) {
		tag, err := w.conn.Exec(ctx, cancelLockWaitsSQL, activity.listWriterPIDs())
		return tag.RowsAffected() > 0, err
	})
}

// lockCancellation distinguishes the lockWatcher's cancellations from an administrator's.
type lockCancellation struct {
	// mutex is held during a cancellation, because a writer can receive its error before the result is known.
	mutex       sync.Mutex
	hasCanceled bool
}

func (c *lockCancellation) recordResult(cancelWaits func() (hasCanceled bool, err error)) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	hasCanceled, err := cancelWaits()
	c.hasCanceled = c.hasCanceled || hasCanceled
	return err
}

// translateError turns the error of a canceled lock wait into that of a lock timeout.
func (c *lockCancellation) translateError(serverError *pgconn.PgError) {
	if serverError.Code != codeQueryCanceled {
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.hasCanceled {
		serverError.Code = sqlconn.CodeLockNotAvailable
		serverError.Message = "the statement waits for a lock of a prepared or later transaction"
	}
}
