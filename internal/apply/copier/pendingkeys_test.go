package copier_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"

	"pgfanout/testbed/pgserver"
	"pgfanout/testbed/topology"
)

const (
	// slowItemSchema delays the insertion of the row with the ID 19999, so that the stream and a further pass run beside the open transaction.
	slowItemSchema = `CREATE TABLE other (id int PRIMARY KEY, quantity int);
		CREATE TABLE item (id int PRIMARY KEY CHECK (id <> 19999 OR pg_sleep(1)::text = ''), quantity int, label text, note timestamptz DEFAULT now());
		CREATE VIEW item_view AS TABLE item; CREATE TABLE remark (item_id int REFERENCES item);`
	ownerSQL = "CREATE ROLE app; GRANT CREATE ON SCHEMA public TO app; ALTER TABLE item OWNER TO app; ALTER TABLE other OWNER TO app;"
)

func requireLog(t *testing.T, subscriber *topology.Subscriber, text string, expected bool) {
	t.Helper()
	if actual := strings.Contains(subscriber.Applier.ReadLog(), text); actual != expected {
		t.Fatalf("the applier's log contains %q: expected %t, actual %t", text, expected, actual)
	}
}

func waitForInsertion(t *testing.T, subscriber *topology.Subscriber) {
	t.Helper()
	waitForRow(t, subscriber.Database, "pg_stat_activity WHERE wait_event = 'PgSleep' AND datname = current_database() AND application_name LIKE 'pgfanout%'")
}

func waitForCopyStatus(t *testing.T, top *topology.Topology, phase, pause string) {
	t.Helper()
	topology.RequireNoError(t, topology.WaitUntil(t.Context(), func(ctx context.Context) error {
		status, err := top.GetStatus(ctx)
		if err != nil {
			return err
		}
		if actual := status.GetSubscription("copy"); actual.CopyPhase != phase || !strings.Contains(actual.CopyPause, pause) || pause == "" && actual.CopyPause != "" {
			return fmt.Errorf("phase and pause: expected %q and %q, actual %q and %q", phase, pause, actual.CopyPhase, actual.CopyPause)
		}
		return nil
	}))
}

