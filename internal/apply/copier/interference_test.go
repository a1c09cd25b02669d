package copier_test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"

	"pgfanout/internal/apply/store"
	"pgfanout/internal/base/pg"
	"pgfanout/testbed/pgserver"
	"pgfanout/testbed/topology"
)

// pauseRanges keeps the ranges for which condition holds from committing, until the result is called.
func pauseRanges(t *testing.T, subscriber *topology.Subscriber, condition string) (resume func()) {
	t.Helper()
	conn := subscriber.ConnectForTest(t)
	_, err := store.Open(t.Context(), conn, subscriber.Name)
	topology.RequireNoError(t, err)
	pgserver.MustExec(t, conn, `CREATE TABLE pgfanout.paused AS SELECT;
		CREATE FUNCTION public.pause() RETURNS trigger LANGUAGE plpgsql SECURITY DEFINER AS 'BEGIN WHILE EXISTS (TABLE pgfanout.paused) LOOP PERFORM pg_sleep(0.02); END LOOP; RETURN NEW; END';
		CREATE TRIGGER pause BEFORE UPDATE ON pgfanout.copy_ranges FOR EACH ROW WHEN (`+condition+`) EXECUTE FUNCTION public.pause();
		ALTER TABLE pgfanout.copy_ranges ENABLE ALWAYS TRIGGER pause; ALTER TABLE pgfanout.paused REPLICA IDENTITY FULL`)
	return func() { subscriber.MustExec(t, "DELETE FROM pgfanout.paused") }
}

// waitForPause waits until one range has committed and another is paused.
func waitForPause(t *testing.T, subscriber *topology.Subscriber) {
	t.Helper()
	waitForRow(t, subscriber.Database, "pgfanout.copy_ranges, pg_stat_activity WHERE row_count > 0 AND wait_event = 'PgSleep' AND datname = current_database()")
}

// startPausedCopy returns while the second range of the largest table is paused. No later range has been read.
func startPausedCopy(t *testing.T, options topology.Options, subscriberSQL string) (top *topology.Topology, subscriber *topology.Subscriber, resume func()) {
	t.Helper()
	top, subscriber = createTopology(t, options, topology.Subscription{Schema: options.Schema + subscriberSQL, Keys: topology.Keys{"max_copy_connections": 1}})
	resume = pauseRanges(t, subscriber, "NEW.first_block > 0")
	topology.RequireNoError(t, subscriber.Applier.Start())
	waitForPause(t, subscriber)
	return top, subscriber, resume
}

// requireRestarts compares the tables whose staged rows were discarded, in that order.
func requireRestarts(t *testing.T, subscriber *topology.Subscriber, expected ...string) {
	t.Helper()
	var actual []string
	for line := range strings.Lines(subscriber.Applier.ReadLog()) {
		if _, rest, isRestart := strings.Cut(line, `a table restarts" subscription=copy table=public.`); isRestart {
			actual = append(actual, strings.Fields(rest)[0])
		}
	}
	if fmt.Sprint(actual) != fmt.Sprint(expected) {
		t.Fatalf("restarted tables: expected %v, actual %v", expected, actual)
	}
}

func TestResumeDiscardsRowsOfOtherPublications(t *testing.T) {
	top, subscriber, resume := startPausedCopy(t, topology.Options{Schema: itemSchema, PublisherSQL: largeItemRows +
		"CREATE PUBLICATION items FOR TABLE item WHERE (id % 2 = 0); CREATE PUBLICATION odd FOR TABLE item WHERE (id % 2 = 1)"}, "")
	subscriber.Applier.Kill()
	top.Relays[0].Kill()
	resume()
	subscriber.Publications = []string{"odd"}
	topology.RequireNoError(t, top.WriteConfig())
	topology.RequireNoError(t, top.StartDaemons(t.Context()))
	top.RequireConverged(t)
	requireRestarts(t, subscriber, "item")
}

func TestResumeKeepsUnchangedRowsAfterPublisherRestart(t *testing.T) {
	top, subscriber, resume := startPausedCopy(t, topology.Options{Schema: strings.ReplaceAll(itemSchema, "PRIMARY KEY", ""), PublisherSQL: largeItemRows + publishAll}, "")
	topology.RequireNoError(t, top.Publisher.Server.Restart(t.Context()))
	resume()
	top.RequireConverged(t)
	requireRestarts(t, subscriber)
}

