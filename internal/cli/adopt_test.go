package cli_test

import (
	"bytes"
	"fmt"
	"os"
	"testing"

	"pgfanout/internal/base/pg"
	"pgfanout/testbed/pgserver"
	"pgfanout/testbed/topology"
)

// promoteBaseBackup makes a promoted standby the subscriber, and returns the end of its recovery.
func promoteBaseBackup(t *testing.T, top *topology.Topology) (forkLSN string) {
	t.Helper()
	server, err := top.Publisher.Server.StartStandby(t.Context(), "seed", pgserver.Options{})
	topology.RequireNoError(t, err)
	server.CloseAfterTest(t)
	subscriber := top.Subscribers[0]
	subscriber.Database = topology.Database{Server: server, DatabaseName: top.Publisher.DatabaseName}
	topology.RequireNoError(t, top.WriteConfig())
	subscriber.MustExec(t, "SELECT pg_promote()")
	return subscriber.MustQueryText(t, "SELECT pg_last_wal_replay_lsn()")
}

func TestAdoptRefusesAnLSNAfterTheBackup(t *testing.T) {
	t.Parallel()
	top := topology.CreateForTest(t, newOptions(moveSchema))
	startRelay(t, top)
	forkLSN := promoteBaseBackup(t, top)
	top.Publisher.MustExec(t, "INSERT INTO event DEFAULT VALUES")
	parsedLSN, err := pg.ParseLSN(forkLSN) // PostgreSQL 19 pads the text
	topology.RequireNoError(t, err)
	requireCommand(t, top, "adopt replica --lsn "+top.Publisher.MustQueryText(t, "SELECT pg_current_wal_lsn()"), 1, "use --lsn "+parsedLSN.String())
	requireCommand(t, top, "adopt replica --lsn "+forkLSN, 0)
	topology.RequireNoError(t, top.Subscribers[0].Applier.Start())
	top.RequireConverged(t)
}

func TestAdoptComparesTheRowsOfALogicalCopy(t *testing.T) {
	t.Parallel()
	for _, isCopied := range []bool{false, true} {
		t.Run(fmt.Sprint("resync=", isCopied), func(t *testing.T) {
			t.Parallel()
			top := topology.CreateForTest(t, newOptions(moveSchema))
			startRelay(t, top)
			top.Publisher.MustExec(t, "INSERT INTO event VALUES (1)")
			top.Subscribers[0].MustExec(t, "INSERT INTO event VALUES (1)")
			remedy := "adopt replica --lsn " + top.Publisher.MustQueryText(t, "SELECT pg_current_wal_lsn()")
			if isCopied {
				remedy = "resync replica"
			}
			top.Publisher.MustExec(t, "INSERT INTO event VALUES (2)")
			requireCommand(t, top, "adopt replica --lsn "+top.Publisher.MustQueryText(t, "SELECT pg_current_wal_lsn()"), 1, "1 rows of table", "pgfanout resync replica")
			requireCommand(t, top, remedy, 0)
			topology.RequireNoError(t, top.Subscribers[0].Applier.Start())
			top.RequireConverged(t)
		})
	}
}

func TestAdoptRefusesThePublishersOwnDatabase(t *testing.T) {
	t.Parallel()
	top := topology.CreateForTest(t, newOptions(moveSchema))
	startRelay(t, top)
	top.Subscribers[0].Database = top.Publisher
	topology.RequireNoError(t, top.WriteConfig())
	const tablesQuery = "SELECT array_agg(tablename ORDER BY tablename) FROM pg_tables WHERE schemaname = 'pgfanout'"
	tables := top.Publisher.MustQueryText(t, tablesQuery)
	requireCommand(t, top, "adopt replica --lsn "+top.Publisher.MustQueryText(t, "SELECT pg_current_wal_lsn()"), 1, "the publisher's own database")
	waitForValue(t, top.Publisher, tablesQuery, tables)
}