// Each transaction adds as much to item as to other, and gives one row a new key. A reader must find the earlier rows, or all with equal sums.
func TestCopyBesideStreamShowsAllRowsOrNone(t *testing.T) {
	for name, test := range map[string]struct {
		before, subscriberSQL    string
		version, earlierRowCount int
	}{
		"added":              {before: "other", subscriberSQL: slowItemSchema},
		"added with owner":   {before: "other", subscriberSQL: slowItemSchema + ownerSQL, version: 15},
		"widened":            {before: "other, item WHERE (id <= 100)", subscriberSQL: slowItemSchema, version: 15, earlierRowCount: 100},
		"widened with owner": {before: "other, item WHERE (id <= 100)", subscriberSQL: slowItemSchema + ownerSQL, earlierRowCount: 100},
		"added without key":  {before: "other", subscriberSQL: strings.NewReplacer("int PRIMARY KEY CHECK", "int CHECK", "REFERENCES item)", "); CREATE INDEX ON item (id)").Replace(slowItemSchema)},
		"added and partitioned": {before: "other", subscriberSQL: strings.Replace(slowItemSchema, "now());", `now()) PARTITION BY HASH (id);
			CREATE TABLE item_0 PARTITION OF item FOR VALUES WITH (MODULUS 2, REMAINDER 0); CREATE TABLE item_1 PARTITION OF item FOR VALUES WITH (MODULUS 2, REMAINDER 1);`, 1)},
	} {
		t.Run(name, func(t *testing.T) {
			top, subscriber := createTopology(t, topology.Options{
				Schema: itemSchema, SubscriberOptions: pgserver.Options{Version: test.version},
				PublisherSQL: largeItemRows + "CREATE SEQUENCE unused_id START 30000; CREATE PUBLICATION items FOR TABLE " + test.before,
			}, topology.Subscription{Schema: test.subscriberSQL})
			startAndConverge(t, top)
			top.Publisher.MustExec(t, "BEGIN; UPDATE item SET label = 'in doubt' WHERE id IN (1, 20000); PREPARE TRANSACTION 'payment'")
			stopWriter := repeatUntilStopped(t, top.Publisher, func(conn *pgx.Conn) error {
				_, err := conn.Exec(t.Context(), fmt.Sprintf(`UPDATE item SET id = nextval('unused_id') WHERE id = %d;
					WITH changed AS (UPDATE item SET quantity = quantity + 1 WHERE id IN (%d, %d) RETURNING 1)
					UPDATE other SET quantity = quantity + (SELECT count(*) FROM changed) FROM pg_sleep(0.002)`, 101+rand.IntN(19000), 2+rand.IntN(99), 2+rand.IntN(19000)))
				return err
			})
			stopReader := repeatUntilStopped(t, subscriber.Database, func(conn *pgx.Conn) error {
				var rowCount, difference int
				err := conn.QueryRow(t.Context(), "SELECT count(*), coalesce(sum(quantity), 0) - (SELECT quantity FROM other, pg_sleep(0.02)) FROM item_view").Scan(&rowCount, &difference)
				if err == nil && rowCount != test.earlierRowCount && (rowCount != 20000 || difference != 0) {
					return fmt.Errorf("row count of item and difference of the sums: actual %d and %d", rowCount, difference)
				}
				return err
			})
			top.Publisher.MustExec(t, "ALTER PUBLICATION items SET TABLE other, item")
			waitForRow(t, subscriber.Database, "item WHERE id = 19999")
			stopWriter()
			top.Publisher.MustExec(t, "COMMIT PREPARED 'payment'")
			top.RequireConverged(t)
			stopReader()
			requireLog(t, subscriber, "continuing a copy that was compared", true)
			requireLog(t, subscriber, "is undone", false)
			requireText(t, subscriber.Database, "SELECT count(*) FROM pgfanout.saved_rows", "0")
			waitForRow(t, subscriber.Database, "pg_class WHERE relname ~ '^copy_[0-9]' HAVING count(*) = 0")
		})
	}
}

// The publisher changes other rows meanwhile, so that the pending keys of the Copy entry have both equal and differing rows.
func TestRequestedCopyMergesOnlyPendingKeys(t *testing.T) {
	for name, subscriberSQL := range map[string]string{"superuser": "", "owner": ownerSQL} {
		t.Run(name, func(t *testing.T) {
			top, subscriber := createTopology(t, topology.Options{Schema: itemSchema, PublisherSQL: largeItemRows + publishAll},
				topology.Subscription{Schema: itemSchema + "ALTER TABLE item ADD note text; CREATE UNIQUE INDEX ON item (label, id);" + subscriberSQL})
			startAndConverge(t, top)
			subscriber.MustExec(t, `UPDATE item SET note = 'kept', label = 'edited' WHERE id = 1; DELETE FROM item WHERE id = 2; INSERT INTO item VALUES (-1, 0, 'local');
				CREATE FUNCTION public.count_scans() RETURNS trigger LANGUAGE plpgsql
					AS 'BEGIN INSERT INTO public.scan_counts SELECT pg_stat_get_xact_tuples_returned(''public.item''::regclass); RETURN NULL; END';
				CREATE TABLE scan_counts (row_count bigint); CREATE TRIGGER count_scans AFTER INSERT ON pgfanout.copies EXECUTE FUNCTION public.count_scans();
				ALTER TABLE pgfanout.copies ENABLE ALWAYS TRIGGER count_scans`)
			stopWriter := repeatUntilStopped(t, top.Publisher, func(conn *pgx.Conn) error {
				_, err := conn.Exec(t.Context(), "UPDATE item SET quantity = quantity + 1 FROM pg_sleep(0.001) WHERE id = $1", 3+rand.IntN(19000))
				return err
			})
			top.MustRunCommand(t, "resync", "copy", "--table", "public.item")
			waitForRow(t, subscriber.Database, "item WHERE id = 2")
			stopWriter()
			top.RequireConverged(t)
			requireText(t, subscriber.Database, "SELECT note FROM item WHERE id = 1", "kept")
			requireText(t, subscriber.Database, "SELECT string_agg(cause, ' ') FROM pgfanout.saved_rows", "deleted")
			// The backend may not have flushed the counts of its comparison, which reads the table twice.
			requireText(t, subscriber.Database, "SELECT row_count < 50000 FROM scan_counts", "true")
		})
	}
}