func TestDDLRestartsOnlyItsTable(t *testing.T) {
	for name, sql := range map[string]string{
		"dropped column": "ALTER TABLE other DROP quantity",
		"rewrite":        "ALTER TABLE other ALTER quantity TYPE int USING quantity + 1",
		"replacement":    "ALTER TABLE other RENAME TO former; ALTER TABLE unpublished RENAME TO other; ALTER PUBLICATION items SET TABLE item, other WHERE (id > 5)",
	} {
		t.Run(name, func(t *testing.T) {
			top, subscriber, resume := startPausedCopy(t, topology.Options{
				Schema: strings.Replace(itemSchema, "PRIMARY KEY", "", 1),
				PublisherSQL: largeItemRows + `CREATE TABLE unpublished (LIKE other INCLUDING ALL); INSERT INTO unpublished VALUES (5), (6);
					CREATE PUBLICATION items FOR TABLE item, other`,
			}, "")
			top.Publisher.MustExec(t, sql+"; INSERT INTO item VALUES (0)")
			resume()
			top.RequireConverged(t)
			requireRestarts(t, subscriber, "other")
		})
	}
}

// One removed partition is partly staged, and the other not at all. Later rows have the bound of each.
func TestRemovedPartitionsCostOnlyTheirRows(t *testing.T) {
	for name, key := range map[string]string{"key": ", PRIMARY KEY (day, id)", "no key": ""} {
		t.Run(name, func(t *testing.T) {
			top, subscriber, resume := startPausedCopy(t, topology.Options{
				Schema: "CREATE TABLE event (day int, id int, label text" + key + ") PARTITION BY LIST (day);",
				PublisherSQL: `CREATE TABLE event_0 PARTITION OF event DEFAULT; CREATE TABLE event_1 PARTITION OF event FOR VALUES IN (1);
					CREATE TABLE event_2 PARTITION OF event FOR VALUES IN (2); ALTER TABLE event_0 REPLICA IDENTITY FULL; ALTER TABLE event_1 REPLICA IDENTITY FULL;
					INSERT INTO event SELECT g % 8, g, repeat('x', 300) FROM generate_series(1, 20000) g;
					CREATE PUBLICATION items FOR TABLE event WITH (publish_via_partition_root)`,
			}, "CREATE TABLE rest PARTITION OF event DEFAULT")
			top.Publisher.MustExec(t, "UPDATE event SET day = 1 WHERE day = 3")
			top.Publisher.MustExec(t, "CREATE TABLE event_3 PARTITION OF event FOR VALUES IN (3); INSERT INTO event VALUES (3, 0)")
			top.Publisher.MustExec(t, "DROP TABLE event_0; ALTER TABLE event DETACH PARTITION event_2; ALTER TABLE event_2 RENAME TO detached")
			top.Publisher.MustExec(t, "CREATE TABLE event_4 PARTITION OF event FOR VALUES IN (2, 4); INSERT INTO event VALUES (2, 2), (4, 4)")
			resume()
			top.RequireConverged(t)
			requireRestarts(t, subscriber)
		})
	}
}

func TestStatusNamesTheCauseOfRestart(t *testing.T) {
	top, subscriber, resume := startPausedCopy(t, topology.Options{Schema: itemSchema, PublisherSQL: largeItemRows + publishAll}, "")
	subscriber.Applier.Kill()
	top.Publisher.MustExec(t, "VACUUM FULL item")
	topology.RequireNoError(t, subscriber.Applier.Start())
	waitForOutput(t, top, "restart 1 of the copy of table public.item: it was truncated or rewritten on the publisher", "status")
	resume()
	top.RequireConverged(t)
}

// Every query and every new connection of the publisher would queue behind a statement that waits for a catalog.
func TestCopyDoesNotBlockLocksOnPublisherCatalogs(t *testing.T) {
	top, _, resume := startPausedCopy(t, topology.Options{Schema: itemSchema, PublisherSQL: largeItemRows + publishAll}, "")
	waitForRow(t, top.Publisher, `pg_stat_activity guard WHERE application_name = 'pgfanout copy' AND wait_event = 'PgSleep'
		AND NOT EXISTS (SELECT FROM pg_locks WHERE pid = guard.pid AND locktype = 'relation')`)
	top.Publisher.MustExec(t, "VACUUM FULL pg_class")
	resume()
	top.RequireConverged(t)
}

