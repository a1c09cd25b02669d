package store

import (
	"fmt"
	"time"
)

// ListBarrierStatements returns the statements that commit the open transaction, attempt a barrier after it, and begin another.
// They wait up to timeout for earlier transactions, and up to feedbackTimeout for the standbys' reports of their snapshots.
// pgfanout.is_barrier_passed has the result; see functions/snapshot_barrier.sql.
func ListBarrierStatements(timeout, feedbackTimeout time.Duration) []string {
	const (
		freezeSQL   = "VACUUM (FREEZE, TRUNCATE false) pgfanout.snapshot_barrier"
		awaitSQL    = "SELECT pgfanout.await_snapshots(pg_catalog.clock_timestamp() + interval '%d ms') WHERE NOT pgfanout.is_barrier_passed()"
		feedbackSQL = "SELECT pgfanout.wait_for_feedback(pg_catalog.clock_timestamp() + interval '%d ms')"
	)
	return []string{
		"COMMIT AND CHAIN", "DELETE FROM pgfanout.snapshot_barrier WHERE true", "INSERT INTO pgfanout.snapshot_barrier DEFAULT VALUES",
		"COMMIT AND CHAIN", fmt.Sprintf(feedbackSQL, feedbackTimeout.Milliseconds()), fmt.Sprintf(awaitSQL, timeout.Milliseconds()*4/5), "COMMIT", freezeSQL,
		// While another database has an earlier transaction, a query that starts before VACUUM fails the first attempt.
		"BEGIN", fmt.Sprintf(awaitSQL, timeout.Milliseconds()/5), "COMMIT", freezeSQL, "BEGIN",
	}
}