func TestEarlyInsertionIsRepeated(t *testing.T) {
	for name, interrupt := range map[string]func(*testing.T, *topology.Topology){
		"kill": func(t *testing.T, top *topology.Topology) {
			top.Subscribers[0].Applier.Kill()
			topology.RequireNoError(t, top.Subscribers[0].Applier.Start())
		},
		"local DDL": func(t *testing.T, top *topology.Topology) {
			top.Subscribers[0].MustExec(t, "SET lock_timeout = '60s'; CREATE INDEX ON item (quantity)")
		},
		"replicated DDL": func(t *testing.T, top *topology.Topology) {
			top.Publisher.MustExec(t, "ALTER TABLE item ADD added int DEFAULT 7")
		},
		"truncation": func(t *testing.T, top *topology.Topology) {
			top.Publisher.MustExec(t, "TRUNCATE item; INSERT INTO item VALUES (5, 5)")
		},
	} {
		t.Run(name, func(t *testing.T) {
			top, subscriber := createTopology(t, topology.Options{Schema: itemSchema, PublisherSQL: largeItemRows + "CREATE PUBLICATION items FOR TABLE other"},
				topology.Subscription{Schema: slowItemSchema})
			startAndConverge(t, top)
			top.Publisher.MustExec(t, "ALTER PUBLICATION items ADD TABLE item")
			waitForInsertion(t, subscriber)
			interrupt(t, top)
			top.RequireConverged(t)
			requireText(t, subscriber.Database, "SELECT count(*) FROM pgfanout.saved_rows", "0")
		})
	}
}

// The copy then saves the row of that session, and none of its own.
func TestWaitingSessionEndsEarlyInsertion(t *testing.T) {
	top, subscriber := createTopology(t, topology.Options{Schema: itemSchema, PublisherSQL: largeItemRows + "CREATE PUBLICATION items FOR TABLE other, item WHERE (id <= 100)"},
		topology.Subscription{})
	startAndConverge(t, top)
	subscriber.MustExec(t, `CREATE TABLE paused AS SELECT;
		CREATE FUNCTION wait_while_paused() RETURNS boolean LANGUAGE plpgsql AS 'BEGIN WHILE EXISTS (TABLE public.paused) LOOP PERFORM pg_sleep(0.02); END LOOP; RETURN true; END';
		ALTER TABLE item ADD CHECK (id <> 19999 OR wait_while_paused())`)
	top.Publisher.MustExec(t, "ALTER PUBLICATION items SET TABLE other, item")
	waitForInsertion(t, subscriber)
	waitForCopyStatus(t, top, "inserting", "")
	top.Publisher.MustExec(t, "INSERT INTO other VALUES (2)")
	waitForRow(t, subscriber.Database, "other WHERE id = 2")
	subscriber.MustExec(t, "SET lock_timeout = '60s'; LOCK item IN SHARE MODE; INSERT INTO item VALUES (700, 0, 'local'); DELETE FROM paused")
	top.RequireConverged(t)
	requireLog(t, subscriber, "another backend waits for one of its locks", true)
	requireText(t, subscriber.Database, "SELECT string_agg(cause, ' ') FROM pgfanout.saved_rows", "overwritten")
}

