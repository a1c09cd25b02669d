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
	if strings.HasPrefix(subscriberSQL, ordinaryApplierSQL) {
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
