package store

import (
	"encoding/binary"

	"pgfanout/internal/apply/order"
	"pgfanout/internal/apply/pipeline"
	"pgfanout/internal/base/pg"
)

// QueueRecord queues the insertion of a record, and takes the lock of its sequence number.
func (id ID) QueueRecord(conn *pipeline.Conn, sequence int64, record *order.Record) {
	conn.StartStatement("INSERT INTO pgfanout.positions SELECT $1::int8, $2::int8, $4::bytea WHERE pg_catalog.pg_advisory_xact_lock($3::int8) IS NOT NULL AND "+isSameStoreSQL, 4)
	conn.AppendInt8(int64(id))
	conn.AppendInt8(sequence)
	conn.AppendInt8(id.getLockKey(lockSequence, sequence))
	start := len(conn.Buffer)
	conn.Buffer = appendRecord(append(conn.Buffer, 0, 0, 0, 0), record)
	binary.BigEndian.PutUint32(conn.Buffer[start:], uint32(len(conn.Buffer)-start-4))
	conn.FinishStatement()
	if record.IsIncomplete {
		conn.Queue("INSERT INTO pgfanout.incomplete_positions VALUES ($1::int8, $2::int8) ON CONFLICT DO NOTHING", int64(id), sequence)
	}
}

// QueueMarker queues a statement that gives a transaction that is to be prepared its marker, its prepare lock
// and its identity lock. CASE takes wakeLock first, as pgfanout.await_prepare requires.
func (id ID) QueueMarker(conn *pipeline.Conn, lsn pg.LSN, identity order.Identity, wakeLock WakeLock) {
	key := id.getPrepareLockKey(lsn)
	conn.Queue(`INSERT INTO pgfanout.markers SELECT $1::int8, $2::int8 WHERE CASE WHEN CASE WHEN $4::int8 = 0 THEN true ELSE pg_catalog.pg_advisory_lock($4) IS NOT NULL END
		THEN pg_catalog.pg_advisory_xact_lock($3::int8) IS NOT NULL
		AND pg_catalog.pg_advisory_xact_lock_shared($5::int8::int4, $6::int8::int4) IS NOT NULL END`,
		int64(id), int64(lsn), key, int64(wakeLock), int64(int32(key)), int64(identity))
}

// WakeLock is the key of a session-level lock on which the waiters for a transaction sleep, or 0 for none.
type WakeLock int64

// GetPrepareWakeLock returns the lock for Waits.AddPrepare, which is held until after PREPARE TRANSACTION.
func (id ID) GetPrepareWakeLock(lsn pg.LSN) WakeLock { return WakeLock(id.getPreparingLockKey(lsn)) }

// QueueUnlock queues the release of the lock.
func (l WakeLock) QueueUnlock(conn *pipeline.Conn) {
	conn.Queue("SELECT pg_catalog.pg_advisory_unlock($1::int8)", int64(l))
}

// GetPrepareSQL returns the statement that prepares a transaction.
func GetPrepareSQL(gid string) string { return "PREPARE TRANSACTION " + pg.QuoteLiteral(gid) }

// FormatExceptionBlock returns a PL/pgSQL block that runs fallback after one of the exception conditions in body, which may call executors.
func FormatExceptionBlock(body, conditions, fallback string) string {
	return "BEGIN " + body + " EXCEPTION WHEN " + conditions + " THEN PERFORM pgfanout.deallocate_replaced_statements(); " + fallback + " END;"
}
