package monitor

import (
	"context"
	"time"

	"github.com/jackc/pgx/v5"

	"pgfanout/internal/apply/connection"
	"pgfanout/internal/apply/idle"
	"pgfanout/internal/apply/order"
	"pgfanout/internal/apply/status"
	"pgfanout/internal/apply/store"
	"pgfanout/internal/apply/tablecache"
	"pgfanout/internal/base/netio"
	"pgfanout/internal/base/pg"
	"pgfanout/internal/base/sqlconn"
	"pgfanout/internal/protocol"
)

const (
	tableCheckInterval          = time.Second
	maxCheckpointRecordInterval = 5 * time.Second
	// partitionTimeout is how long the subscriber's machine may be unreachable before the session ends.
	partitionTimeout = 4 * time.Second
)

// RunChecks does the session's periodic work on a connection of its own.
func (m *Monitor) RunChecks() error {
	conn, err := m.JoinSession("")
	if err != nil {
		return err
	}
	defer sqlconn.Close(conn)
	if err := netio.SetAcknowledgmentTimeout(conn.PgConn().Conn(), partitionTimeout); err != nil {
		return err
	}
	detector := &m.StatusTracker.Idle
	defer detector.RecordActivity() // nothing else would run the probe
	ticker := time.NewTicker(connection.ConfirmInterval)
	defer ticker.Stop()
	m.conn = conn
	var idleSignal <-chan struct{}
	for remainingTime := time.Duration(0); err == nil; {
		select {
		case <-ticker.C:
			check := m.checkStall // measures time by counting its calls
			if remainingTime -= connection.ConfirmInterval; remainingTime <= 0 {
				check, remainingTime = m.checkAll, m.StatusTracker.ScaleInterval(connection.ConfirmInterval)
			}
			err = m.runQueries(check)
			wasIdle := idleSignal != nil
			if idleSignal = detector.GetSignal(); idleSignal != nil {
				remainingTime = 0
				ticker.Reset(protocol.IdleReportInterval)
			} else if wasIdle {
				ticker.Reset(connection.ConfirmInterval)
			}
		case <-idleSignal:
			idleSignal = nil
			ticker.Reset(connection.ConfirmInterval)
		case obsolete := <-m.Cleanups:
			err = m.runQueries(func(ctx context.Context) error {
				return store.DeleteObsolete(ctx, conn, m.Store.ID, obsolete)
			})
		case <-m.Ctx.Done():
			return nil
		}
	}
	return err
}

// RestartHistory keeps a monitor from ending every attempt at one transaction. It outlasts sessions.
type RestartHistory struct {
	// outdatedLSN is the position of the last restart for a changed table.
	outdatedLSN pg.LSN
	// silenceCount is the number of sessions that a silent connection has ended at silenceLSN.
	silenceLSN   pg.LSN
	silenceCount int
	// stagingSilenceCount is the same for the writers of the pending copy.
	stagingSilenceCount int
}

type Monitor struct {
	*connection.Connector
	StatusTracker *status.Tracker
	Files         *FileChecker
	Tables        *tablecache.Cache
	Cleanups      <-chan order.Cleanup
	Restarts      *RestartHistory

	conn                 *pgx.Conn
	nextTableCheck       time.Time
	nextCheckpointRecord time.Time
	nextSavedRowCount    time.Time
	recordedLSN          pg.LSN // the applied position at the last recordCheckpoint
	flushTimer           flushTimer
	// These skip the queries of the same name while nothing changes.
	tableCursor, checkpointCursor, savedRowCursor, fileCursor idle.Cursor
	silence                                                   connection.SilenceCounter
	copiedSizes                                               map[int64]int64 // by PID, from the last workingPIDsSQL
}

func (m *Monitor) runQueries(run func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(m.Ctx, connection.ControlTimeout)
	defer cancel()
	return run(ctx)
}

