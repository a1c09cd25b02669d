package copier_test

import (
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"

	"pgfanout/testbed/firstcopy"
	"pgfanout/testbed/pgserver"
	"pgfanout/testbed/topology"
)

const swappedTables firstcopy.Tables = "items"

// ordinaryApplierSQL lets a role that is no superuser swap swappedTables.
const ordinaryApplierSQL = `CREATE ROLE applier LOGIN IN ROLE items; CREATE SCHEMA pgfanout AUTHORIZATION applier; CREATE SCHEMA pgfanout_executors AUTHORIZATION applier;
	GRANT SET ON PARAMETER session_replication_role TO applier; GRANT CREATE ON SCHEMA items TO items; ALTER VIEW items.open_account OWNER TO items;
	ALTER TYPE items.state OWNER TO applier;`

func createSwapTopology(t *testing.T, options topology.Options, subscriberSQL string) (*topology.Topology, *topology.Subscriber, firstcopy.Definition) {
	t.Helper()
	options.PublisherSQL = swappedTables.GetPublisherSQL() + options.PublisherSQL
	top, subscriber := createTopology(t, options, topology.Subscription{Schema: swappedTables.GetSubscriberSQL() + subscriberSQL})
	if strings.Contains(subscriberSQL, ordinaryApplierSQL) {
		subscriber.Keys["dsn"] = subscriber.GetDSN() + " user=applier"
		topology.RequireNoError(t, top.WriteConfig())
	}
	definition, err := swappedTables.ReadDefinition(t.Context(), subscriber.Database)
	topology.RequireNoError(t, err)
	return top, subscriber, definition
}

func requireSwap(t *testing.T, subscriber *topology.Subscriber, definition firstcopy.Definition, expected bool) {
	t.Helper()
	actual, err := swappedTables.CompareDefinition(t.Context(), subscriber.Database, definition)
	topology.RequireNoError(t, err)
	if actual != expected {
		t.Fatalf("whether the tables were swapped: expected %t, actual %t", expected, actual)
	}
}

func TestSwapRestoresDependents(t *testing.T) {
	const omitAccounts = "ALTER PUBLICATION items SET TABLE items.account WHERE (id > 10), items.booking"
	for name, test := range map[string]struct {
		version                     int
		publisherSQL, subscriberSQL string
		isSwapped                   bool
	}{
		"superuser":                        {15, "", "", true},
		"ordinary role":                    {18, "", ordinaryApplierSQL, true},
		"superuser and a violated key":     {18, omitAccounts, "", true},
		"ordinary role and a violated key": {15, omitAccounts, ordinaryApplierSQL, false},
		"materialized view":                {18, "", "CREATE MATERIALIZED VIEW items.cached AS TABLE items.booking", false},
		"privileges of the row type":       {18, "", "REVOKE USAGE ON TYPE items.booking FROM PUBLIC", false},
		"replica trigger":                  {18, "", "ALTER TABLE items.booking ENABLE REPLICA TRIGGER disabled", false},
	} {
		t.Run(name, func(t *testing.T) {
			top, subscriber, definition := createSwapTopology(t,
				topology.Options{PublisherSQL: test.publisherSQL, SubscriberOptions: pgserver.Options{Version: test.version}}, test.subscriberSQL)
			startAndConverge(t, top)
			requireSwap(t, subscriber, definition, test.isSwapped)
			if test.isSwapped {
				waitForRow(t, subscriber.Database, "pg_stats WHERE tablename = 'account'")
			}
			subscriber.MustExec(t, "DELETE FROM items.account WHERE id = 8000") // cascades
			requireText(t, subscriber.Database, "SELECT max(id) FROM items.booking", "7999")
		})
	}
}

