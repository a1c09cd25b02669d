package locks

import (
	"context"
	"fmt"
	"math/bits"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"

	"pgfanout/internal/apply/connection"
	"pgfanout/internal/apply/status"
	"pgfanout/internal/apply/store"
	"pgfanout/internal/base/sqlconn"
	"pgfanout/internal/config"
	"pgfanout/internal/format/failure"
)

const (
	// StallReportDelay is how long the confirmed position stands still before the applier looks for the cause.
	StallReportDelay   = 4 * time.Second
	stallCheckInterval = 500 * time.Millisecond
	// minStallWaitDuration is the duration from which a wait counts as the cause.
	minStallWaitDuration = 3 * time.Second
)

// standbyWaitSQL returns the transactions of the backends $1 that wait for a synchronous standby.
const standbyWaitSQL = `SELECT pg_catalog.current_setting('synchronous_standby_names'), ARRAY(
	SELECT pid || '/' || coalesce(backend_xid::text, '') FROM pg_catalog.pg_stat_activity WHERE pid = ANY ($1::int8[]) AND wait_event = 'SyncRep')`

// longStatementSQL describes the oldest statement of the backends $1 that has run for minStallWaitDuration, and awaits no other of them.
var longStatementSQL = fmt.Sprintf(`SELECT coalesce((SELECT pg_catalog.format('process %%s on the subscriber has run one statement for %%ss (wait event: %%s)',
		pid, extract(epoch FROM pg_catalog.now() - query_start)::int8, coalesce(wait_event, 'none'))
	FROM pg_catalog.pg_stat_activity WHERE pid = ANY ($1::int8[]) AND state = 'active' AND query_start < pg_catalog.now() - interval '%d ms'
		AND wait_event_type IS DISTINCT FROM 'Lock' AND query NOT LIKE '%%pgfanout.await\_%%' ORDER BY query_start LIMIT 1), '')`, minStallWaitDuration.Milliseconds())

// StallWatcher reports why a session that has not failed makes no progress. It opens a connection only
// during a stall, because all others of the session can be part of it.
type StallWatcher struct {
	Subscription  *config.Subscription
	StatusTracker *status.Tracker
	Activity      *connection.Activity

	conn *pgx.Conn
	// standbyWaiters is the last result of standbyWaitSQL. Without track_activities, the server has no start time of a wait.
	standbyWaiters []string
	// lockWaitSamples has a bit for each of the last checks since a response of the subscriber, which is set if it has found
	// a lock wait. Short waits can follow each other without end.
	lockWaitSamples uint8
	lastLockWait    *failure.Error
}

// WatchProgress runs until ctx ends.
func (w *StallWatcher) WatchProgress(ctx context.Context) {
	defer w.closeConnection()
	lastMark := w.StatusTracker.GetConfirmed()
	advancedAt := time.Now()
	var lastResponseCount int64
	for w.StatusTracker.Idle.Sleep(ctx, stallCheckInterval) == nil {
		if count := w.Activity.ResponseCount.Load(); count != lastResponseCount {
			lastResponseCount = count
			w.lockWaitSamples = 0
		}
		if mark := w.StatusTracker.GetConfirmed(); mark != lastMark {
			lastMark = mark
			advancedAt = time.Now()
			w.StatusTracker.SetStall(nil, "")
			w.closeConnection()
		}
		if time.Since(advancedAt) < StallReportDelay || w.StatusTracker.HasRecentHeartbeat(StallReportDelay) {
			continue
		}
		// The session's own connections report an unreachable subscriber.
		if cause, longStatement, err := w.readStall(ctx); err != nil {
			w.closeConnection()
		} else {
			w.StatusTracker.SetStall(cause, longStatement)
		}
	}
}

// readStall returns the result of readCause, or else describes a long statement. That can be at work or hang, so it is no failure.
func (w *StallWatcher) readStall(ctx context.Context) (cause *failure.Error, longStatement string, err error) {
	ctx, cancel := context.WithTimeout(ctx, StallReportDelay)
	defer cancel()
	if cause, err = w.readCause(ctx); cause == nil && err == nil {
		err = sqlconn.QueryAsLogin(ctx, w.conn, longStatementSQL, w.Activity.ListWriterPIDs(), &longStatement)
	}
	return cause, longStatement, err
}

// readCause returns nil if no backend of the session waits for anything else.
func (w *StallWatcher) readCause(ctx context.Context) (*failure.Error, error) {
	if w.conn == nil {
		conn, err := connection.ConnectSubscriber(ctx, w.Subscription)
		if err != nil {
			return nil, err
		}
		w.conn = conn
	}
	var standbyNames string
	earlierWaiters := w.standbyWaiters
	w.standbyWaiters = nil
	graph := waitGraph{ownPIDs: w.Activity.ListBackendPIDs()}
	err := sqlconn.QueryAsLogin(ctx, w.conn, standbyWaitSQL, graph.ownPIDs, &standbyNames, &w.standbyWaiters)
	if err != nil {
		return nil, err
	}
	if slices.ContainsFunc(w.standbyWaiters, func(waiter string) bool { return slices.Contains(earlierWaiters, waiter) }) {
		return failure.New(failure.CodeSynchronousStandby,
			"commits on the subscriber wait for a synchronous standby (synchronous_standby_names = %q)", standbyNames), nil
	}
	graph.waits, err = store.ListLockWaits(ctx, w.conn)
	if wait := graph.findExternalWait(minStallWaitDuration); wait != nil {
		return graph.describeWait(wait), nil
	}
	w.lockWaitSamples <<= 1
	if wait := graph.findExternalWait(0); wait != nil {
		w.lockWaitSamples |= 1
		w.lastLockWait = graph.describeWait(wait)
	}
	if bits.OnesCount8(w.lockWaitSamples) >= int(minStallWaitDuration/stallCheckInterval) {
		return w.lastLockWait, nil
	}
	return nil, err
}

func (w *StallWatcher) closeConnection() {
	if w.conn != nil {
		sqlconn.Close(w.conn)
		w.conn = nil
	}
}
