package cli_test

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"pgfanout/internal/base/sqlconn"
	"pgfanout/testbed/pgserver"
	"pgfanout/testbed/topology"
)

const fenceTriggerCountSQL = "SELECT count(*) FROM pg_trigger WHERE tgname LIKE 'pgfanout%'"

func requireFenced(t *testing.T, top *topology.Topology, statements ...string) {
	t.Helper()
	for _, statement := range statements {
		err := top.Publisher.Exec(t.Context(), statement)
		if sqlconn.GetErrorCode(err) != "25006" || !strings.Contains(err.Error(), "subscriber replica has been promoted") {
			t.Errorf("%s: expected a rejection by the write fence, actual error %v", statement, err)
		}
	}
}

func startRegionalSlice(t *testing.T) *topology.Topology {
	options := newOptions(`CREATE TABLE "it's" (id int, "text" text, note text, PRIMARY KEY (id, "text")); CREATE TABLE archive (id int PRIMARY KEY);
		CREATE TABLE event (region int, id int, PRIMARY KEY (region, id)) PARTITION BY LIST (region);
		CREATE TABLE event_1 PARTITION OF event FOR VALUES IN (1); CREATE TABLE event_2 PARTITION OF event FOR VALUES IN (2)`)
	options.PublisherSQL = `CREATE TABLE unpublished (id int);
		INSERT INTO "it's" VALUES (1, '"text"'), (2, 'other'); INSERT INTO event VALUES (1, 1), (2, 1); INSERT INTO archive VALUES (1);
		CREATE PUBLICATION everything FOR TABLE "it's" WHERE ("text" COLLATE "C" IN ('"text"', 'x')), event WHERE (region IN (1, 3)) WITH (publish_via_partition_root);
		CREATE PUBLICATION inserts FOR TABLE archive WITH (publish = 'insert')`
	options.Subscriptions[0].Publications = []string{"everything", "inserts"}
	return topology.StartForTest(t, options)
}

func TestPromoteFencesExactlyTheSlice(t *testing.T) {
	t.Parallel()
	top := startRegionalSlice(t)
	startLoad(t, top.Publisher, "INSERT INTO event VALUES (2, txid_current()); SELECT pg_sleep(0.01)")
	requireCommand(t, top, "promote replica", 0, "the publisher rejects writes of its slice")
	top.Publisher.MustExec(t, "CREATE TABLE event_3 PARTITION OF event FOR VALUES IN (3)")
	requireFenced(t, top,
		`INSERT INTO "it's" VALUES (3, 'x')`, `UPDATE "it's" SET note = 'paid' WHERE id = 1`, `DELETE FROM "it's" WHERE id = 1`, `TRUNCATE "it's"`,
		`UPDATE "it's" SET "text" = 'x' WHERE id = 2`, `UPDATE "it's" SET "text" = 'other' WHERE id = 1`,
		"INSERT INTO event_1 VALUES (1, 2)", "INSERT INTO event VALUES (3, 1)", "UPDATE event SET region = 3 WHERE region = 2 AND id = 1",
		"UPDATE event SET region = 2, id = -1 WHERE region = 1", "TRUNCATE event_1", "INSERT INTO archive VALUES (2)",
		"SET session_replication_role = replica; INSERT INTO event VALUES (1, 2)", "SET session_replication_role = replica; INSERT INTO event VALUES (3, 2)")
	top.Publisher.MustExec(t, `INSERT INTO "it's" VALUES (3, 'other'); UPDATE "it's" SET note = 'paid' WHERE id = 2; DELETE FROM "it's" WHERE id = 3;
		DELETE FROM archive; INSERT INTO unpublished VALUES (1); TRUNCATE event_2`)
	requireCommand(t, top, "check", 7, "a write fence rejects writes", `DROP FUNCTION IF EXISTS "pgfanout"."write_fence_replica" CASCADE`)

	requireCommand(t, top, "resync replica --force", 0)
	waitForValue(t, top.Publisher, fenceTriggerCountSQL, "0")
	top.Publisher.MustExec(t, "INSERT INTO event VALUES (1, 2)")
}