func TestStagingTablesAreHidden(t *testing.T) {
	top, subscriber, resume := startPausedCopy(t, topology.Options{Schema: itemSchema, PublisherSQL: largeItemRows + publishAll},
		"CREATE ROLE analyst IN ROLE pg_read_all_data; ALTER DEFAULT PRIVILEGES GRANT ALL ON TABLES TO analyst; CREATE PUBLICATION downstream FOR ALL TABLES")
	requireText(t, subscriber.Database, `SELECT count(*) FROM pgfanout.copy_tables
		WHERE name NOT IN (SELECT tablename FROM pg_publication_tables) AND NOT has_table_privilege('analyst', 'pgfanout.' || name, 'TRUNCATE')`, "2")
	countSQL := "SELECT count(*) > 0 FROM pgfanout." + subscriber.MustQueryText(t, "SELECT name FROM pgfanout.copy_ranges WHERE row_count > 0")
	requireText(t, subscriber.Database, countSQL, "true")
	analyst := subscriber.ConnectForTest(t)
	if pgserver.MustExec(t, analyst, "SET ROLE analyst"); pgserver.MustQueryValue[bool](t, analyst, countSQL) {
		t.Fatal("a member of pg_read_all_data can read staged rows")
	}
	// The crash empties the staging tables, but not their records.
	subscriber.MustExec(t, "CHECKPOINT")
	subscriber.Server.Kill()
	topology.RequireNoError(t, subscriber.Server.Start(t.Context()))
	resume()
	top.RequireConverged(t)
}

func TestSwapFollowsLocalDDL(t *testing.T) {
	const definitionSQL = `SELECT concat(relrowsecurity, ARRAY(SELECT indexdef FROM pg_indexes WHERE tablename = relname ORDER BY 1)) FROM pg_class WHERE relname = 'item'`
	for name, sql := range map[string]string{
		"dropped index": "DROP INDEX label; ALTER TABLE item ENABLE ROW LEVEL SECURITY", "altered index": "ALTER INDEX label SET (fillfactor = 50)",
	} {
		t.Run(name, func(t *testing.T) {
			top, subscriber, resume := startPausedCopy(t, topology.Options{Schema: itemSchema, PublisherSQL: largeItemRows + publishAll}, "CREATE UNIQUE INDEX label ON item (label)")
			subscriber.MustExec(t, sql)
			expected := subscriber.MustQueryText(t, definitionSQL)
			resume()
			top.RequireConverged(t)
			requireText(t, subscriber.Database, definitionSQL, expected)
		})
	}
}

// An enum key cannot be refreshed, so the staged rows stay at a snapshot that the stream has passed.
func TestMergeUndoesNoStreamedChange(t *testing.T) {
	const schema = "CREATE TYPE region AS ENUM ('north'); CREATE TABLE item (id int, region region DEFAULT 'north', PRIMARY KEY (id, region));"
	top, subscriber := createTopology(t,
		topology.Options{Schema: schema, PublisherSQL: "INSERT INTO item VALUES (1), (2), (100); CREATE PUBLICATION items FOR TABLE item WHERE (id < 100)"},
		topology.Subscription{Schema: schema + "ALTER TABLE item ADD note int"})
	startAndConverge(t, top)
	resume := pauseRanges(t, subscriber, "true")
	top.Publisher.MustExec(t, "ALTER PUBLICATION items SET TABLE item")
	waitForRow(t, subscriber.Database, "pg_stat_activity WHERE wait_event = 'PgSleep' AND query LIKE '%copy_ranges SET%'")
	top.Publisher.MustExec(t, "UPDATE item SET id = 3 WHERE id = 2; INSERT INTO item VALUES (4)")
	waitForRow(t, subscriber.Database, "item WHERE id = 4")
	subscriber.MustExec(t, "UPDATE item SET note = id")
	resume()
	top.RequireConverged(t)
	requireText(t, subscriber.Database, "SELECT array_agg(note ORDER BY id) FROM item", "{1,3,4,NULL}")
}

