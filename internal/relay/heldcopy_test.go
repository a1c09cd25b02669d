package relay_test

import (
	"strings"
	"testing"

	"pgfanout/internal/protocol"
	"pgfanout/testbed/topology"
)

// No slot retains the Prepare entry of a transaction outside its slice.
func TestVerdictOutsideSliceDoesNotExtendHeldCopy(t *testing.T) {
	t.Parallel()
	options := newItemOptions("copy")
	options.PublisherSQL += "; CREATE TABLE event (day int) PARTITION BY LIST (day); CREATE TABLE day_1 PARTITION OF event FOR VALUES IN (1); " +
		"INSERT INTO event VALUES (1); ALTER PUBLICATION items SET (publish_via_partition_root); ALTER PUBLICATION items ADD TABLE event, extra WHERE (id > 0)"
	options.Subscriptions[0].Keys = topology.Keys{"removed_partitions": "keep"}
	top := topology.StartForTest(t, options)
	subscriber := top.Subscribers[0]
	top.Publisher.MustExec(t, "DROP TABLE day_1")
	top.Publisher.MustExec(t, "BEGIN; INSERT INTO extra VALUES (-1); PREPARE TRANSACTION 'outside'")
	prepareLSN := markPosition(t, top)
	for range 3 {
		insertItems(t, top.Publisher, 5)
		waitForCheckpoint(t, top, top.Relays...)
	}
	waitForQuery(t, top.Publisher, "true", "SELECT restart_lsn >= '"+markPosition(t, top).String()+"' FROM pgfanout.slots")

	subscriber.Applier.Kill()
	top.Publisher.MustExec(t, "ALTER PUBLICATION items SET TABLE item, event, extra WHERE (id > 5)")
	top.Publisher.MustExec(t, "COMMIT PREPARED 'outside'")
	top.Publisher.MustExec(t, "INSERT INTO extra VALUES (6)")
	waitForStatus(t, top.Relays[0], "a floor above the PREPARE", func(status *protocol.Status) bool { return status.Relay.FloorLSN > prepareLSN })
	requireNoError(t, subscriber.Applier.Start())
	waitForQuery(t, subscriber.Database, "(6,1)", "SELECT (id, day) FROM extra, event")
}

// Release 0.2.0 let restart_lsn pass the transactions that a subscriber has prepared.
func TestCopyReplacesDeletedPrepareThatBlocksDDL(t *testing.T) {
	const attachSQL = "CREATE TABLE payment_2 (LIKE payment); ALTER TABLE payment ATTACH PARTITION payment_2 FOR VALUES IN (2)"
	for name, test := range map[string]struct{ ddl, verdict, expectedRowCount string }{
		"partition and commit":   {attachSQL, "COMMIT", "2"},
		"partition and rollback": {attachSQL, "ROLLBACK", "1"},
		"column list and commit": {"ALTER PUBLICATION items SET TABLE item, invoice, payment", "COMMIT", "2"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			options := newItemOptions("copy")
			options.Schema += "; CREATE TABLE payment (id int PRIMARY KEY) PARTITION BY LIST (id); CREATE TABLE payment_1 PARTITION OF payment FOR VALUES IN (1, 3)"
			options.PublisherSQL += `; CREATE TABLE invoice (id int PRIMARY KEY, note text DEFAULT 'note');
				ALTER PUBLICATION items SET (publish_via_partition_root); ALTER PUBLICATION items ADD TABLE invoice (id), payment`
			top := topology.StartForTest(t, options)
			subscriber := top.Subscribers[0]
			top.Publisher.MustExec(t, "BEGIN; INSERT INTO invoice VALUES (1); INSERT INTO payment VALUES (1); PREPARE TRANSACTION 'deleted'")
			prepareLSN := markPosition(t, top)
			for range 3 {
				insertItems(t, top.Publisher, 5)
				waitForCheckpoint(t, top, top.Relays...)
			}
			restartLSN := markPosition(t, top).String()
			top.Publisher.MustExec(t, "BEGIN; INSERT INTO payment VALUES (3); PREPARE TRANSACTION 'retained'")
			subscriber.RequirePreparedGIDs(t, "deleted", "retained")
			waitForQuery(t, top.Publisher, "true", "SELECT confirmed_lsn >= '"+markPosition(t, top).String()+"' FROM pgfanout.slots")

			subscriber.Applier.Kill()
			top.Relays[0].Kill()
			for _, sql := range []string{
				"UPDATE pgfanout.slots SET restart_lsn = '" + restartLSN + "'", test.ddl,
				"INSERT INTO invoice VALUES (2)", test.verdict + " PREPARED 'deleted'", "COMMIT PREPARED 'retained'",
			} {
				top.Publisher.MustExec(t, sql)
			}
			requireNoError(t, top.Relays[0].Start())
			waitForStatus(t, top.Relays[0], "a floor above the PREPARE", func(status *protocol.Status) bool { return status.Relay.FloorLSN > prepareLSN })
			requireNoError(t, subscriber.Applier.Start())
			top.RequireConverged(t)
			waitForQuery(t, subscriber.Database, test.expectedRowCount, "SELECT count(*) FROM invoice")
			if log := subscriber.Applier.ReadLog(); !strings.Contains(log, "no longer has the transaction") {
				t.Errorf("expected a copy for the deleted Prepare entry, actual log:\n%s", log)
			}
			subscriber.RequirePreparedGIDs(t)
		})
	}
}
