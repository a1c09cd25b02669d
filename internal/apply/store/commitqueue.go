package store

import (
	"context"
	"encoding/binary"
	"fmt"

	"pgfanout/internal/apply/pipeline"
	"pgfanout/internal/base/sqlconn"
)

// ResetCommitQueue checks the server settings for ordered group commit, and empties the queue of
// functions/group_commit.sql. No worker may be running.
func (s *Store) ResetCommitQueue(ctx context.Context) error {
	var isConfigured bool
	err := s.Conn.QueryRow(ctx, `SELECT pg_catalog.current_setting('track_commit_timestamp')::bool
		AND pg_catalog.current_setting('synchronous_standby_names') = $1`, sqlconn.AbsentStandbyName).Scan(&isConfigured)
	if err != nil {
		return err
	}
	if !isConfigured {
		return fmt.Errorf("ordered_group_commit requires track_commit_timestamp = on and synchronous_standby_names = '%s' on the subscriber", sqlconn.AbsentStandbyName)
	}
	_, err = s.Conn.Exec(ctx, "SELECT pgfanout.reset_commit_queue($1)", fmt.Sprintf("pgfanout.commit_queue_%d_", s.ID))
	return err
}

func (id ID) getQueueLockKey() int64 { return id.getLockKey(lockCommitQueue, 0) }

// LockTicket takes the lock on which the ticket's successor sleeps.
func (w *Waits) LockTicket(ticket int64) {
	w.addCall("pg_catalog.pg_advisory_lock(?::int8)", w.ID.getQueueLockKey()+ticket)
}

// AddTicket waits until ticket has entered the commit queue.
func (w *Waits) AddTicket(ticket int64) {
	w.addCall("pgfanout.await_ticket(?, ?, ?)", int64(w.ID), w.ID.getQueueLockKey(), ticket)
}

// EnterCommit adds the current transaction to the commit queue.
func (w *Waits) EnterCommit(ticket int64) {
	w.addCall("pgfanout.enter_commit_queue(?, ?, ?, pg_catalog.pg_current_xact_id()::xid)", int64(w.ID), w.ID.getQueueLockKey(), ticket)
}

// EnterVerdict adds the verdict for gid to the commit queue.
func (w *Waits) EnterVerdict(ticket int64, gid string, isCommit bool) {
	if !isCommit {
		w.addCall("pgfanout.enter_commit_queue(?, ?, ?, NULL)", int64(w.ID), w.ID.getQueueLockKey(), ticket)
		return
	}
	w.QueueCalls()
	w.Conn.StartStatement("SELECT pgfanout.enter_commit_queue($1, $2, $3, (SELECT transaction FROM pg_catalog.pg_prepared_xact() WHERE gid = $4))", 4)
	w.Conn.AppendInt8(int64(w.ID))
	w.Conn.AppendInt8(w.ID.getQueueLockKey())
	w.Conn.AppendInt8(ticket)
	appendText(w.Conn, gid)
	w.Conn.FinishStatement()
}

func appendText(conn *pipeline.Conn, text string) {
	conn.Buffer = append(binary.BigEndian.AppendUint32(conn.Buffer, uint32(len(text))), text...)
}

// LeaveQueue lets the ticket's successor become visible.
func (w *Waits) LeaveQueue(ticket int64) {
	w.addCall("pgfanout.leave_commit_queue(?, ?, ?)", int64(w.ID), w.ID.getQueueLockKey(), ticket)
}