func TestMergeHitsConcurrentlyUpdatedRows(t *testing.T) {
	for name, constraints := range map[string]string{"key": ", PRIMARY KEY (id)", "two keys": ", PRIMARY KEY (id), UNIQUE (quantity)", "only on publisher": ""} {
		t.Run(name, func(t *testing.T) {
			top, subscriber := createTopology(t,
				topology.Options{Schema: itemSchema, PublisherSQL: "INSERT INTO item SELECT g, g, 'x' FROM generate_series(1, 3) g; CREATE PUBLICATION items FOR TABLE item (id, quantity)"},
				topology.Subscription{Schema: "CREATE TABLE item (note text, id int, quantity int, label text" + constraints + ")"})
			startAndConverge(t, top)
			subscriber.MustExec(t, `CREATE FUNCTION reject() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RAISE ''a remaining row was deleted''; END';
				CREATE TRIGGER reject AFTER DELETE ON item FOR EACH ROW WHEN (OLD.id > 1) EXECUTE FUNCTION reject(); ALTER TABLE item ENABLE ALWAYS TRIGGER reject`)
			writer := subscriber.ConnectForTest(t)
			pgserver.MustExec(t, writer, "BEGIN; UPDATE item SET note = 'n' WHERE id < 3")
			top.Publisher.MustExec(t, "ALTER PUBLICATION items SET TABLE item WHERE (id > 1)")
			waitForRow(t, subscriber.Database, "pg_locks WHERE locktype = 'transactionid' AND NOT granted")
			pgserver.MustExec(t, writer, "COMMIT")
			top.RequireConverged(t)
			requireText(t, subscriber.Database, "SELECT string_agg(concat(id, label, note), ' ' ORDER BY id) FROM item", "2xn 3x")
		})
	}
}

func TestAutomaticCopyKeepsRowsOfBuiltInSubscription(t *testing.T) {
	const narrowFilterSQL = "ALTER PUBLICATION items SET TABLE item WHERE (id < 50)"
	for name, test := range map[string]struct{ state, publisherSQL string }{
		"enabled": {"ENABLE", narrowFilterSQL}, "disabled": {"DISABLE", narrowFilterSQL},
		"rewrite": {"ENABLE", "ALTER TABLE item ALTER quantity TYPE int USING quantity + 1"},
	} {
		t.Run(name, func(t *testing.T) {
			top, subscriber := createTopology(t, topology.Options{Schema: itemSchema, PublisherSQL: `INSERT INTO item VALUES (1), (101);
				CREATE PUBLICATION items FOR TABLE item WHERE (id < 100); CREATE PUBLICATION rest FOR TABLE item WHERE (id >= 100)`}, topology.Subscription{})
			startAndConverge(t, top)
			subscriber.MustExec(t, "CREATE SUBSCRIPTION rest CONNECTION "+pg.QuoteLiteral(top.Publisher.GetDSN())+" PUBLICATION rest")
			waitForRow(t, subscriber.Database, "item WHERE id = 101")
			subscriber.MustExec(t, "ALTER SUBSCRIPTION rest "+test.state)
			top.Publisher.MustExec(t, test.publisherSQL)
			requireBlocked(t, top, "copy", `built-in subscription "rest"`)
			requireText(t, subscriber.Database, "SELECT count(*) FROM item", "2")
			top.MustRunCommand(t, "resync", "copy", "--table", "public.item")
			top.RequireConverged(t)
		})
	}
}

// The other subscription's record names the root, and the refused table is a partition.
func TestRepairOfSharedTableCoversItsRoot(t *testing.T) {
	const schema = "CREATE TABLE event (id int PRIMARY KEY) PARTITION BY LIST (id); CREATE TABLE event_rest PARTITION OF event DEFAULT;"
	top, subscriber := createTopology(t, topology.Options{Schema: schema, PublisherSQL: "INSERT INTO event VALUES (1);" + publishAll}, topology.Subscription{})
	other, err := store.Open(t.Context(), subscriber.ConnectForTest(t), "other")
	topology.RequireNoError(t, err)
	subscriber.MustExec(t, fmt.Sprintf("INSERT INTO pgfanout.replicated_tables VALUES (%d, 'event')", other.ID))
	topology.RequireNoError(t, subscriber.Applier.Start())
	subscriber.MustExec(t, requireBlocked(t, top, "copy", `"other" also writes it`).Failure.RepairSQL)
	top.RequireConverged(t)
}