func TestAdoptedBackupCommitsOnlyTheSliceOfAPreparedTransaction(t *testing.T) {
	t.Parallel()
	top := topology.CreateForTest(t, newOptions(moveSchema))
	top.Publisher.MustExec(t, "DROP PUBLICATION everything; CREATE PUBLICATION everything FOR TABLE item WHERE (id = 1)")
	startRelay(t, top)
	top.Publisher.MustExec(t, "BEGIN; INSERT INTO item VALUES (1), (2); PREPARE TRANSACTION 'transfer'")
	requireCommand(t, top, "adopt replica --lsn "+promoteBaseBackup(t, top), 0)
	subscriber := top.Subscribers[0]
	topology.RequireNoError(t, subscriber.Applier.Start())
	waitForValue(t, subscriber.Database, "SELECT gid FROM pg_prepared_xacts", "transfer")
	top.Publisher.MustExec(t, "COMMIT PREPARED 'transfer'")
	requireCommand(t, top, "wait --timeout 2m", 0)
	waitForValue(t, subscriber.Database, "SELECT array_agg(id) FROM item", "{1}")
}

func TestSecondAdoptRefusesANewSubscriptionOfTheSameName(t *testing.T) {
	t.Parallel()
	top := topology.CreateForTest(t, newOptions(moveSchema))
	subscriber := top.Subscribers[0]
	top.Publisher.MustExec(t, "DROP PUBLICATION everything; CREATE PUBLICATION everything FOR TABLE item, event")
	createBuiltInSubscription(t, top, false)
	startRelay(t, top)
	const command = "adopt replica --from-subscription builtin"
	requireCommand(t, top, command, 0)
	subscriber.MustExec(t, "CREATE SUBSCRIPTION builtin CONNECTION "+pg.QuoteLiteral(top.Publisher.GetDSN())+" PUBLICATION everything WITH (copy_data = false)")
	top.Publisher.MustExec(t, "INSERT INTO event DEFAULT VALUES")
	waitForValue(t, subscriber.Database, "SELECT count(*) FROM event", "1")

	requireCommand(t, top, command, 1, "pgfanout drop replica")
	waitForValue(t, subscriber.Database, "SELECT subenabled FROM pg_subscription", "true")
	requireCommand(t, top, "drop replica", 0)
	requireCommand(t, top, command, 0)
	topology.RequireNoError(t, subscriber.Applier.Start())
	top.RequireConverged(t)
}

func TestRestoredSubscriberStopsAtTheCommitOfAnAdoptedTransaction(t *testing.T) {
	t.Parallel()
	top := topology.CreateForTest(t, newOptions(moveSchema))
	subscriber := top.Subscribers[0]
	createBuiltInSubscription(t, top, true)
	startRelay(t, top)
	prepareInsert(t, top, "payment")
	waitForValue(t, subscriber.Database, "SELECT count(*) FROM pg_prepared_xacts", "1")
	requireCommand(t, top, "adopt replica --from-subscription builtin", 0)
	// This is the state after a restore of a dump that precedes the commit.
	subscriber.MustExec(t, subscriber.MustQueryText(t, "SELECT format('COMMIT PREPARED %L', gid) FROM pg_prepared_xacts"))
	subscriber.MustExec(t, `DELETE FROM item;
		WITH dumped AS (DELETE FROM pgfanout.adopted_transactions RETURNING *) INSERT INTO pgfanout.adopted_transactions TABLE dumped`)
	top.Publisher.MustExec(t, "COMMIT PREPARED 'payment'")
	topology.RequireNoError(t, subscriber.Applier.Start())
	top.RequireState(t, "replica", "conflict")
	requireCommand(t, top, "status", 5, "restored from a dump")
	topology.RequireNoError(t, subscriber.Applier.Stop(t.Context()))
	requireCommand(t, top, "resync replica", 0)
	topology.RequireNoError(t, subscriber.Applier.Start())
	top.RequireConverged(t)
}