// The rows change on the subscriber between the comparison and the Copy entry.
func TestComparisonIsRepeated(t *testing.T) {
	for name, damage := range map[string]func(*testing.T, *topology.Topology){
		"local TRUNCATE": func(t *testing.T, top *topology.Topology) { top.Subscribers[0].MustExec(t, "TRUNCATE item") },
		"second request": func(t *testing.T, top *topology.Topology) {
			top.Subscribers[0].MustExec(t, "DELETE FROM item WHERE id = 7")
			top.MustRunCommand(t, "resync", "copy", "--table", "public.item")
		},
	} {
		t.Run(name, func(t *testing.T) {
			top, subscriber := createTopology(t, topology.Options{Schema: itemSchema, PublisherSQL: largeItemRows + publishAll}, topology.Subscription{Keys: topology.Keys{"max_copy_connections": 1}})
			startAndConverge(t, top)
			resume := pauseRanges(t, subscriber, "NEW.first_block > 0")
			top.MustRunCommand(t, "resync", "copy", "--table", "public.item")
			waitForPause(t, subscriber)
			blocker := subscriber.ConnectForTest(t)
			pgserver.MustExec(t, blocker, "BEGIN; LOCK pgfanout.table_positions") // delays the request for the Copy entry
			resume()
			waitForRow(t, subscriber.Database, "pg_locks WHERE relation = 'pgfanout.table_positions'::regclass AND NOT granted")
			damage(t, top)
			pgserver.MustExec(t, blocker, "ROLLBACK")
			top.RequireConverged(t)
		})
	}
}

func TestStatusNamesPause(t *testing.T) {
	top, subscriber := createTopology(t, topology.Options{Schema: itemSchema, PublisherSQL: "INSERT INTO item VALUES (1), (2); CREATE PUBLICATION items FOR TABLE item"},
		topology.Subscription{Schema: strings.ReplaceAll(itemSchema, "PRIMARY KEY", "")})
	startAndConverge(t, top)
	subscriber.MustExec(t, `CREATE TABLE paused AS SELECT; DELETE FROM item WHERE id = 1;
		CREATE FUNCTION wait_while_paused() RETURNS boolean LANGUAGE plpgsql AS 'BEGIN WHILE EXISTS (TABLE public.paused) LOOP PERFORM pg_sleep(0.02); END LOOP; RETURN true; END';
		ALTER TABLE item ADD CHECK (id <> 1 OR wait_while_paused())`)
	top.MustRunCommand(t, "resync", "copy", "--table", "public.item")
	waitForCopyStatus(t, top, "installing", "table public.item: it is written in full, because it has no key")
	subscriber.MustExec(t, "DELETE FROM paused")
	top.RequireConverged(t)
}

// The transactions are prepared long before the snapshots, whose summaries replace their part of the log.
func TestCopyBehindOldPreparedTransactions(t *testing.T) {
	top, subscriber := createTopology(t, topology.Options{Schema: itemSchema, PublisherSQL: largeItemRows + "CREATE PUBLICATION items FOR TABLE other"},
		topology.Subscription{Schema: slowItemSchema, Keys: topology.Keys{"max_copy_connections": 1}})
	startAndConverge(t, top)
	top.Publisher.MustExec(t, "BEGIN; UPDATE item SET label = 'resolved' WHERE id = 1; PREPARE TRANSACTION 'resolved'")
	top.Publisher.MustExec(t, "BEGIN; UPDATE item SET label = 'overlapping' WHERE id = 2; PREPARE TRANSACTION 'overlapping'")
	top.Publisher.MustExec(t, "BEGIN; INSERT INTO other VALUES (2); PREPARE TRANSACTION 'unaffected'")
	waitForRow(t, subscriber.Database, "pg_prepared_xacts WHERE gid = 'unaffected'")
	const xidSQL = "SELECT transaction FROM pg_prepared_xacts WHERE gid = 'unaffected'"
	xid := subscriber.MustQueryText(t, xidSQL)
	resume := pauseRanges(t, subscriber, "NEW.first_block > 0")
	top.Publisher.MustExec(t, "ALTER PUBLICATION items ADD TABLE item")
	waitForPause(t, subscriber)
	requireText(t, subscriber.Database, "SELECT jsonb_array_length(snapshot #> '{summary,prepares}') FROM pgfanout.copy_snapshots", "3")
	resume()
	waitForInsertion(t, subscriber)
	top.Publisher.MustExec(t, "COMMIT PREPARED 'resolved'")
	top.RequireConverged(t)
	subscriber.RequirePreparedGIDs(t, "overlapping", "unaffected")
	requireText(t, subscriber.Database, xidSQL, xid)
	top.Publisher.MustExec(t, "COMMIT PREPARED 'overlapping'")
	top.RequireConverged(t)
}