func (m *Monitor) checkAll(ctx context.Context) error {
	hasProbed, err := m.probeSubscriber(ctx)
	if err != nil {
		return err
	}
	if err := m.recordCheckpoint(ctx); err != nil {
		return err
	}
	if err := m.countSavedRows(ctx); err != nil {
		return err
	}
	if err := m.confirmProgress(ctx, hasProbed); err != nil {
		return err
	}
	if err := m.StatusTracker.TakeLossReport(); err != nil {
		return err
	}
	if start := time.Now(); start.After(m.nextTableCheck) && m.StatusTracker.Idle.TakeChange(&m.tableCursor) {
		hasChanged, err := m.Tables.HasTableChanged(ctx, m.conn)
		if err == nil && !hasChanged {
			hasChanged, err = m.needsRestorer(ctx)
		}
		if err != nil {
			return err
		}
		// A copy would start over, so the restart waits for its end, as for that of a transaction that it has interrupted.
		if lsn := m.StatusTracker.GetAppliedLSN(); hasChanged && !m.StatusTracker.IsCopying() && (lsn != m.Restarts.outdatedLSN || m.Activity.AwaitCount.Load() == 0) {
			m.Restarts.outdatedLSN = lsn
			return order.NewRestart("the definition of a table has changed on the subscriber")
		}
		if err := m.Activity.CheckXminAge(ctx, m.conn); err != nil {
			return err
		}
		// A model that is outdated can still refer to one.
		if !hasChanged && !m.StatusTracker.IsCopying() {
			if err := store.DropUnusedExecutors(ctx, m.conn); err != nil {
				return err
			}
			if err := store.RecordNames(ctx, m.conn); err != nil {
				return err
			}
		}
		m.nextTableCheck = time.Now().Add(max(m.StatusTracker.ScaleInterval(tableCheckInterval), 50*time.Since(start)))
	}
	if err := m.StatusTracker.FlushShare.AddSample(ctx, m.conn, m.Activity); err != nil {
		return err
	}
	return m.checkStall(ctx)
}

// probeSubscriber looks for a change, unless the applier has work that counts as one.
func (m *Monitor) probeSubscriber(ctx context.Context) (hasProbed bool, err error) {
	if m.StatusTracker.HasPendingWork() || m.Activity.AwaitCount.Load() > 0 {
		m.StatusTracker.Idle.RecordActivity()
		return false, nil
	}
	m.StatusTracker.StartProbe()
	snapshot, err := store.ReadSnapshot(ctx, m.conn)
	if err == nil {
		m.StatusTracker.Idle.RecordProbe(snapshot)
	}
	return true, err
}

// recordCheckpoint runs less often once its row has many versions, which an old transaction keeps from being pruned.
func (m *Monitor) recordCheckpoint(ctx context.Context) error {
	start := time.Now()
	if start.Before(m.nextCheckpointRecord) || !m.StatusTracker.Idle.TakeChange(&m.checkpointCursor) {
		return nil
	}
	appliedLSN := m.StatusTracker.GetAppliedLSN()
	err := m.Store.ID.RecordCheckpoint(ctx, m.conn, appliedLSN != m.recordedLSN)
	m.recordedLSN = appliedLSN
	m.nextCheckpointRecord = time.Now().Add(min(20*time.Since(start), maxCheckpointRecordInterval))
	return err
}

// countSavedRows precedes the first confirmation of a session, so that the report which ends a wait for a copy has its rows.
func (m *Monitor) countSavedRows(ctx context.Context) error {
	start := time.Now()
	if start.Before(m.nextSavedRowCount) || !m.StatusTracker.Idle.TakeChange(&m.savedRowCursor) {
		return nil
	}
	rowCount, err := m.Store.ID.EstimateSavedRowCount(ctx, m.conn)
	if rowCount != nil {
		m.StatusTracker.SavedRowCount.Store(*rowCount)
	}
	m.nextSavedRowCount = time.Now().Add(max(m.StatusTracker.ScaleInterval(tableCheckInterval), 100*time.Since(start)))
	return err
}

// RecordFinalNames runs after ctx has ended, for the dump of a stopped subscriber.
func RecordFinalNames(ctx context.Context, conn *pgx.Conn) error {
	const timeout = 2 * time.Second // limits the delay of the applier's exit
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), timeout)
	defer cancel()
	return store.RecordNames(ctx, conn)
}

// confirmProgress makes the applied position durable, and proves that the session has not been fenced.
func (m *Monitor) confirmProgress(ctx context.Context, hasProbed bool) (err error) {
	// The session that follows a copy records its tables, and no earlier check may satisfy a wait.
	if !m.StatusTracker.IsCopying() {
		if err = m.Files.checkInSession(ctx, m.conn, m.Store.ID, &m.fileCursor); err != nil {
			return err
		}
	}
	mark, isConfirmed := m.StatusTracker.GetApplied()
	if !isConfirmed {
		err = m.flushCommits(ctx)
	} else if !hasProbed {
		_, err = store.ReadSnapshot(ctx, m.conn)
	}
	if err == nil {
		m.StatusTracker.FinishCheck(mark)
	}
	return err
}
