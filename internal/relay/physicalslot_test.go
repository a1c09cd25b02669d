package relay_test

import (
	"testing"
	"time"

	"pgfanout/testbed/pgserver"
	"pgfanout/testbed/topology"
)

func TestOneAddressAtATimeSavesThePhysicalSlot(t *testing.T) {
	t.Parallel()
	options := newItemOptions()
	options.PublisherOptions.Settings = map[string]string{"max_slot_wal_keep_size": "64MB"}
	top := topology.CreateForTest(t, options)
	setPublisherDSN(t, top, top.Publisher.GetDSN()+" host=127.0.0.1,localhost")
	requireNoError(t, top.StartDaemons(t.Context()))
	waitForCheckpoint(t, top, top.Relays[0])
	conn := top.Publisher.ConnectForTest(t)
	pgserver.MustExec(t, conn, "SELECT pg_advisory_lock(1885824609, 1936486260)")
	const waiterCount = "SELECT count(*) FROM pg_locks WHERE locktype = 'advisory' AND NOT granted"
	for range 2 {
		for range 2 {
			markPosition(t, top)
			top.Publisher.MustExec(t, "SELECT pg_switch_wal()")
		}
		waitForCheckpoint(t, top, top.Relays[0])
		waitForQuery(t, top.Publisher, "true", "("+waiterCount+") > 0")
	}
	// The second address is polled several times meanwhile.
	for range 10 {
		if count := pgserver.MustQueryValue[int](t, conn, waiterCount); count > 1 {
			t.Fatalf("connections that replace the slot: expected at most 1, actual %d", count)
		}
		time.Sleep(100 * time.Millisecond)
	}
}