// The stream gives a stored row a new key after the snapshot, so the staged row of the old key conflicts with it in the second unique index.
func TestEarlyInsertionSkipsMovedUniqueValue(t *testing.T) {
	for name, subscriberSQL := range map[string]string{"superuser": "", "owner": ownerSQL} {
		t.Run(name, func(t *testing.T) {
			top, subscriber := createTopology(t, topology.Options{
				Schema:       itemSchema + "CREATE UNIQUE INDEX ON item (quantity);",
				PublisherSQL: "INSERT INTO item SELECT id, id FROM generate_series(1, 20000) id; CREATE PUBLICATION items FOR TABLE other, item WHERE (id <= 100)",
			}, topology.Subscription{Schema: slowItemSchema + "CREATE UNIQUE INDEX ON item (quantity);" + subscriberSQL})
			startAndConverge(t, top)
			stopWriter := repeatUntilStopped(t, top.Publisher, func(conn *pgx.Conn) error {
				_, err := conn.Exec(t.Context(), "UPDATE item SET id = -abs(id) - 1 FROM pg_sleep(0.002) WHERE quantity = 1")
				return err
			})
			top.Publisher.MustExec(t, "ALTER PUBLICATION items SET TABLE other, item")
			waitForRow(t, subscriber.Database, "item WHERE id = 19999")
			stopWriter()
			top.RequireConverged(t)
			requireLog(t, subscriber, "continuing a copy that was compared", true)
			requireLog(t, subscriber, "is undone", false)
			requireText(t, subscriber.Database, "SELECT count(*) FROM pgfanout.saved_rows", "0")
		})
	}
}

// In an empty partition, the planner finds both indexes equally cheap. A lookup by region alone must not read the rows that its statement has inserted.
func TestEarlyInsertionIntoEmptyPartitionIsLinear(t *testing.T) {
	top, subscriber := createTopology(t, topology.Options{
		Schema: `CREATE TABLE item (region int, id int, quantity int, PRIMARY KEY (region, id)) PARTITION BY LIST (region); CREATE INDEX ON item (region, quantity);
			CREATE TABLE item_0 PARTITION OF item FOR VALUES IN (0); CREATE TABLE item_1 PARTITION OF item FOR VALUES IN (1);`,
		PublisherSQL: `INSERT INTO item SELECT id % 2, id, id FROM generate_series(1, 4000) id;
			CREATE PUBLICATION items FOR TABLE item WHERE (region = 0) WITH (publish_via_partition_root)`,
	}, topology.Subscription{})
	startAndConverge(t, top)
	subscriber.MustExec(t, `ANALYZE item; CREATE TABLE read_counts (row_count bigint); CREATE FUNCTION public.count_reads() RETURNS trigger LANGUAGE plpgsql
			AS 'BEGIN INSERT INTO public.read_counts SELECT pg_stat_get_xact_tuples_returned(''public.item_1_region_quantity_idx''::regclass); RETURN NULL; END';
		CREATE TRIGGER count_reads AFTER INSERT ON pgfanout.copies EXECUTE FUNCTION public.count_reads(); ALTER TABLE pgfanout.copies ENABLE ALWAYS TRIGGER count_reads`)
	top.Publisher.MustExec(t, "ALTER PUBLICATION items SET TABLE item")
	top.RequireConverged(t)
	requireLog(t, subscriber, "continuing a copy that was compared", true)
	requireText(t, subscriber.Database, "SELECT greatest(row_count, 10000) FROM read_counts", "10000")
}