func TestAdoptRefusesOtherPublicationsThanTheRelays(t *testing.T) {
	t.Parallel()
	top := topology.CreateForTest(t, newOptions(moveSchema))
	top.Publisher.MustExec(t, "CREATE PUBLICATION items FOR TABLE item")
	startRelay(t, top)
	command := "adopt replica --lsn " + promoteBaseBackup(t, top)
	text, err := os.ReadFile(top.ConfigPath)
	topology.RequireNoError(t, err)
	relayPath := top.ConfigPath
	top.ConfigPath += ".other"
	topology.RequireNoError(t, os.WriteFile(top.ConfigPath, bytes.ReplaceAll(text, []byte("everything"), []byte("items")), 0o600))
	requireCommand(t, top, command, 1, "make both files equal")
	top.ConfigPath = relayPath
	requireCommand(t, top, command, 0)
}

func TestAdoptedBackupLosesAPartitionThatWasDroppedMeanwhile(t *testing.T) {
	t.Parallel()
	top := topology.CreateForTest(t, newOptions(`CREATE TABLE scan (day int PRIMARY KEY) PARTITION BY LIST (day);
		CREATE TABLE day_1 PARTITION OF scan FOR VALUES IN (1); CREATE TABLE day_2 PARTITION OF scan FOR VALUES IN (2)`))
	top.Publisher.MustExec(t, "INSERT INTO scan VALUES (1), (2)")
	startRelay(t, top)
	forkLSN := promoteBaseBackup(t, top)
	top.Publisher.MustExec(t, "DROP TABLE day_1")
	requireCommand(t, top, "adopt replica --lsn "+forkLSN, 0)
	topology.RequireNoError(t, top.Subscribers[0].Applier.Start())
	top.RequireConverged(t)
	if actual := top.Subscribers[0].MustQueryText(t, "SELECT array_agg(day) FROM scan"); actual != "{2}" {
		t.Errorf("days: expected {2}, actual %s", actual)
	}
}

func TestAdoptedBackupFollowsATruncateOfALoadedPartition(t *testing.T) {
	t.Parallel()
	options := newOptions("CREATE TABLE scan (day int PRIMARY KEY) PARTITION BY LIST (day); CREATE TABLE day_1 (LIKE scan)")
	options.PublisherSQL = "CREATE PUBLICATION everything FOR TABLE scan WITH (publish_via_partition_root); INSERT INTO day_1 VALUES (1)"
	top := topology.CreateForTest(t, options)
	top.Publisher.MustExec(t, "ALTER TABLE scan ATTACH PARTITION day_1 FOR VALUES IN (1)")
	startRelay(t, top)
	requireCommand(t, top, "adopt replica --lsn "+promoteBaseBackup(t, top), 0)
	topology.RequireNoError(t, top.Subscribers[0].Applier.Start())
	top.Publisher.MustExec(t, "TRUNCATE scan")
	top.RequireConverged(t)
	waitForValue(t, top.Subscribers[0].Database, "SELECT count(*) FROM scan", "0")
}

func TestAdoptRefusesToStopTheSubscribersOwnSubscribers(t *testing.T) {
	t.Parallel()
	options := newOptions(moveSchema)
	options.PublisherSQL = "CREATE PUBLICATION everything FOR TABLE item"
	options.SubscriberOptions.Settings = map[string]string{"wal_level": "logical"}
	top := topology.CreateForTest(t, options)
	subscriber := top.Subscribers[0]
	subscriber.MustExec(t, "CREATE PUBLICATION downstream FOR ALL TABLES")
	subscriber.MustExec(t, "SELECT pg_create_logical_replication_slot('third', 'pgoutput')")
	createBuiltInSubscription(t, top, false)
	startRelay(t, top)
	const adopt = "adopt replica --from-subscription builtin"
	requireCommand(t, top, "check", 7, "logical slots third")
	requireCommand(t, top, adopt, 1, "logical slots third")
	waitForValue(t, subscriber.Database, schemaCountQuery, "0")
	subscriber.MustExec(t, "DROP PUBLICATION downstream; CREATE PUBLICATION downstream FOR TABLES IN SCHEMA public")
	requireCommand(t, top, adopt, 0)
}