// The prepared transaction has only rows of another slice, and locks the last table of the fence.
func TestPromoteRemovesAFenceThatItCannotComplete(t *testing.T) {
	t.Parallel()
	top := startRegionalSlice(t)
	top.Publisher.MustExec(t, `BEGIN; INSERT INTO "it's" VALUES (5, 'other'); PREPARE TRANSACTION 'payment'`)
	reader := top.Publisher.ConnectForTest(t)
	pgserver.MustExec(t, reader, "BEGIN; SELECT FROM archive, event")
	waitForWriterRefusal(t, top, "prepared transaction 'payment' on table")
	waitForWriterRefusal(t, top, "accepts writes, but its triggers remain")
	top.Publisher.MustExec(t, "INSERT INTO archive VALUES (2); INSERT INTO event VALUES (1, 2)")
	pgserver.MustExec(t, reader, "COMMIT")
	waitForWriterRefusal(t, top, "prepared transaction 'payment' on table")
	waitForValue(t, top.Publisher, fenceTriggerCountSQL, "0")
	top.Publisher.MustExec(t, "COMMIT PREPARED 'payment'")
	requireCommand(t, top, "promote replica", 0, "ready for writes")
	waitForValue(t, top.Subscribers[0].Database, "SELECT count(*) FROM event", "2")
}

// The server logs each wait in which its deadlock detector has run. That detector would write beyond its array here.
func TestFenceRunsNoDeadlockCheckBehindManyPreparedTransactions(t *testing.T) {
	t.Parallel()
	options := newOptions("CREATE TABLE event (region int, id int, PRIMARY KEY (region, id))")
	options.PublisherSQL = "CREATE PUBLICATION everything FOR TABLE event WHERE (region = 1)"
	options.PublisherOptions.Settings = map[string]string{"max_connections": "40", "log_lock_waits": "on"}
	top := topology.StartForTest(t, options)
	top.RequireConverged(t)
	conn := top.Publisher.ConnectForTest(t)
	for id := range 100 {
		pgserver.MustExec(t, conn, fmt.Sprintf("BEGIN; INSERT INTO event VALUES (2, %d); PREPARE TRANSACTION '%[1]d'", id))
	}
	waitForWriterRefusal(t, top, "100 transactions keep locks")
	log, err := os.ReadFile(top.Publisher.Server.LogPath)
	topology.RequireNoError(t, err)
	if strings.Contains(string(log), "still waiting for ShareRowExclusiveLock") {
		t.Errorf("expected no deadlock check in the publisher's log, actual:\n%s", log)
	}
}

// An event trigger delays the fence after every other check.
func TestPromoteRefusesACommitDirectlyBeforeItsFence(t *testing.T) {
	t.Parallel()
	top := topology.StartForTest(t, newOptions(itemSchema))
	top.Publisher.MustExec(t, `CREATE FUNCTION delay() RETURNS event_trigger LANGUAGE plpgsql AS 'BEGIN PERFORM pg_advisory_xact_lock(7); END';
		CREATE EVENT TRIGGER delay ON ddl_command_start WHEN TAG IN ('CREATE FUNCTION') EXECUTE FUNCTION delay(); ALTER EVENT TRIGGER delay ENABLE ALWAYS`)
	blocker := top.Publisher.ConnectForTest(t)
	pgserver.MustExec(t, blocker, "SELECT pg_advisory_lock(7)")
	command := top.AddCommand("promote", "promote", "replica")
	topology.RequireNoError(t, command.Start())
	waitForValue(t, top.Publisher, "SELECT count(*) FROM pg_locks WHERE NOT granted AND objid = 7", "1")
	top.Publisher.MustExec(t, "INSERT INTO item VALUES (1)")
	pgserver.MustExec(t, blocker, "SELECT pg_advisory_unlock(7)")
	if exitCode, err := command.Wait(t.Context()); exitCode != 1 || !strings.Contains(command.ReadLog(), "stop its writers") {
		t.Fatalf("expected a refusal for the writer, actual exit code %d, error %v:\n%s", exitCode, err, command.ReadLog())
	}
	top.Publisher.MustExec(t, "INSERT INTO item VALUES (2)")
	top.RequireConverged(t)
}

func TestPromoteWithARoleThatCannotCreateTheFence(t *testing.T) {
	t.Parallel()
	top := startRegionalSlice(t)
	top.Publisher.MustExec(t, "CREATE ROLE reader LOGIN REPLICATION IN ROLE pg_read_all_data; ALTER SCHEMA pgfanout OWNER TO reader")
	top.Publisher.MustExec(t, "CREATE ROLE pgfanout_confined ROLE reader")
	path := writeChangedConfig(t, top, top.Publisher.GetDSN(), top.Publisher.GetDSN()+" user=reader")
	requireRun(t, []string{"promote", "replica", "-c", path}, 1, "--print-fence")
	top.Publisher.MustExec(t, "INSERT INTO event VALUES (1, 2)")

	script := requireRun(t, []string{"promote", "replica", "--print-fence", "-c", path}, 0)
	top.Publisher.MustExec(t, script)
	top.Publisher.MustExec(t, "ALTER TABLE event_1 DISABLE TRIGGER pgfanout_replica_update")
	requireRun(t, []string{"promote", "replica", "-c", path}, 1, "--print-fence")
	top.Publisher.MustExec(t, script)
	requireRun(t, []string{"promote", "replica", "-c", path}, 0, "the publisher rejects writes of its slice")
	requireFenced(t, top, "UPDATE event SET id = 5 WHERE region = 1 AND id = 1")
	waitForValue(t, top.Subscribers[0].Database, "SELECT count(*) FROM event", "2")

	requireRun(t, []string{"resync", "replica", "--force", "-c", path}, 0)
	waitForValue(t, top.Publisher, fenceTriggerCountSQL, "0")
}