// The copy commits while a reader's transaction keeps its lock on the table.
func TestOpenReaderDoesNotDelayAddedTable(t *testing.T) {
	top, subscriber := createTopology(t,
		topology.Options{Schema: itemSchema, PublisherSQL: largeItemRows + "CREATE PUBLICATION items FOR TABLE other"}, topology.Subscription{})
	startAndConverge(t, top)
	pgserver.MustExec(t, subscriber.ConnectForTest(t), "BEGIN; TABLE item")
	top.Publisher.MustExec(t, "ALTER PUBLICATION items ADD TABLE item")
	top.RequireConverged(t)
	requireLog(t, subscriber, "is undone", false)
	requireLog(t, subscriber, "level=ERROR", false)
}

// The stream keeps deleting and inserting some keys, each of which is absent for half of the time.
func TestEarlyInsertionOmitsKeysOfStream(t *testing.T) {
	for name, subscriberSQL := range map[string]string{"superuser": "", "owner": ownerSQL} {
		t.Run(name, func(t *testing.T) {
			top, subscriber := createTopology(t, topology.Options{Schema: itemSchema, PublisherSQL: largeItemRows + "CREATE PUBLICATION items FOR TABLE other, item WHERE (id <= 100)"},
				topology.Subscription{Schema: slowItemSchema + subscriberSQL})
			startAndConverge(t, top)
			stopWriter := repeatUntilStopped(t, top.Publisher, func(conn *pgx.Conn) error {
				_, err := conn.Exec(t.Context(), `WITH deleted AS (DELETE FROM item WHERE id = $1 RETURNING 1) INSERT INTO item SELECT $1 FROM pg_sleep(0.001) WHERE NOT EXISTS (TABLE deleted)`,
					1+rand.IntN(150))
				return err
			})
			top.Publisher.MustExec(t, "ALTER PUBLICATION items SET TABLE other, item")
			waitForRow(t, subscriber.Database, "item WHERE id = 19999")
			stopWriter()
			top.RequireConverged(t)
			requireLog(t, subscriber, "continuing a copy that was compared", true)
			requireLog(t, subscriber, "is undone", false)
		})
	}
}

// The subscriber's function pauses the comparison after the original one has reported.
func TestComparisonReportsRemainingTime(t *testing.T) {
	top, subscriber := createTopology(t, topology.Options{Schema: itemSchema, PublisherSQL: largeItemRows + publishAll}, topology.Subscription{Schema: itemSchema + ownerSQL})
	startAndConverge(t, top)
	resume := pauseRanges(t, subscriber, "NEW.first_block > 0")
	top.MustRunCommand(t, "resync", "copy", "--table", "public.item")
	waitForPause(t, subscriber) // the session has installed its functions
	subscriber.MustExec(t, `CREATE TABLE comparison_pause AS SELECT; GRANT SELECT ON comparison_pause TO app;
		DO $$ BEGIN EXECUTE replace(pg_get_functiondef('pgfanout.report_progress'::regproc), 'RETURN true',
			'WHILE EXISTS (TABLE public.comparison_pause) LOOP PERFORM pg_sleep(0.02); END LOOP; RETURN true'); END $$`)
	resume()
	topology.RequireNoError(t, topology.WaitUntil(t.Context(), func(ctx context.Context) error {
		status, err := top.GetStatus(ctx)
		if err != nil {
			return err
		}
		if actual := status.GetSubscription("copy"); actual.CopyPhase != "comparing" || actual.CopyRemainingSeconds <= 0 {
			return fmt.Errorf("phase and remaining seconds: expected comparing and a positive number, actual %q and %v", actual.CopyPhase, actual.CopyRemainingSeconds)
		}
		return nil
	}))
	subscriber.MustExec(t, "DELETE FROM comparison_pause")
	top.RequireConverged(t)
}
