package copier_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"regexp"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/jackc/pgx/v5"
	"golang.org/x/sync/errgroup"

	"pgfanout/internal/apply/store"
	"pgfanout/testbed/pgserver"
	"pgfanout/testbed/topology"
)

const (
	itemSchema = "CREATE TABLE item (id int PRIMARY KEY, quantity int, label text); CREATE TABLE other (id int PRIMARY KEY, quantity int);"
	// largeItemRows exceeds minSwapSize.
	largeItemRows = "INSERT INTO item SELECT g, 0, repeat(md5(g::text), 10) FROM generate_series(1, 20000) g; INSERT INTO other VALUES (1, 0);"
	publishAll    = "CREATE PUBLICATION items FOR ALL TABLES"
)

// createTopology returns a topology whose relay runs, and whose applier has yet to start.
func createTopology(t *testing.T, options topology.Options, subscription topology.Subscription) (*topology.Topology, *topology.Subscriber) {
	t.Helper()
	t.Parallel()
	subscription.Name = "copy"
	subscription.Publications = []string{"items"}
	options.Subscriptions = []topology.Subscription{subscription}
	top := topology.CreateForTest(t, options)
	topology.RequireNoError(t, top.Relays[0].Start())
	return top, top.Subscribers[0]
}

func startAndConverge(t *testing.T, top *topology.Topology) {
	t.Helper()
	topology.RequireNoError(t, top.Subscribers[0].Applier.Start())
	top.RequireConverged(t)
}

func requireText(t *testing.T, database topology.Database, sql, expected string) {
	t.Helper()
	if actual := database.MustQueryText(t, sql); actual != expected {
		t.Fatalf("%s: expected %q, actual %q", sql, expected, actual)
	}
}

func waitForRow(t *testing.T, database topology.Database, sql string) {
	t.Helper()
	topology.RequireNoError(t, topology.WaitUntil(t.Context(), func(ctx context.Context) error {
		_, err := topology.QueryValue[int](ctx, database.GetDSN(), "SELECT 1 FROM "+sql+" LIMIT 1")
		return err
	}))
}

func requireBlocked(t *testing.T, top *topology.Topology, name, expected string) topology.SubscriptionStatus {
	t.Helper()
	status := top.RequireState(t, name, "blocked")
	if !strings.Contains(status.Error, expected) {
		t.Fatalf("expected an error with %q, actual %q", expected, status.Error)
	}
	return status
}

// repeatUntilStopped calls run on a connection of its own until the result is called.
func repeatUntilStopped(t *testing.T, database topology.Database, run func(*pgx.Conn) error) (stop func()) {
	t.Helper()
	conn := database.ConnectForTest(t)
	var isStopped atomic.Bool
	var group errgroup.Group
	group.Go(func() (err error) {
		for err == nil && !isStopped.Load() {
			err = run(conn)
		}
		return err
	})
	t.Cleanup(func() { _ = group.Wait() })
	return func() {
		t.Helper()
		isStopped.Store(true)
		topology.RequireNoError(t, group.Wait())
	}
}