func TestAdoptProtectsOnlyTablesWithLocalRows(t *testing.T) {
	t.Parallel()
	for _, state := range []string{"ENABLE", "DISABLE"} {
		t.Run(state, func(t *testing.T) {
			t.Parallel()
			top := topology.CreateForTest(t, newOptions(moveSchema))
			subscriber := top.Subscribers[0]
			top.Publisher.MustExec(t, "DROP PUBLICATION everything; CREATE PUBLICATION everything FOR TABLE item, event; INSERT INTO event VALUES (1), (2)")
			subscriber.MustExec(t, "INSERT INTO item VALUES (100)")
			createBuiltInSubscription(t, top, false)
			startRelay(t, top)
			top.Publisher.MustExec(t, "INSERT INTO item VALUES (1)")
			waitForValue(t, subscriber.Database, "SELECT count(*) FROM item", "2")
			subscriber.MustExec(t, "ALTER SUBSCRIPTION builtin "+state)
			requireCommand(t, top, "adopt replica --from-subscription builtin", 0)
			topology.RequireNoError(t, subscriber.Applier.Start())

			top.Publisher.MustExec(t, "ALTER PUBLICATION everything SET TABLE item, event WHERE (id = 1)")
			waitForValue(t, subscriber.Database, "SELECT count(*) FROM event", "1")
			top.Publisher.MustExec(t, "ALTER PUBLICATION everything SET TABLE item WHERE (id < 50), event WHERE (id = 1)")
			top.RequireState(t, "replica", "blocked")
			waitForValue(t, subscriber.Database, "SELECT count(*) FROM item", "2")
			requireCommand(t, top, "resync replica --table item", 0)
			top.RequireConverged(t)
		})
	}
}

func TestAdoptedTableWithADifferenceIsStillChecked(t *testing.T) {
	t.Parallel()
	top := topology.CreateForTest(t, newOptions(moveSchema))
	subscriber := top.Subscribers[0]
	top.Publisher.MustExec(t, "INSERT INTO item VALUES (1), (2)")
	createBuiltInSubscription(t, top, false)
	startRelay(t, top)
	waitForValue(t, subscriber.Database, "SELECT count(*) FROM item", "2")
	subscriber.MustExec(t, "DELETE FROM item WHERE id = 2")
	requireCommand(t, top, "adopt replica --from-subscription builtin", 0, "item may have rows that the publisher lacks")
	topology.RequireNoError(t, subscriber.Applier.Start())
	requireCommand(t, top, "wait replica --timeout 50s", 0)
	requireCommand(t, top, "repair replica", 0)

	subscriber.MustExec(t, "INSERT INTO item VALUES (100)")
	requireCommand(t, top, "verify replica", 7, "extra")
	requireCommand(t, top, "wait replica --timeout 50s", 0)
	subscriber.MustExec(t, "TRUNCATE item")
	top.RequireState(t, "replica", "blocked")
}

func TestAdoptRefusesTheForkOfABackupThatHasAdvanced(t *testing.T) {
	t.Parallel()
	top := topology.CreateForTest(t, newOptions(moveSchema))
	subscriber := top.Subscribers[0]
	startRelay(t, top)
	command := "adopt replica --lsn " + promoteBaseBackup(t, top)
	requireCommand(t, top, command, 0)
	topology.RequireNoError(t, subscriber.Applier.Start())
	top.Publisher.MustExec(t, "INSERT INTO event DEFAULT VALUES")
	top.RequireConverged(t)
	topology.RequireNoError(t, subscriber.Applier.Stop(t.Context()))
	requireCommand(t, top, "drop replica", 0)
	requireCommand(t, top, command, 1, "may not have the rows")
}
