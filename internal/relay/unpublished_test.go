package relay_test

import (
	"fmt"
	"slices"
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

// passRetentionLimits writes more than the limits of newForeignPrepareOptions, while the subscribers stay current.
func passRetentionLimits(t *testing.T, top *topology.Topology) {
	t.Helper()
	preparedLSN := markPosition(t, top)
	for step := range 8 {
		// Three steps exceed half of either limit. The release takes several rounds of maintenance, which two more can outrun.
		if step == 3 {
			waitForQuery(t, top.Publisher, "true", fmt.Sprintf("SELECT min(restart_lsn) > '%s' FROM pgfanout.slots", preparedLSN))
		}
		insertItems(t, top.Publisher, 10)
		waitForReportedConfirmations(t, top)
	}
	waitForStatus(t, top.Relays[0], "a freed log", func(status *protocol.Status) bool {
		return top.Keys["max_log_size"] == nil || status.Relay.FloorLSN > preparedLSN
	})
}

// waitForReportedConfirmations waits until all appliers have confirmed the current position, and pgfanout.slots has all that the relay
// writes without a delay. It delays an advance below 256 KiB by a quarter of the age of the oldest prepared transaction, so the duration of
// repeated calls of waitForConfirmation would grow exponentially.
func waitForReportedConfirmations(t *testing.T, top *topology.Topology) {
	t.Helper()
	lsn := markPosition(t, top)
	waitForStatus(t, top.Relays[0], "reports that confirm "+lsn.String(), func(status *protocol.Status) bool {
		return len(status.Slots) == len(top.Subscribers) &&
			!slices.ContainsFunc(status.Slots, func(slot protocol.SlotStatus) bool { return slot.Report == nil || slot.Report.ConfirmedLSN < lsn })
	})
	waitForQuery(t, top.Publisher, "true", fmt.Sprintf("SELECT '%s' - min(confirmed_lsn) < 256 * 1024 FROM pgfanout.slots", lsn))
}

// newForeignPrepareOptions has a low value for limitKey, and a table that is only in another publication than the subscribers'.
func newForeignPrepareOptions(limitKey string) topology.Options {
	options := newItemOptions("two_phase", "one_phase")
	options.Schema += "; CREATE SCHEMA shared; CREATE TABLE other (id int PRIMARY KEY)"
	options.PublisherSQL = "CREATE PUBLICATION items FOR TABLE item, TABLES IN SCHEMA shared; CREATE TABLE altered (id int); CREATE PUBLICATION others FOR TABLE other, altered"
	options.Keys = topology.Keys{limitKey: map[string]string{"max_slot_lag": "8MiB", "max_log_size": "1MiB"}[limitKey]}
	options.Subscriptions[1].Keys = topology.Keys{"two_phase": false}
	return options
}

func TestOldPrepareOutsideTheSliceLosesNoSlot(t *testing.T) {
	t.Parallel()
	statements := []string{
		"INSERT INTO extra VALUES (0)", "INSERT INTO extra SELECT generate_series(1, 1000)", "INSERT INTO other VALUES (0)", "SELECT pg_current_xact_id()",
		"TRUNCATE altered; ALTER TABLE altered ADD weight float8 DEFAULT random()", "CREATE TABLE created AS SELECT 1 AS id",
	}
	for _, key := range []string{"max_slot_lag", "max_log_size"} {
		t.Run(key, func(t *testing.T) {
			t.Parallel()
			top := topology.StartForTest(t, newForeignPrepareOptions(key))
			for index, statement := range statements {
				top.Publisher.MustExec(t, fmt.Sprintf("BEGIN; %s; PREPARE TRANSACTION '%d'", statement, index))
			}
			waitForCheckpoint(t, top, top.Relays...)
			top.Relays[0].Kill()
			requireNoError(t, top.Relays[0].Start())
			passRetentionLimits(t, top)
			for index := range statements {
				top.Publisher.MustExec(t, fmt.Sprintf("COMMIT PREPARED '%d'", index))
			}
			top.RequireConverged(t)
			requireFirstGeneration(t, top, top.Subscribers...)
		})
	}
}

func TestTableOfDeletedPrepareJoinsTheSlice(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct{ preparedSQL, laterSQL string }{
		"added before the verdict": {"INSERT INTO other VALUES (1)", "ALTER PUBLICATION items ADD TABLE other"},
		"added by the transaction": {"INSERT INTO extra VALUES (1); ALTER PUBLICATION items ADD TABLE extra", "SELECT"},
		"created":                  {"CREATE TABLE shared.first AS SELECT 1 AS id; CREATE TABLE shared.second AS SELECT 2 AS id", "SELECT"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			options := newForeignPrepareOptions("max_log_size")
			if name == "created" {
				options.Subscriptions = options.Subscriptions[1:] // with two_phase, the subscriber has prepared the transaction
			}
			top := topology.StartForTest(t, options)
			top.Publisher.MustExec(t, "BEGIN; "+test.preparedSQL+"; PREPARE TRANSACTION 'old'")
			passRetentionLimits(t, top)
			top.Publisher.MustExec(t, test.laterSQL)
			top.Publisher.MustExec(t, "COMMIT PREPARED 'old'")
			top.RequireConverged(t)
			requireFirstGeneration(t, top, top.Subscribers...)
		})
	}
}