// Each transaction adds as much to item as to other. A reader whose snapshot precedes its first lock
// must find both tables empty, or both complete and with equal sums.
func TestSwapKeepsDefinitionAndShowsAllRowsOrNone(t *testing.T) {
	const definitionSQL = `SELECT concat_ws(E'\n', pgfanout.describe_table(oid), relowner::regrole, relacl, reloptions, relreplident, obj_description(oid, 'pg_class'),
		pg_get_serial_sequence('item', 'id'), pg_get_serial_sequence('item', 'serial'),
		ARRAY(SELECT indexdef FROM pg_indexes WHERE tablename = 'item' ORDER BY 1),
		ARRAY(SELECT conname || pg_get_constraintdef(oid) FROM pg_constraint WHERE conrelid = c.oid ORDER BY 1)) FROM pg_class c WHERE oid = 'item'::regclass`
	for _, version := range []int{15, 18} {
		t.Run(strconv.Itoa(version), func(t *testing.T) {
			top, subscriber := createTopology(t,
				topology.Options{Schema: itemSchema, PublisherSQL: largeItemRows + publishAll, SubscriberOptions: pgserver.Options{Version: version}},
				topology.Subscription{Schema: `CREATE TABLE other (id int PRIMARY KEY, quantity int);
					CREATE TABLE item (id int GENERATED ALWAYS AS IDENTITY CONSTRAINT "Key'%" PRIMARY KEY, quantity int NOT NULL CHECK (quantity >= 0),
						label text COLLATE "C", serial serial UNIQUE, doubled int GENERATED ALWAYS AS (2 * quantity) STORED) WITH (fillfactor = 80);
					CREATE INDEX partial ON item (left(label, 5)) WHERE quantity > 0; COMMENT ON TABLE item IS 'it''s'; COMMENT ON COLUMN item.id IS 'key';
					CREATE ROLE "Owner"; CREATE ROLE reader; GRANT CREATE ON SCHEMA public TO "Owner"; ALTER TABLE item OWNER TO "Owner";
					GRANT SELECT ON item TO reader WITH GRANT OPTION; ALTER DEFAULT PRIVILEGES GRANT DELETE ON TABLES TO PUBLIC`})
			_, err := store.Open(t.Context(), subscriber.ConnectForTest(t), "copy") // creates the functions
			topology.RequireNoError(t, err)
			expected := subscriber.MustQueryText(t, definitionSQL)
			oid := subscriber.MustQueryText(t, "SELECT 'item'::regclass::oid")
			stopWriter := repeatUntilStopped(t, top.Publisher, func(conn *pgx.Conn) error {
				_, err := conn.Exec(t.Context(), `WITH changed AS (UPDATE item SET quantity = quantity + 1 WHERE id = $1)
					UPDATE other SET quantity = quantity + 1 FROM pg_sleep(0.001)`, 1+rand.IntN(20000))
				return err
			})
			stopReader := repeatUntilStopped(t, subscriber.Database, func(conn *pgx.Conn) error {
				results, err := conn.PgConn().Exec(t.Context(), `BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT pg_sleep(0.02);
					SELECT concat_ws(' ', count(*), sum(quantity) - (SELECT quantity FROM other), (SELECT count(*) FROM other)) FROM item; COMMIT`).ReadAll()
				if err != nil {
					return err
				}
				if actual := string(results[2].Rows[0][0]); actual != "0 0" && actual != "20000 0 1" {
					return fmt.Errorf("row count of item, difference of the sums, row count of other: actual %s", actual)
				}
				return nil
			})
			topology.RequireNoError(t, top.StartDaemons(t.Context()))
			stopWriter()
			top.RequireConverged(t)
			stopReader()
			requireText(t, subscriber.Database, definitionSQL, expected)
			requireText(t, subscriber.Database, "SELECT count(*) FROM pg_class WHERE oid = "+oid, "0")
			waitForRow(t, subscriber.Database, "pg_stats WHERE tablename = 'item' AND NOT EXISTS (TABLE pgfanout.copy_tables)")
		})
	}
}

func TestOldSnapshotPreventsSwap(t *testing.T) {
	top, subscriber := createTopology(t, topology.Options{Schema: itemSchema, PublisherSQL: largeItemRows + publishAll}, topology.Subscription{})
	reader := subscriber.ConnectForTest(t)
	pgserver.MustExec(t, reader, "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")
	oid := subscriber.MustQueryText(t, "SELECT 'item'::regclass::oid")
	startAndConverge(t, top)
	requireText(t, subscriber.Database, "SELECT 'item'::regclass::oid", oid)
	waitForRow(t, subscriber.Database, "pg_class WHERE relname ~ '^copy_[0-9]' HAVING count(*) = 0")
}

