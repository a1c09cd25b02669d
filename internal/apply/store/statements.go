package store

import (
	"encoding/binary"
	"slices"
	"strconv"
	"time"

	"pgfanout/internal/apply/pipeline"
	"pgfanout/internal/apply/schedule"
	"pgfanout/internal/base/pg"
)

// QueueRecord queues the insertion of a record, and takes the lock of its sequence number.
func (id ID) QueueRecord(conn *pipeline.Conn, sequence int64, record *Record) {
	conn.StartStatement("INSERT INTO pgfanout.positions SELECT $1::int8, $2::int8, $4::bytea WHERE pg_catalog.pg_advisory_xact_lock($3::int8) IS NOT NULL", 4)
	conn.AppendInt8(int64(id))
	conn.AppendInt8(sequence)
	conn.AppendInt8(id.getLockKey(lockSequence, sequence))
	start := len(conn.Buffer)
	conn.Buffer = appendRecord(append(conn.Buffer, 0, 0, 0, 0), record)
	binary.BigEndian.PutUint32(conn.Buffer[start:], uint32(len(conn.Buffer)-start-4))
	conn.FinishStatement()
}

// WakeLock is the key of a session-level lock on which the waiters for a transaction sleep.
type WakeLock int64

// GetBatchWakeLock returns the lock for QueueAwaitCommit, which is held until after the batch's verdict.
func (id ID) GetBatchWakeLock(sequence int64) WakeLock {
	return WakeLock(id.getLockKey(lockJob, sequence))
}

// GetPrepareWakeLock returns the lock for QueueAwaitPrepare. It must be held from before QueueMarker until
// after PREPARE TRANSACTION.
func (id ID) GetPrepareWakeLock(lsn pg.LSN) WakeLock { return WakeLock(id.getPreparingLockKey(lsn)) }

// QueueLock queues the acquisition of the lock.
func (l WakeLock) QueueLock(conn *pipeline.Conn) {
	conn.Queue("SELECT pg_catalog.pg_advisory_lock($1::int8)", int64(l))
}

// QueueUnlock queues the release of the lock.
func (l WakeLock) QueueUnlock(conn *pipeline.Conn) {
	conn.Queue("SELECT pg_catalog.pg_advisory_unlock($1::int8)", int64(l))
}

// QueueAwaitPrepare queues a statement that waits until the transaction is prepared. Like the other
// waits, it polls for pollTime before it sleeps.
func (id ID) QueueAwaitPrepare(conn *pipeline.Conn, lsn pg.LSN, pollTime time.Duration) {
	conn.Queue("SELECT pgfanout.await_prepare($1, $2, $3)", id.getPreparingLockKey(lsn), id.getPrepareLockKey(lsn), pollTime.Microseconds())
}

// QueueMarker queues a statement that gives a transaction that is to be prepared its marker, its prepare lock
// and its identity lock.
func (id ID) QueueMarker(conn *pipeline.Conn, lsn pg.LSN, identity Identity) {
	key := id.getPrepareLockKey(lsn)
	conn.Queue(`INSERT INTO pgfanout.markers SELECT $1::int8, $2::int8 WHERE pg_catalog.pg_advisory_xact_lock($3::int8) IS NOT NULL
		AND pg_catalog.pg_advisory_xact_lock_shared($4::int8::int4, $5::int8::int4) IS NOT NULL`,
		int64(id), int64(lsn), key, int64(int32(key)), int64(identity))
}

// GetPrepareSQL returns the statement that prepares a transaction.
func GetPrepareSQL(gid string) string { return "PREPARE TRANSACTION " + pg.QuoteLiteral(gid) }

// QueueRequirePrepared queues a statement that fails unless the transactions of all verdicts are still prepared.
func (id ID) QueueRequirePrepared(conn *pipeline.Conn, verdicts []schedule.Verdict) {
	sql := "SELECT pgfanout.raise_conflict('the prepared transaction was committed or rolled back by hand on the subscriber') WHERE false"
	var keys []int64
	for _, verdict := range verdicts {
		keys = append(keys, id.getPrepareLockKey(verdict.PrepareLSN))
		sql += " OR pg_catalog.pg_try_advisory_xact_lock_shared($" + strconv.Itoa(len(keys)) + "::int8)"
	}
	conn.Queue(sql, keys...)
}

// QueueAwaitVerdicts queues statements that wait until the prepared transactions have ended, and fail unless
// each has its verdict's outcome. The last comes first, so that no other verdict has a waiter to wake.
func (id ID) QueueAwaitVerdicts(conn *pipeline.Conn, verdicts []schedule.Verdict, pollTime time.Duration) {
	for _, verdict := range slices.Backward(verdicts) {
		markerCount := int64(0)
		if verdict.IsCommit {
			markerCount = 1
		}
		conn.Queue("SELECT pgfanout.await_verdict($1, $2, $3, $4, $5)",
			id.getPrepareLockKey(verdict.PrepareLSN), int64(id), int64(verdict.PrepareLSN), markerCount, pollTime.Microseconds())
	}
}

// QueueAwaitCommit queues a statement that waits until the batch with the given sequence number has
// committed. It first sleeps until the job wakeSequence, which must not be later, has finished.
func (id ID) QueueAwaitCommit(conn *pipeline.Conn, sequence, wakeSequence int64, pollTime time.Duration) {
	conn.Queue("SELECT pgfanout.await_commit($1, $2, $3, $4, $5)",
		id.getLockKey(lockSequence, sequence), int64(id), sequence, id.getLockKey(lockJob, wakeSequence), pollTime.Microseconds())
}

// QueueAddTable queues a statement that records a table as replicated, so that a copy may replace
// its rows.
func (id ID) QueueAddTable(conn *pipeline.Conn, table pg.OID) {
	conn.Queue("INSERT INTO pgfanout.replicated_tables VALUES ($1, $2::int8::oid) ON CONFLICT DO NOTHING", int64(id), int64(table))
}
