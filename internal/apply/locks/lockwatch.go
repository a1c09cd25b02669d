package locks

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"

	"pgfanout/internal/apply/connection"
	"pgfanout/internal/apply/idle"
	"pgfanout/internal/apply/store"
	"pgfanout/internal/base/sqlconn"
)

const (
	// minLockCheckInterval and maxLockCheckInterval bound the time between two checks, which doubles while the
	// subscriber gives no response.
	minLockCheckInterval = 20 * time.Millisecond
	maxLockCheckInterval = 250 * time.Millisecond
	// finalLockTimeout is the least duration of a lock wait whose cancellation stops the subscription.
	finalLockTimeout = time.Second
)

// waitEventsSQL tells whether one of the backends $1 runs, waits for an advisory lock, or waits for another lock.
const waitEventsSQL = `SELECT bool_or((is_locked OR wait_event_type = 'Client' OR wait_event = 'PgSleep') IS NOT TRUE) IS TRUE,
		bool_or(is_locked AND wait_event = 'advisory') IS TRUE, bool_or(is_locked AND wait_event <> 'advisory') IS TRUE
	FROM pg_catalog.pg_stat_get_activity(NULL), LATERAL (SELECT wait_event_type = 'Lock' AND wait_event NOT IN ` + store.StatementLockTypes + `) flags (is_locked)
	WHERE pid = ANY ($1::int8[])`

// Watcher ends two kinds of lock wait.
//
// It cancels a wait that cannot end: one for a later transaction of the stream, or for a prepared transaction,
// whose verdict may come later in the stream. The server's deadlock detection needs a second for the former, and
// does not see the latter.
//
// It ends the session if a wait for another process makes further processes wait; see TimeoutPolicy.
type Watcher struct {
	Connector    *connection.Connector
	Timeouts     *TimeoutPolicy
	Order        *Order
	CatalogLocks *CatalogState
	Idle         *idle.Detector
	// EndSession must precede the termination of the writers, so that their errors are not taken for the cause.
	EndSession func(cause error)
	// IsSerial is set while an entry is applied alone, during which the control connection can wait too.
	IsSerial atomic.Bool
	conn     *pgx.Conn
}

// WatchLocks runs until the session ends.
func (w *Watcher) WatchLocks() (err error) {
	// By the time of a lock wait, the subscriber may have no free connection.
	if w.conn, err = w.Connector.JoinSession("SET plan_cache_mode = force_generic_plan"); err != nil {
		return err
	}
	defer sqlconn.Close(w.conn)
	if err = w.prepareCatalogLockCheck(); err != nil {
		return err
	}
	activity := w.Connector.Activity
	interval := minLockCheckInterval
	var lastResponseCount int64
	var waitDuration time.Duration
	for w.Idle.Sleep(w.Connector.Ctx, interval) == nil {
		if err := w.releaseCatalogLocks(); err != nil {
			return err
		}
		responseCount := activity.ResponseCount.Load()
		isAwaiting := activity.AwaitCount.Load() > 0
		if responseCount != lastResponseCount {
			lastResponseCount = responseCount
			waitDuration = 0
			interval = minLockCheckInterval
			continue
		}
		waitDuration += interval
		interval = min(2*interval, maxLockCheckInterval)
		if !isAwaiting && !w.IsSerial.Load() {
			waitDuration = 0
		} else if isAwaiting || waitDuration >= maxLockCheckInterval {
			if err := w.checkLockWaits(); err != nil {
				return err
			}
		}
	}
	return nil
}

func (w *Watcher) checkLockWaits() (err error) {
	ctx, cancel := context.WithTimeout(w.Connector.Ctx, connection.ControlTimeout)
	defer cancel()
	pids := w.Connector.Activity.ListWriterPIDs()
	isSerial := w.IsSerial.Load()
	if isSerial {
		pids = append(pids, int64(sqlconn.GetBackendPID(w.Connector.Store.Conn.PgConn())))
	}
	var isRunning, awaitsAdvisoryLock, awaitsOtherLock bool
	err = sqlconn.QueryAsLogin(ctx, w.conn, waitEventsSQL, pids, &isRunning, &awaitsAdvisoryLock, &awaitsOtherLock)
	if err != nil || !awaitsOtherLock && (isRunning || !awaitsAdvisoryLock) {
		return err
	}
	graph := waitGraph{ownPIDs: pids}
	if graph.waits, err = w.Connector.Store.ID.ListLockWaits(ctx, w.conn); err != nil {
		return err
	}
	if timeout := w.Timeouts.checkWaits(&graph, w.Connector.Activity.ListBackendPIDs()); timeout != nil {
		w.Order.recordTimeout(&graph, timeout.wait)
		return w.terminateWriters(timeout)
	}
	waiters := graph.listOwnWaits()
	blockingLSNs, canEnd := graph.findBlockers(waiters)
	if isRunning || canEnd || len(waiters) == 0 || isSerial && len(blockingLSNs) == 0 && waiters[0].Duration < finalLockTimeout {
		return nil
	}
	return w.Connector.Activity.LockCancellation.CancelWaits(ctx, w.conn, waiters, blockingLSNs)
}

// terminateWriters releases their locks at once. A waiting backend does not notice that its connection is closed.
func (w *Watcher) terminateWriters(cause error) error {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(w.Connector.Ctx), sqlconn.ConnectTimeout)
	defer cancel()
	w.EndSession(cause)
	return w.terminateBackends(ctx, w.Connector.Activity.ListWriterPIDs())
}

func (w *Watcher) terminateBackends(ctx context.Context, pids []int64) error {
	return sqlconn.QueryAsLogin(ctx, w.conn, "SELECT count(pg_catalog.pg_terminate_backend(pid)) FROM pg_catalog.unnest($1::int4[]) pid", pids, nil)
}