func TestSwapAttachesPartitions(t *testing.T) {
	const tree = `CREATE TABLE items.event (id int, account_id int REFERENCES items.account, day date CHECK (day > '2000-01-01'), PRIMARY KEY (id, day)) PARTITION BY RANGE (day);
		CREATE TABLE items.event_rest PARTITION OF items.event DEFAULT; CREATE INDEX ON items.event (account_id);
		CREATE TABLE items.event_2020 PARTITION OF items.event FOR VALUES FROM ('2020-01-01') TO ('2021-01-01') PARTITION BY HASH (id);
		CREATE TABLE items.event_even PARTITION OF items.event_2020 FOR VALUES WITH (MODULUS 2, REMAINDER 0);
		CREATE TABLE items.event_odd PARTITION OF items.event_2020 FOR VALUES WITH (MODULUS 2, REMAINDER 1);`
	const ownTree = `DO $$ BEGIN EXECUTE (SELECT string_agg(format('ALTER TABLE %s OWNER TO items;', oid::regclass), '') FROM pg_class WHERE relname ~ 'event' AND relkind IN ('p', 'r', 'v')
		AND relnamespace = 'items'::regnamespace); END $$`
	const dependents = `CREATE TRIGGER reject BEFORE INSERT ON items.event FOR EACH ROW EXECUTE FUNCTION items.reject();
		CREATE VIEW items.events AS TABLE items.event; CREATE VIEW items.odd_events AS TABLE items.event_odd;`
	for name, test := range map[string]struct {
		version       int
		subscriberSQL string
		isSwapped     bool
	}{
		"PostgreSQL 15":    {15, "", true},
		"PostgreSQL 18":    {18, "", true},
		"ordinary role":    {17, ordinaryApplierSQL + ownTree, true},
		"disabled trigger": {18, "ALTER TABLE items.event_odd DISABLE TRIGGER reject", false},
		"published root":   {18, "CREATE PUBLICATION cascaded FOR TABLE items.event", false},
	} {
		t.Run(name, func(t *testing.T) {
			top, subscriber, definition := createSwapTopology(t, topology.Options{
				PublisherSQL:      tree + `INSERT INTO items.event SELECT id, id, date '2020-01-01' + id % 400 FROM items.account; ALTER PUBLICATION items ADD TABLE items.event`,
				SubscriberOptions: pgserver.Options{Version: test.version},
			}, tree+dependents+test.subscriberSQL)
			resume := pauseRanges(t, subscriber, "true")
			topology.RequireNoError(t, subscriber.Applier.Start())
			waitForRow(t, subscriber.Database, "pg_stat_activity WHERE wait_event = 'PgSleep' AND datname = current_database()")
			subscriber.Applier.Kill()
			top.Publisher.MustExec(t, "UPDATE items.event SET day = day + 100 WHERE id > 7000")
			resume()
			stopWriter := repeatUntilStopped(t, top.Publisher, func(conn *pgx.Conn) error {
				_, err := conn.Exec(t.Context(), "UPDATE items.event SET day = day + 1 FROM pg_sleep(0.002) WHERE id = $1", rand.IntN(firstcopy.RowCount))
				return err
			})
			topology.RequireNoError(t, subscriber.Applier.Start())
			top.RequireState(t, "copy", "streaming")
			stopWriter()
			requireSwap(t, subscriber, definition, test.isSwapped)
			top.Publisher.MustExec(t, `UPDATE items.event SET day = day + 100 WHERE id < 500; TRUNCATE items.event_odd; DROP TABLE items.event_even;
				CREATE TABLE items.event_2030 PARTITION OF items.event FOR VALUES FROM ('2030-01-01') TO ('2031-01-01'); INSERT INTO items.event VALUES (1, 1, '2030-01-01')`)
			top.RequireConverged(t)
			requireText(t, subscriber.Database, "SELECT count(*) FROM items.events", top.Publisher.MustQueryText(t, "SELECT count(*) FROM items.event"))
		})
	}
}

// The publisher writes throughout, so the staging tables change until the barrier.
func TestSwapBesideStandbyShowsAllRowsOrNone(t *testing.T) {
	for _, feedback := range []string{"off", "on"} {
		t.Run("hot_standby_feedback "+feedback, func(t *testing.T) {
			top, subscriber, definition := createSwapTopology(t, topology.Options{}, "")
			standby, err := subscriber.Server.StartStandby(t.Context(), "standby", pgserver.Options{
				Settings: map[string]string{"hot_standby_feedback": feedback, "wal_receiver_status_interval": "1s", "max_standby_streaming_delay": "100ms"},
			})
			topology.RequireNoError(t, err)
			standby.CloseAfterTest(t)
			standbyDatabase := topology.Database{Server: standby, DatabaseName: subscriber.DatabaseName}
			earlyReader := standbyDatabase.ConnectForTest(t)
			resume := pauseRanges(t, subscriber, "NEW.first_block > 0")
			stopWriter := repeatUntilStopped(t, top.Publisher, func(conn *pgx.Conn) error {
				_, err := conn.Exec(t.Context(), swappedTables.GetWriteSQL(1+rand.IntN(firstcopy.RowCount))+"; SELECT pg_sleep(0.002)")
				return err
			})
			stopReaders := swappedTables.StartReaders(t.Context(), subscriber.GetDSN(), standbyDatabase.GetDSN())
			topology.RequireNoError(t, subscriber.Applier.Start())
			waitForRow(t, standbyDatabase, "pgfanout.copy_ranges WHERE row_count > 0")
			pgserver.MustExec(t, earlyReader, "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")
			if feedback == "on" {
				waitForRow(t, subscriber.Database, "pg_stat_replication WHERE backend_xmin IS NOT NULL")
			}
			resume()
			top.RequireState(t, "copy", "streaming")
			stopWriter()
			top.RequireConverged(t)
			topology.RequireNoError(t, stopReaders())
			// The feedback keeps the early reader's snapshot, and so prevents the swap. Without it, the reader is canceled.
			requireSwap(t, subscriber, definition, feedback == "off")
			var rowCount int
			if err = earlyReader.QueryRow(t.Context(), "SELECT count(*) FROM items.account").Scan(&rowCount); rowCount != 0 {
				t.Errorf("rows in a snapshot from the middle of the copy: expected 0, actual %d (error: %v)", rowCount, err)
			}
		})
	}
}
