package monitor

import (
	"context"
	"slices"

	"pgfanout/internal/apply/connection"
	"pgfanout/internal/base/sqlconn"
)

// workingPIDsSQL selects those of the writers $1 that work. A backend that awaits another writer's advisory lock does not,
// but one whose trigger awaits another process's does. One that sleeps runs a trigger, unless it polls for another writer.
// The second column has the bytes that each COPY has received, which a full socket buffer hides from its writer.
const workingPIDsSQL = `SELECT ARRAY(SELECT pid FROM pg_catalog.pg_stat_activity WHERE pid = ANY ($1::int8[])
	AND wait_event_type IS DISTINCT FROM 'Client' AND query NOT LIKE '%pgfanout.await\_%' AND CASE WHEN wait_event = 'advisory'
	THEN NOT pg_catalog.pg_blocking_pids(pid)::int8[] <@ ($1 || 0::int8) ELSE true END),
	(SELECT pg_catalog.json_object_agg(pid, bytes_processed) FROM pg_catalog.pg_stat_progress_copy WHERE pid = ANY ($1) AND bytes_processed > 0)`

// checkStall detects a connection that has gone silent, while allowing a statement any duration.
func (m *Monitor) checkStall(ctx context.Context) error {
	if !m.StatusTracker.IsCopying() {
		m.Restarts.stagingSilenceCount = 0
	}
	var waiting []*connection.StagingActivity
	isStaging := map[int64]bool{}
	streamAwaitCount := m.Activity.AwaitCount.Load()
	for _, stored := range m.Activity.StagingWriters.Range {
		writer := stored.(*connection.StagingActivity)
		awaitCount := writer.AwaitCount.Load()
		isStaging[writer.PID] = true
		streamAwaitCount -= awaitCount
		if writer.Silence.ObserveCounts(writer.ResponseCount.Load(), awaitCount) {
			waiting = append(waiting, writer)
		}
	}
	isStreamWaiting := m.silence.ObserveCounts(m.Activity.ResponseCount.Load(), max(0, streamAwaitCount))
	if !isStreamWaiting && len(waiting) == 0 {
		return nil
	}
	var workingPIDs []int64
	var copiedSizes map[int64]int64
	if err := sqlconn.QueryAsLogin(ctx, m.conn, workingPIDsSQL, m.Activity.ListWriterPIDs(), &workingPIDs, &copiedSizes); err != nil {
		return err
	}
	for pid, size := range copiedSizes {
		if size != m.copiedSizes[pid] {
			workingPIDs = append(workingPIDs, pid)
		}
	}
	m.copiedSizes = copiedSizes
	for _, writer := range waiting {
		if err := writer.Silence.RecordCheck(slices.Contains(workingPIDs, writer.PID), &m.Restarts.stagingSilenceCount); err != nil {
			return err
		}
	}
	if lsn := m.StatusTracker.GetAppliedLSN(); lsn != m.Restarts.silenceLSN {
		m.Restarts.silenceLSN, m.Restarts.silenceCount = lsn, 0
	}
	isStreamWorking := slices.ContainsFunc(workingPIDs, func(pid int64) bool { return !isStaging[pid] })
	return m.silence.RecordCheck(!isStreamWaiting || isStreamWorking, &m.Restarts.silenceCount)
}
