package relay_test

import (
	"fmt"
	"testing"

	"pgfanout/internal/protocol"
	"pgfanout/testbed/pgserver"
	"pgfanout/testbed/topology"
)

func TestPreparedUnpublishedRowsLoseNoSlot(t *testing.T) {
	t.Parallel()
	options := newItemOptions("stopped")
	options.Keys = topology.Keys{"max_log_size": "1MiB"}
	top := topology.StartForTest(t, options)
	stopApplier(t, top, top.Subscribers[0])
	conn := top.Publisher.ConnectForTest(t)
	for index := range 200 {
		pgserver.MustExec(t, conn, fmt.Sprintf(`BEGIN; INSERT INTO item (payload) VALUES ('kept');
			INSERT INTO extra SELECT %d * 1000 + n, md5(random()::text) FROM generate_series(1, 1000) n; PREPARE TRANSACTION 'load'`, index))
		pgserver.MustExec(t, conn, "COMMIT PREPARED 'load'")
	}
	waitForCheckpoint(t, top, top.Relays...)
	waitForCheckpoint(t, top, top.Relays...) // retention has run in between
	requireNoError(t, top.Subscribers[0].Applier.Start())
	top.RequireConverged(t)
	requireFirstGeneration(t, top, top.Subscribers...)
}

// The relay retains the rows of the smaller transactions, and discards those of the larger ones.
func TestTableIsPublishedWhileItsWritersArePending(t *testing.T) {
	t.Parallel()
	options := newItemOptions("two_phase", "one_phase")
	options.Subscriptions[1].Keys = topology.Keys{"two_phase": false}
	top := topology.StartForTest(t, options)
	buildInsertSQL := func(firstID, payloadSize int) string {
		return fmt.Sprintf("BEGIN; INSERT INTO item (payload) VALUES ('x'); INSERT INTO extra SELECT %d + n, repeat('x', %d) FROM generate_series(1, 20) n", firstID, payloadSize)
	}
	open := top.Publisher.ConnectForTest(t)
	pgserver.MustExec(t, open, buildInsertSQL(0, 1<<20))
	top.Publisher.MustExec(t, buildInsertSQL(100, 1<<20)+"; PREPARE TRANSACTION 'discarded'")
	top.Publisher.MustExec(t, buildInsertSQL(200, 1<<10)+"; PREPARE TRANSACTION 'retained'")
	top.Publisher.MustExec(t, "ALTER PUBLICATION items ADD TABLE extra")
	for _, statement := range []string{"COMMIT PREPARED 'retained'", "COMMIT PREPARED 'discarded'"} {
		top.RequireConverged(t)
		top.Publisher.MustExec(t, statement)
	}
	top.RequireConverged(t)
	pgserver.MustExec(t, open, "COMMIT")
	top.RequireConverged(t)
	requireFirstGeneration(t, top, top.Subscribers...)
}

func TestOldPrepareOfUnpublishedTableLosesNoSlot(t *testing.T) {
	t.Parallel()
	for key, value := range map[string]string{"max_slot_lag": "8MiB", "max_log_size": "1MiB"} {
		t.Run(key, func(t *testing.T) {
			t.Parallel()
			options := newItemOptions("two_phase", "one_phase")
			options.Keys = topology.Keys{key: value}
			options.Subscriptions[1].Keys = topology.Keys{"two_phase": false}
			top := topology.StartForTest(t, options)
			top.Publisher.MustExec(t, "BEGIN; INSERT INTO extra VALUES (0); PREPARE TRANSACTION 'inline'")
			top.Publisher.MustExec(t, "BEGIN; INSERT INTO extra SELECT generate_series(1, 1000); PREPARE TRANSACTION 'row file'")
			preparedLSN := markPosition(t, top)
			waitForCheckpoint(t, top, top.Relays...)
			top.Relays[0].Kill()
			requireNoError(t, top.Relays[0].Start())
			for step := range 8 {
				// Three steps exceed half of either limit. The release takes several rounds of maintenance, which two more can outrun.
				if step == 3 {
					waitForQuery(t, top.Publisher, "true", fmt.Sprintf("SELECT min(restart_lsn) > '%s' FROM pgfanout.slots", preparedLSN))
				}
				insertItems(t, top.Publisher, 10)
				for _, subscriber := range top.Subscribers {
					waitForConfirmation(t, top, subscriber)
				}
			}
			waitForStatus(t, top.Relays[0], "a freed log", func(status *protocol.Status) bool {
				return key == "max_slot_lag" || status.Relay.FloorLSN > preparedLSN
			})
			top.Publisher.MustExec(t, "COMMIT PREPARED 'inline'")
			top.Publisher.MustExec(t, "COMMIT PREPARED 'row file'")
			top.RequireConverged(t)
			requireFirstGeneration(t, top, top.Subscribers...)
		})
	}
}
