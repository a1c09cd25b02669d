package apply_test

import (
	"testing"

	"pgfanout/testbed/topology"
)

// On the publisher, the prepared transaction has locked only its own row.
func TestPreparedTransactionPrefersItsOwnDuplicate(t *testing.T) {
	top, subscriber := start(t, "CREATE TABLE job (state text); ALTER TABLE job REPLICA IDENTITY FULL", "")
	commitBacklog(t, top, "INSERT INTO job VALUES ('new')",
		"BEGIN; INSERT INTO job VALUES ('new'); DELETE FROM job WHERE xmin = pg_current_xact_id()::xid; PREPARE TRANSACTION 'own'",
		"UPDATE job SET state = 'done'", "COMMIT PREPARED 'own'")
	top.RequireConverged(t)
	requireNoReplay(t, subscriber)
}

func TestLockedKeylessRowIsNotMissing(t *testing.T) {
	top, subscriber := start(t, "CREATE TABLE job (state text); ALTER TABLE job REPLICA IDENTITY FULL", "")
	top.Publisher.MustExec(t, "INSERT INTO job VALUES ('new')")
	top.RequireConverged(t)
	holder := subscriber.ConnectForTest(t)
	_, err := holder.Exec(t.Context(), "BEGIN; SELECT FROM job FOR SHARE")
	topology.RequireNoError(t, err)
	top.Publisher.MustExec(t, "UPDATE job SET state = 'done'")
	requireStop(t, top, "blocked", "lock")
	topology.RequireNoError(t, holder.Close(t.Context()))
	requireEqualRows(t, top)
}