// Rows change their blocks and their keys between the snapshots.
func TestInterruptedCopyResumes(t *testing.T) {
	for name, interrupt := range map[string]func(*topology.Topology) error{
		"applier": func(top *topology.Topology) error {
			top.Subscribers[0].Applier.Kill()
			return top.Subscribers[0].Applier.Start()
		},
		"relay": func(top *topology.Topology) error {
			top.Relays[0].Kill()
			return top.Relays[0].Start()
		},
	} {
		t.Run(name, func(t *testing.T) {
			top, subscriber := createTopology(t, topology.Options{
				Schema: `CREATE TABLE item (id int, region text, label text, document text, PRIMARY KEY (id, region)); CREATE TABLE keyless (id int)`,
				PublisherSQL: `ALTER TABLE item ALTER document SET STORAGE EXTERNAL; INSERT INTO keyless SELECT generate_series(1, 1000);
					INSERT INTO item SELECT g, 'it''s\', repeat(md5(g::text), 10), CASE WHEN g % 100 = 0 THEN repeat('x', 5000) END FROM generate_series(1, 12000) g;` + publishAll,
			}, topology.Subscription{Keys: topology.Keys{"max_copy_rate": "1MiB", "max_copy_connections": 2}})
			stopWriter := repeatUntilStopped(t, top.Publisher, func(conn *pgx.Conn) error {
				_, err := conn.Exec(t.Context(), fmt.Sprintf(`UPDATE item SET region = md5(region) WHERE id IN (%d, %d); DELETE FROM item WHERE id = %d;
					UPDATE item SET label = 'changed' WHERE id = %d; INSERT INTO keyless SELECT 0 FROM pg_sleep(0.005)`,
					100*rand.IntN(120), rand.IntN(12000), rand.IntN(12000), rand.IntN(12000)))
				return err
			})
			topology.RequireNoError(t, subscriber.Applier.Start())
			waitForRow(t, subscriber.Database, "pgfanout.copy_ranges")
			// The lock keeps the last range from committing.
			blocker := subscriber.ConnectForTest(t)
			pgserver.MustExec(t, blocker, "BEGIN; SELECT FROM pgfanout.copy_ranges ORDER BY first_block DESC LIMIT 1 FOR UPDATE")
			waitForRow(t, subscriber.Database, "pgfanout.copy_ranges WHERE row_count > 0 AND end_block > 50")
			topology.RequireNoError(t, interrupt(top))
			pgserver.MustExec(t, blocker, "ROLLBACK")
			top.RequireState(t, "copy", "streaming")
			stopWriter()
			top.RequireConverged(t)
			if !regexp.MustCompile(`kept_row_count=[1-9]`).MatchString(subscriber.Applier.ReadLog()) {
				t.Fatal("expected an attempt that keeps staged rows, actual none")
			}
		})
	}
}

func TestResyncWritesOnlyDifferencesAndKeepsLocalColumns(t *testing.T) {
	for name, constraints := range map[string]string{
		"key":               ", PRIMARY KEY (id)",
		"exchanged values":  ", PRIMARY KEY (id), UNIQUE (quantity)",
		"only on publisher": "",
	} {
		t.Run(name, func(t *testing.T) {
			top, subscriber := createTopology(t,
				topology.Options{Schema: itemSchema, PublisherSQL: "INSERT INTO item SELECT g, g FROM generate_series(1, 6) g; CREATE PUBLICATION items FOR TABLE item"},
				topology.Subscription{Schema: "CREATE TABLE item (note text DEFAULT 'new', id int, quantity int, label text" + constraints + ")"})
			startAndConverge(t, top)
			subscriber.MustExec(t, `DELETE FROM item WHERE id <= 3; INSERT INTO item (id, quantity) VALUES (1, 2), (2, 1), (7, 7); UPDATE item SET note = 'n' || id;
				CREATE TABLE versions AS SELECT xmin AS version FROM item`)
			top.MustRunCommand(t, "resync", "copy", "--table", "public.item")
			waitForRow(t, subscriber.Database, "item WHERE id = 3")
			requireText(t, subscriber.Database, "SELECT string_agg(concat_ws(':', id, quantity, note, xmin IN (TABLE versions)), ' ' ORDER BY id) FROM item",
				"1:1:n1:f 2:2:n2:f 3:3:new:f 4:4:n4:t 5:5:n5:t 6:6:n6:t")
		})
	}
}