// The restored server reaches the same LSNs on the same timeline, and the new change log has no commit below them.
func TestResumeDiscardsRowsOfErasedHistory(t *testing.T) {
	t.Parallel()
	top := topology.CreateForTest(t, topology.Options{
		Schema: itemSchema + "ALTER TABLE item SET (fillfactor = 40);", PublisherSQL: largeItemRows + "CREATE PUBLICATION items FOR TABLE item",
		Subscriptions: []topology.Subscription{{Name: "copy", Publications: []string{"items"}, Keys: topology.Keys{"max_copy_connections": 1}}},
	})
	subscriber := top.Subscribers[0]
	backup, err := top.Publisher.Server.Backup(t.Context(), "backup")
	topology.RequireNoError(t, err)
	top.Publisher.MustExec(t, "UPDATE item SET quantity = 1")
	resume := pauseRanges(t, subscriber, "NEW.first_block > 0")
	topology.RequireNoError(t, errors.Join(top.Relays[0].Start(), subscriber.Applier.Start()))
	waitForPause(t, subscriber)
	subscriber.Applier.Kill()
	top.Relays[0].Kill()
	resume()
	topology.RequireNoError(t, errors.Join(top.Publisher.Server.Restore(t.Context(), backup), os.RemoveAll(top.Relays[0].DataDirectory), top.Relays[0].Start()))
	topology.RequireNoError(t, top.WaitUntilDecoded(t.Context()))
	top.Publisher.MustExec(t, "SELECT pg_logical_emit_message(true, 'padding', repeat('x', 50000000))")
	startAndConverge(t, top)
	requireRestarts(t, subscriber, "item")
}

// The reader holds its first lock until the applier waits for it, and then requests a table that the applier has altered.
func TestFirstCopyAltersTablesBesideReaderWithOppositeOrder(t *testing.T) {
	top, subscriber := createTopology(t, topology.Options{Schema: itemSchema, PublisherSQL: "ALTER TABLE item ADD added int; ALTER TABLE other ADD added int;" +
		"INSERT INTO item VALUES (1);" + publishAll}, topology.Subscription{})
	stopReader := repeatUntilStopped(t, subscriber.Database, func(conn *pgx.Conn) error {
		_, err := conn.Exec(t.Context(), `DO 'BEGIN PERFORM FROM other;
			FOR attempt IN 1..100 LOOP PERFORM pg_sleep(0.01); EXIT WHEN EXISTS (SELECT FROM pg_locks WHERE NOT granted); END LOOP;
			PERFORM FROM item; EXCEPTION WHEN deadlock_detected THEN END'`)
		return err
	})
	defer stopReader()
	startAndConverge(t, top)
}

// The role's limit leaves about 12 spare connections, of which the four copies would otherwise take all.
func TestCopiesShareConnectionBudget(t *testing.T) {
	t.Parallel()
	const connectionLimit = 16
	options := topology.Options{Schema: itemSchema, PublisherSQL: largeItemRows + publishAll + fmt.Sprint("; ALTER ROLE CURRENT_USER CONNECTION LIMIT ", connectionLimit)}
	for index := range 4 {
		options.Subscriptions = append(options.Subscriptions,
			topology.Subscription{Name: fmt.Sprint("copy_", index), Publications: []string{"items"}, Keys: topology.Keys{"max_copy_rate": "4MiB"}})
	}
	top := topology.CreateForTest(t, options)
	maxCount := 0
	stopObserver := repeatUntilStopped(t, top.Publisher, func(conn *pgx.Conn) error {
		var count int
		// The pattern excludes the connections that the budget has yet to accept.
		err := conn.QueryRow(t.Context(), `SELECT count(*) FROM pg_sleep(0.01), pg_stat_activity
			WHERE application_name = 'pgfanout copy' AND (query !~ 'max_connections|application_name' OR query ~ '^DO')`).Scan(&count)
		maxCount = max(maxCount, count)
		return err
	})
	topology.RequireNoError(t, top.StartDaemons(t.Context()))
	stopObserver()
	top.RequireConverged(t)
	if maxCount == 0 || maxCount > connectionLimit/2 {
		t.Fatalf("connections of copies: expected 1 to %d, actual %d", connectionLimit/2, maxCount)
	}
}

func waitForOutput(t *testing.T, top *topology.Topology, expected string, arguments ...string) {
	t.Helper()
	topology.RequireNoError(t, topology.WaitUntil(t.Context(), func(ctx context.Context) error {
		result, err := top.RunCommand(ctx, arguments...)
		if err == nil && !strings.Contains(result.Stdout, expected) {
			err = fmt.Errorf("expected output with %q, actual %q", expected, result.Stdout)
		}
		return err
	}))
}