func TestOldPrepareInTheSliceIsRetained(t *testing.T) {
	t.Parallel()
	top := topology.StartForTest(t, newForeignPrepareOptions("max_slot_lag"))
	top.Publisher.MustExec(t, "BEGIN; INSERT INTO other VALUES (1); PREPARE TRANSACTION 'outside'")
	lowerLSN := markPosition(t, top)
	top.Publisher.MustExec(t, "BEGIN; INSERT INTO item VALUES (0); PREPARE TRANSACTION 'inside'")
	upperLSN := markPosition(t, top)
	top.Publisher.MustExec(t, "SELECT pg_logical_emit_message(true, 'padding', repeat('x', 5 << 20))")
	waitForQuery(t, top.Publisher, "true", fmt.Sprintf("SELECT min(restart_lsn) > '%s' FROM pgfanout.slots, pg_logical_emit_message(true, 'padding', '')", lowerLSN))
	waitForConfirmation(t, top, top.Subscribers[1])
	waitForQuery(t, top.Publisher, "true", fmt.Sprintf("SELECT max(restart_lsn) < '%s' FROM pgfanout.slots", upperLSN))
	top.Publisher.MustExec(t, "COMMIT PREPARED 'inside'")
	top.Publisher.MustExec(t, "ROLLBACK PREPARED 'outside'")
	top.RequireConverged(t)
}

func TestOldPrepareIsNoLagOfOnePhaseSlot(t *testing.T) {
	t.Parallel()
	options := newForeignPrepareOptions("max_slot_lag")
	options.Subscriptions = options.Subscriptions[1:]
	options.PublisherSQL += "; ALTER PUBLICATION items SET TABLE item WHERE (id >= 0)"
	top := topology.StartForTest(t, options)
	top.Publisher.MustExec(t, "BEGIN; INSERT INTO item VALUES (-1); PREPARE TRANSACTION 'filtered'; BEGIN; INSERT INTO item VALUES (0); PREPARE TRANSACTION 'inside'")
	for range 4 {
		top.Publisher.MustExec(t, "SELECT pg_logical_emit_message(true, 'padding', repeat('x', 3 << 20))")
		insertItems(t, top.Publisher, 3)
		waitForQuery(t, top.Publisher, "true", fmt.Sprintf("SELECT confirmed_lsn >= '%s' OR state = 'lost' FROM pgfanout.slots", markPosition(t, top)))
	}
	if state := top.Publisher.MustQueryText(t, "SELECT state FROM pgfanout.slots"); state != "active" {
		t.Fatalf("state of the slot: expected active, actual %s", state)
	}
	top.Relays[0].Kill()
	requireNoError(t, top.Relays[0].Start())
	top.Publisher.MustExec(t, "COMMIT PREPARED 'filtered'")
	top.Publisher.MustExec(t, "COMMIT PREPARED 'inside'")
	top.RequireConverged(t)
	requireFirstGeneration(t, top, top.Subscribers...)
}

func TestFilteredPrepareLosesNoOnePhaseSlot(t *testing.T) {
	t.Parallel()
	const unrelatedSQL = "ALTER TABLE altered ADD note text" // empties the stream's cache of Prepare entries
	for name, test := range map[string]struct {
		actions, laterSQL        string
		restartsRelay, isStopped bool
	}{
		"same filter":               {actions: "insert", laterSQL: unrelatedSQL},
		"restarted relay":           {actions: "insert, update, delete, truncate", laterSQL: unrelatedSQL, restartsRelay: true},
		"wider filter":              {actions: "insert, update, delete, truncate", laterSQL: "ALTER PUBLICATION items SET TABLE item"},
		"wider filter, insert-only": {actions: "insert", laterSQL: "ALTER PUBLICATION items SET TABLE item", isStopped: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			options := newForeignPrepareOptions("max_log_size")
			options.Subscriptions = options.Subscriptions[1:]
			options.PublisherSQL += "; ALTER PUBLICATION items SET TABLE item WHERE (id >= 0); ALTER PUBLICATION items SET (publish = '" + test.actions + "')"
			top := topology.StartForTest(t, options)
			top.Publisher.MustExec(t, "BEGIN; INSERT INTO item VALUES (-1); PREPARE TRANSACTION 'filtered'")
			passRetentionLimits(t, top)
			if test.restartsRelay {
				top.Relays[0].Kill()
				requireNoError(t, top.Relays[0].Start())
				passRetentionLimits(t, top)
			}
			top.Publisher.MustExec(t, test.laterSQL)
			top.Publisher.MustExec(t, "COMMIT PREPARED 'filtered'")
			if test.isStopped {
				requireContains(t, top.RequireState(t, "one_phase", "blocked").Error, "it is not copied automatically")
				return
			}
			top.RequireConverged(t)
			requireFirstGeneration(t, top, top.Subscribers...)
		})
	}
}

func TestOldPrepareBlocksNoCopyOfOnePhaseSlot(t *testing.T) {
	t.Parallel()
	options := newForeignPrepareOptions("max_slot_lag")
	options.Subscriptions = options.Subscriptions[1:]
	top := topology.StartForTest(t, options)
	top.Publisher.MustExec(t, "INSERT INTO other VALUES (1)")
	top.Publisher.MustExec(t, "BEGIN; INSERT INTO other VALUES (2); PREPARE TRANSACTION 'old'")
	passRetentionLimits(t, top)
	top.Publisher.MustExec(t, "ALTER PUBLICATION items ADD TABLE other")
	top.RequireConverged(t)
	top.Publisher.MustExec(t, "COMMIT PREPARED 'old'")
	top.RequireConverged(t)
	requireFirstGeneration(t, top, top.Subscribers...)
}
