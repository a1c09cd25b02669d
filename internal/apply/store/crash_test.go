package store

import (
	"testing"

	"pgfanout/testbed/pgserver"
	"pgfanout/testbed/topology"
)

// Each write would cause a further checkpoint, and that a further write.
func TestIdleSubscriberRecordsOnlyTheCheckpointThatExemptsATransaction(t *testing.T) {
	conn := pgserver.StartForTest(t, pgserver.Options{Version: 18}).ConnectForTest(t, "postgres")
	store, err := Open(t.Context(), conn, "idle")
	topology.RequireNoError(t, err)
	topology.RequireNoError(t, store.RecordCrash(t.Context()))
	pgserver.MustExec(t, conn, "BEGIN; PREPARE TRANSACTION 'payment'")
	topology.RequireNoError(t, store.ID.RecordCheckpoint(t.Context(), conn, true))
	const nextXIDSQL = "SELECT next_xid FROM pgfanout.checkpoints"
	for index, expected := range []bool{true, false} {
		earlierXID := pgserver.MustQueryValue[int64](t, conn, nextXIDSQL)
		pgserver.MustExec(t, conn, "CHECKPOINT")
		topology.RequireNoError(t, store.ID.RecordCheckpoint(t.Context(), conn, false))
		if actual := pgserver.MustQueryValue[int64](t, conn, nextXIDSQL) > earlierXID; actual != expected {
			t.Errorf("checkpoint %d is recorded: expected %t, actual %t", index, expected, actual)
		}
	}
}