// Until the copy commits, the subscriber shows a prefix of the commit order under the slice in force.
func TestSliceInForceDuringCopy(t *testing.T) {
	const rowsSQL = "SELECT concat((SELECT array_agg(id ORDER BY id) FROM item), '/', (SELECT array_agg(id ORDER BY id) FROM other))"
	for name, test := range map[string]struct{ before, after, expected string }{
		"added":        {"other", "other, item", "/{1,2}"},
		"widened":      {"other, item WHERE (id < 100)", "other, item", "{1,2,3}/{1,2}"},
		"looser bound": {"other, item WHERE (id < 100)", "other, item WHERE (id < 200)", "{1,2,3}/{1,2}"},
		"narrowed":     {"other, item", "other, item WHERE (id < 100)", "{1,101}/"},
	} {
		t.Run(name, func(t *testing.T) {
			top, subscriber := createTopology(t,
				topology.Options{Schema: itemSchema, PublisherSQL: "INSERT INTO item VALUES (1), (101); CREATE PUBLICATION items FOR TABLE " + test.before}, topology.Subscription{})
			startAndConverge(t, top)
			top.Publisher.MustExec(t, "BEGIN; INSERT INTO item VALUES (2), (102); INSERT INTO other VALUES (1); PREPARE TRANSACTION 'resolved'")
			top.Publisher.MustExec(t, "BEGIN; INSERT INTO other VALUES (3); PREPARE TRANSACTION 'pending'")
			subscriber.RequirePreparedGIDs(t, "pending", "resolved")
			const pendingSQL = "SELECT transaction FROM pg_prepared_xacts WHERE gid = 'pending'"
			pendingXID := subscriber.MustQueryText(t, pendingSQL)
			top.RequireConverged(t)

			subscriber.Applier.Kill()
			top.Publisher.MustExec(t, "ALTER PUBLICATION items SET TABLE "+test.after)
			top.Publisher.MustExec(t, "COMMIT PREPARED 'resolved'")
			top.Publisher.MustExec(t, "INSERT INTO item VALUES (3), (103); INSERT INTO other VALUES (2)")
			top.Publisher.MustExec(t, "BEGIN; LOCK item; PREPARE TRANSACTION 'lock'")
			topology.RequireNoError(t, subscriber.Applier.Start())
			if status := requireBlocked(t, top, "copy", "public.item is locked on the publisher by the prepared transaction with XID "); status.ErrorLSN == 0 {
				t.Fatal("error_lsn: expected that of ALTER PUBLICATION, actual 0")
			}
			waitForRow(t, subscriber.Database, "("+rowsSQL+") actual(text) WHERE text = '"+test.expected+"'")

			top.Publisher.MustExec(t, "COMMIT PREPARED 'lock'")
			top.RequireConverged(t)
			requireText(t, subscriber.Database, pendingSQL, pendingXID)
			top.Publisher.MustExec(t, "COMMIT PREPARED 'pending'")
			top.RequireConverged(t)
		})
	}
}

func TestRequestedCopyHoldsOnlyAStoppedStream(t *testing.T) {
	top, subscriber := createTopology(t, topology.Options{Schema: itemSchema, PublisherSQL: "INSERT INTO item VALUES (1);" + publishAll}, topology.Subscription{})
	startAndConverge(t, top)
	subscriber.MustExec(t, "DELETE FROM item")
	blocker := subscriber.ConnectForTest(t)
	pgserver.MustExec(t, blocker, "BEGIN; LOCK pgfanout.copy_ranges IN SHARE MODE")
	top.MustRunCommand(t, "resync", "copy", "--table", "public.item")
	top.Publisher.MustExec(t, "INSERT INTO other VALUES (1)")
	waitForRow(t, subscriber.Database, "other")
	top.Publisher.MustExec(t, "UPDATE item SET quantity = 1; INSERT INTO other VALUES (2)")
	pgserver.MustExec(t, blocker, "ROLLBACK")
	top.RequireConverged(t)
}

func TestCopyWithoutPositionFollowsEarlierSchemaChanges(t *testing.T) {
	top, subscriber := createTopology(t, topology.Options{
		Schema: itemSchema + "CREATE TABLE event (id int PRIMARY KEY) PARTITION BY LIST (id)",
		PublisherSQL: `CREATE TABLE event_1 PARTITION OF event FOR VALUES IN (1); INSERT INTO event VALUES (1);
			ALTER TABLE item ADD added int; INSERT INTO item VALUES (1, 2, 'x', 3);` + publishAll + " WITH (publish_via_partition_root)",
	}, topology.Subscription{})
	startAndConverge(t, top)
	subscriber.Applier.Kill()
	top.Publisher.MustExec(t, `ALTER TABLE item RENAME id TO renamed; CREATE TABLE created (id int PRIMARY KEY); INSERT INTO created VALUES (1);
		CREATE TABLE event_2 PARTITION OF event FOR VALUES IN (2); INSERT INTO event VALUES (2)`)
	top.MustRunCommand(t, "resync", "copy")
	startAndConverge(t, top)
	requireText(t, subscriber.Database, "SELECT to_jsonb(item) FROM item", `{"added": 3, "label": "x", "renamed": 1, "quantity": 2}`)
	requireText(t, subscriber.Database, "SELECT count(*) FROM pg_index WHERE indrelid = 'created'::regclass", "1")
}