func TestUninstallRemovesTheFence(t *testing.T) {
	t.Parallel()
	top := topology.StartForTest(t, newOptions(itemSchema))
	requireCommand(t, top, "promote replica", 0)
	requireFenced(t, top, "INSERT INTO item VALUES (1)")
	top.Subscribers[0].Applier.Kill()
	top.Relays[0].Kill()
	waitForRelayDisconnection(t, top)
	requireCommand(t, top, "uninstall", 0, "the write fence of replica")
	waitForValue(t, top.Publisher, schemaCountQuery, "0")
	top.Publisher.MustExec(t, "INSERT INTO item VALUES (1)")
}

func TestForcedPromotionLeavesThePublisherWritable(t *testing.T) {
	t.Parallel()
	top := topology.StartForTest(t, newOptions(itemSchema))
	requireCommand(t, top, "promote replica --force", 0, "no write fence")
	top.Publisher.MustExec(t, "INSERT INTO item VALUES (1)")
}

func TestPromoteFencesLaterPartitionsOfPublishedParents(t *testing.T) {
	t.Parallel()
	options := newOptions(`CREATE TABLE event (day int PRIMARY KEY) PARTITION BY RANGE (day); CREATE TABLE event_1 PARTITION OF event FOR VALUES FROM (0) TO (10);
		CREATE TABLE recent PARTITION OF event FOR VALUES FROM (10) TO (20) PARTITION BY LIST (day); CREATE TABLE recent_10 PARTITION OF recent FOR VALUES IN (10);
		CREATE TABLE empty (day int PRIMARY KEY) PARTITION BY LIST (day);
		CREATE TABLE dock (region int PRIMARY KEY) PARTITION BY LIST (region); CREATE TABLE dock_1 PARTITION OF dock FOR VALUES IN (1)`)
	options.PublisherSQL = `INSERT INTO event VALUES (1), (10);
		CREATE PUBLICATION everything FOR TABLE recent, empty, dock_1; CREATE PUBLICATION inserts FOR TABLE event WITH (publish = 'insert')`
	options.Subscriptions[0].Publications = []string{"everything", "inserts"}
	top := topology.StartForTest(t, options)
	top.Publisher.MustExec(t, requireCommand(t, top, "promote replica --print-fence", 0))
	expectedOID := top.Publisher.MustQueryText(t, "SELECT 'pgfanout.write_fence_replica'::regproc::oid")
	requireCommand(t, top, "promote replica", 0, "the publisher rejects writes of its slice")
	waitForValue(t, top.Publisher, "SELECT 'pgfanout.write_fence_replica'::regproc::oid", expectedOID)
	top.Publisher.MustExec(t, `CREATE TABLE event_2 PARTITION OF event FOR VALUES FROM (20) TO (30); CREATE TABLE recent_11 PARTITION OF recent FOR VALUES IN (11);
		CREATE TABLE empty_1 PARTITION OF empty DEFAULT; CREATE TABLE dock_2 PARTITION OF dock FOR VALUES IN (2)`)
	requireFenced(t, top, "INSERT INTO event VALUES (2)", "INSERT INTO event VALUES (20)", "INSERT INTO recent_11 VALUES (11)", "INSERT INTO empty VALUES (1)",
		"DELETE FROM recent_10", "TRUNCATE recent_10", "INSERT INTO dock VALUES (1)")
	top.Publisher.MustExec(t, "DELETE FROM event_1; INSERT INTO dock VALUES (2)")
}

// A dump of the publisher contains its write fence.
func TestCheckReportsAFenceOnTheSubscriber(t *testing.T) {
	t.Parallel()
	top := topology.StartForTest(t, newOptions(itemSchema))
	top.Subscribers[0].MustExec(t, requireCommand(t, top, "promote replica --print-fence", 0))
	const dropSQL = `DROP FUNCTION IF EXISTS "pgfanout"."write_fence_replica" CASCADE`
	requireCommand(t, top, "check", 0, "the subscriber has a write fence", "run on the subscriber: "+dropSQL)
	top.Publisher.MustExec(t, "INSERT INTO item VALUES (1)")
	top.RequireState(t, "replica", "blocked")
	top.Subscribers[0].MustExec(t, dropSQL)
	top.RequireConverged(t)
}
