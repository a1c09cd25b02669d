package store

import (
	"strconv"
	"strings"
	"time"

	"pgfanout/internal/apply/pipeline"
	"pgfanout/internal/base/pg"
)

// maxCallCount bounds the calls of one statement, and so the number of distinct statements.
const maxCallCount = 4

// Waits queues consecutive waits and checks as few statements. They lie between two commits, where each
// statement delays the whole stream. A wait polls for its pollTime before it sleeps.
type Waits struct {
	ID   ID
	Conn *pipeline.Conn
	// PermitsSequentialScans reports that enable_seqscan has its default, with which a wait could cache a plan for a small table.
	PermitsSequentialScans func() bool

	// IsInPrepare reports that the current transaction will be prepared.
	IsInPrepare bool

	sql        []byte
	parameters []int64
	callCount  int
}

// addCall adds an expression in which each ? stands for a parameter. The server evaluates the expressions in order.
func (w *Waits) addCall(expression string, parameters ...int64) {
	if w.callCount == maxCallCount {
		w.QueueCalls()
	}
	if w.callCount == 0 {
		w.sql = append(w.sql[:0], "SELECT "...)
		if w.needsIndexScans() {
			w.sql = append(w.sql, "pg_catalog.set_config('enable_seqscan', 'off', false), "...)
		}
	} else {
		w.sql = append(w.sql, ", "...)
	}
	w.callCount++
	for _, parameter := range parameters {
		prefix, rest, _ := strings.Cut(expression, "?")
		w.parameters = append(w.parameters, parameter)
		w.sql = strconv.AppendInt(append(append(w.sql, prefix...), '$'), int64(len(w.parameters)), 10)
		expression = rest
	}
	w.sql = append(w.sql, expression...)
}

func (w *Waits) needsIndexScans() bool {
	return w.PermitsSequentialScans != nil && w.PermitsSequentialScans()
}

// QueueCalls must precede any other statement on the connection.
func (w *Waits) QueueCalls() {
	if w.callCount > 0 {
		if w.needsIndexScans() {
			w.sql = append(w.sql, ", pg_catalog.set_config('enable_seqscan', NULL, false)"...)
		}
		w.Conn.Queue(string(w.sql), w.parameters...)
		w.parameters = w.parameters[:0]
		w.callCount = 0
	}
}

// AddCommit waits until the batch with the given sequence number has committed.
func (w *Waits) AddCommit(sequence int64, pollTime time.Duration) {
	call := "pgfanout.await_commit(?, ?, ?, ?)"
	if w.IsInPrepare {
		call = "pgfanout.await_commit_unlocked(?, ?, ?, ?)"
	}
	w.addCall(call, w.ID.getLockKey(lockSequence, sequence), int64(w.ID), sequence, pollTime.Microseconds())
}

// LockGroup makes AddGroup wait until UnlockGroup. leaderLSN identifies a group of PREPAREs.
func (w *Waits) LockGroup(leaderLSN pg.LSN) {
	w.addCall("pg_catalog.pg_advisory_lock(?::int8)", w.ID.getGroupLockKey(leaderLSN))
}

// AddGroup waits while the group is locked.
func (w *Waits) AddGroup(leaderLSN pg.LSN) {
	key := w.ID.getGroupLockKey(leaderLSN)
	w.addCall("pg_catalog.pg_advisory_lock_shared(?::int8), pg_catalog.pg_advisory_unlock_shared(?::int8)", key, key)
}

// UnlockGroup ends the effect of LockGroup.
func (w *Waits) UnlockGroup(leaderLSN pg.LSN) {
	w.addCall("pg_catalog.pg_advisory_unlock(?::int8)", w.ID.getGroupLockKey(leaderLSN))
}

// AddPrepare waits until the transaction is prepared.
func (w *Waits) AddPrepare(lsn pg.LSN, pollTime time.Duration) {
	w.addCall("pgfanout.await_prepare(?, ?, ?)", int64(w.ID.GetPrepareWakeLock(lsn)), w.ID.getPrepareLockKey(lsn), pollTime.Microseconds())
}

// AddVerdict waits until a prepared transaction has ended, and fails unless its outcome equals isCommit.
func (w *Waits) AddVerdict(lsn pg.LSN, isCommit bool, pollTime time.Duration) {
	markerCount := int64(0)
	if isCommit {
		markerCount = 1
	}
	w.addCall("pgfanout.await_verdict(?, ?, ?, ?, ?)", w.ID.getPrepareLockKey(lsn), int64(w.ID), int64(lsn), markerCount, pollTime.Microseconds())
}

// RequirePrepared fails unless the transaction is still prepared.
func (w *Waits) RequirePrepared(lsn pg.LSN) {
	w.addCall(`CASE WHEN pg_catalog.pg_try_advisory_xact_lock_shared(?::int8)
		THEN pgfanout.raise_conflict('the prepared transaction was committed or rolled back manually on the subscriber') END`,
		w.ID.getPrepareLockKey(lsn))
}