func TestFirstCopyCreatesPartitionsOfFilteredTable(t *testing.T) {
	top, _ := createTopology(t, topology.Options{
		Schema: `CREATE TABLE event (day int, id int) PARTITION BY RANGE (day); CREATE TABLE event_0 PARTITION OF event (PRIMARY KEY (id)) FOR VALUES FROM (0) TO (1)`,
		PublisherSQL: `DROP TABLE event_0; CREATE TABLE event_1 PARTITION OF event (PRIMARY KEY (id)) FOR VALUES FROM (1) TO (2); INSERT INTO event VALUES (1, 1);
			CREATE PUBLICATION items FOR TABLE event WHERE (id = 1) WITH (publish_via_partition_root)`,
	}, topology.Subscription{Keys: topology.Keys{"schema_changes": "all"}})
	startAndConverge(t, top)
}

func TestManyTablesWithoutPreparedTransactions(t *testing.T) {
	var tables, rows string
	for index := range store.MaxDropCount + 1 {
		tables += fmt.Sprintf("CREATE TABLE item_%d (id int);", index)
		rows += fmt.Sprintf("INSERT INTO item_%d VALUES (%[1]d);", index)
	}
	top, subscriber := createTopology(t, topology.Options{
		Schema: tables, PublisherSQL: rows + publishAll, SubscriberOptions: pgserver.Options{Settings: map[string]string{"max_prepared_transactions": "0"}},
	}, topology.Subscription{Keys: topology.Keys{"two_phase": false}})
	startAndConverge(t, top)
	requireText(t, subscriber.Database, "SELECT count(*) FROM pg_class WHERE relname ~ '^copy_[0-9]'", "0")
}

// At this rate the copy would hold its lock for minutes.
func TestCopyYieldsToLockOnPublisher(t *testing.T) {
	top, subscriber := createTopology(t, topology.Options{Schema: itemSchema, PublisherSQL: `INSERT INTO item SELECT g, 0, repeat('x', 1000000) FROM generate_series(1, 60) g;` + publishAll},
		topology.Subscription{Keys: topology.Keys{"max_copy_rate": "128KiB", "max_copy_connections": 1}})
	topology.RequireNoError(t, subscriber.Applier.Start())
	waitForRow(t, top.Publisher, "pg_stat_activity WHERE query LIKE 'COPY%' AND wait_event = 'ClientWrite'")
	top.Publisher.MustExec(t, "SET lock_timeout = '30s'; TRUNCATE item; INSERT INTO item VALUES (1)")
	subscriber.Applier.Kill()
	startAndConverge(t, top)
}

func TestAutomaticCopyKeepsArchivedRows(t *testing.T) {
	for name, options := range map[string]string{"from the first copy": " WITH (publish = 'insert')", "from a later time": ""} {
		t.Run(name, func(t *testing.T) {
			top, subscriber := createTopology(t,
				topology.Options{Schema: itemSchema, PublisherSQL: "CREATE PUBLICATION items FOR TABLE item" + options}, topology.Subscription{})
			startAndConverge(t, top)
			top.Publisher.MustExec(t, "ALTER PUBLICATION items SET (publish = 'insert')")
			top.Publisher.MustExec(t, "INSERT INTO item VALUES (1), (2); DELETE FROM item WHERE id = 1")
			top.Publisher.MustExec(t, "ALTER PUBLICATION items DROP TABLE item")
			top.Publisher.MustExec(t, "ALTER PUBLICATION items SET (publish = 'insert, update, delete, truncate'); ALTER PUBLICATION items ADD TABLE item")
			requireBlocked(t, top, "copy", "`pgfanout resync copy --table public.item`")
			requireText(t, subscriber.Database, "SELECT count(*) FROM item", "2")
			top.MustRunCommand(t, "resync", "copy", "--table", "public.item")
			top.RequireConverged(t)
		})
	}
}

func TestSecondSubscriptionCannotShareTable(t *testing.T) {
	top, subscriber := createTopology(t, topology.Options{Schema: itemSchema, PublisherSQL: publishAll}, topology.Subscription{})
	startAndConverge(t, top)
	second, err := top.AddSubscriber(t.Context(), topology.Subscription{Name: "second", Publications: []string{"items"}, Keys: topology.Keys{"dsn": subscriber.GetDSN()}})
	topology.RequireNoError(t, err)
	top.Relays[0].Kill()
	topology.RequireNoError(t, top.Relays[0].Start())
	topology.RequireNoError(t, second.Applier.Start())
	requireBlocked(t, top, "second", `subscription "copy" also writes it`)
}
