package apply_test

import (
	"context"
	"fmt"
	"strconv"
	"testing"

	"pgfanout/internal/apply/hint"
	"pgfanout/testbed/pgserver"
	"pgfanout/testbed/topology"
)

const consumeXIDsSQL = "DO $$ BEGIN FOR i IN 1..3000 LOOP PERFORM pg_current_xact_id(); COMMIT AND CHAIN; END LOOP; END $$"

// blockPruning returns when the applier's statements scan backward, repeating updateSQL. The publisher must
// have prepared a transaction with the GID held.
func blockPruning(t *testing.T, top *topology.Topology, updateSQL string) {
	t.Helper()
	subscriber := top.Subscribers[0]
	subscriber.RequirePreparedGIDs(t, "held")
	subscriber.MustExec(t, consumeXIDsSQL)
	waitForStatement(t, top, updateSQL, "DESC NULLS FIRST LIMIT 1)")
}

// waitForStatement repeats updateSQL until a statement of the applier contains fragment.
func waitForStatement(t *testing.T, top *topology.Topology, updateSQL, fragment string) {
	t.Helper()
	subscriber := top.Subscribers[0]
	countText := enableStatementLog(t, subscriber)
	topology.RequireNoError(t, topology.WaitUntil(t.Context(), func(context.Context) error {
		top.Publisher.MustExec(t, updateSQL)
		if countText(fragment) == 0 {
			return fmt.Errorf("no statement in %s contains %q", subscriber.Server.LogPath, fragment)
		}
		return nil
	}))
}

func TestRowsAreFoundWhilePruningIsBlocked(t *testing.T) {
	top, subscriber := start(t, `CREATE TYPE pair AS (x int, y text); CREATE TYPE color AS ENUM ('1', '2', '3');
		CREATE TABLE dock (region int2, id int, count int, PRIMARY KEY (id, region));
		CREATE TABLE by_text (id varchar(5) PRIMARY KEY, count int UNIQUE);
		CREATE TABLE by_enum (id color PRIMARY KEY, count int);
		CREATE TABLE by_pair (id pair PRIMARY KEY, count int);
		CREATE TABLE by_array (id int[] PRIMARY KEY, count int)`, "")
	top.Publisher.MustExec(t, "BEGIN; INSERT INTO dock VALUES (0, 0, 0); PREPARE TRANSACTION 'held'")
	top.Publisher.MustExec(t, `INSERT INTO dock SELECT g % 3, g / 3, 0 FROM generate_series(3, 20) g;
		INSERT INTO by_text SELECT g, -g FROM generate_series(1, 3) g; INSERT INTO by_enum SELECT g::text::color, 0 FROM generate_series(1, 3) g;
		INSERT INTO by_pair SELECT (g, NULL)::pair, 0 FROM generate_series(1, 3) g; INSERT INTO by_array SELECT ARRAY[g], 0 FROM generate_series(1, 3) g`)
	blockPruning(t, top, "UPDATE dock SET count = count + 1")
	for _, sql := range []string{
		"UPDATE by_text SET count = count * 10; UPDATE by_enum SET count = 1; UPDATE by_pair SET count = 1; UPDATE by_array SET count = 1",
		"UPDATE dock SET count = -1 WHERE (id, region) = (2, 1)",
		"UPDATE dock SET id = id + 100 WHERE region = 2; DELETE FROM dock WHERE id = 3",
		"DELETE FROM by_text WHERE id = '1'; INSERT INTO by_text VALUES ('4', -10); UPDATE by_text SET count = 7 WHERE id = '2'",
	} {
		top.Publisher.MustExec(t, sql)
		top.RequireConverged(t)
	}
	requireNoReplay(t, subscriber)
	subscriber.MustExec(t, "DELETE FROM dock WHERE (id, region) = (2, 1)")
	top.Publisher.MustExec(t, "UPDATE dock SET count = 0")
	top.RequireState(t, subscriber.Name, "conflict")
}

// The rows of both partitions have the same ctids.
func TestPartitionedRowsAreFoundWhilePruningIsBlocked(t *testing.T) {
	const table = "CREATE TABLE dock (id int, region int, count int, PRIMARY KEY (id, region))"
	top, subscriber := start(t, table, table+` PARTITION BY LIST (region);
		CREATE TABLE dock_1 PARTITION OF dock FOR VALUES IN (1); CREATE TABLE dock_2 PARTITION OF dock DEFAULT`)
	top.Publisher.MustExec(t, "INSERT INTO dock SELECT id, region, 0 FROM generate_series(1, 5) id, generate_series(1, 2) region")
	top.Publisher.MustExec(t, "BEGIN; INSERT INTO dock VALUES (0, 0, 0); PREPARE TRANSACTION 'held'")
	blockPruning(t, top, "UPDATE dock SET count = count + 1 WHERE id = 5")
	for _, sql := range []string{
		"UPDATE dock SET count = -1 WHERE (id, region) = (1, 2)",
		"UPDATE dock SET count = -2 WHERE id IN (2, 3) AND region = 1",
		"UPDATE dock SET region = 3 WHERE id IN (1, 2) AND region = 1; DELETE FROM dock WHERE (id, region) = (4, 2)",
	} {
		top.Publisher.MustExec(t, sql)
		top.RequireConverged(t)
	}
	requireNoReplay(t, subscriber)
	subscriber.MustExec(t, "DELETE FROM dock WHERE (id, region) = (4, 1)")
	top.Publisher.MustExec(t, "UPDATE dock SET count = 0")
	top.RequireState(t, subscriber.Name, "conflict")
}

const dockOwnerSQL = "CREATE ROLE app; ALTER TABLE dock OWNER TO app"

// waitUntilTrue runs publisherSQL, unless it is empty, before each evaluation of condition on the subscriber.
func waitUntilTrue(t *testing.T, top *topology.Topology, publisherSQL, condition string) {
	t.Helper()
	topology.RequireNoError(t, topology.WaitUntil(t.Context(), func(context.Context) error {
		if publisherSQL != "" {
			top.Publisher.MustExec(t, publisherSQL)
		}
		if top.Subscribers[0].MustQueryText(t, "SELECT ("+condition+")::int::text") != "1" {
			return fmt.Errorf("false condition: %s", condition)
		}
		return nil
	}))
}

func TestHotRowsAreFoundByTID(t *testing.T) {
	const table = "CREATE TABLE dock (id int PRIMARY KEY, count int); CREATE TABLE held (id int PRIMARY KEY);"
	for name, subscriberSQL := range map[string]string{"superuser": "", "owner": dockOwnerSQL, "local column": "ALTER TABLE dock ADD note text"} {
		t.Run(name, func(t *testing.T) {
			top, subscriber := start(t, table, table+subscriberSQL)
			top.Publisher.MustExec(t, "BEGIN; INSERT INTO held VALUES (0); PREPARE TRANSACTION 'held'")
			top.Publisher.MustExec(t, "INSERT INTO dock VALUES (1, 0), (2, 0)")
			const updateSQL = "UPDATE dock SET count = count + 1 WHERE id <= 2"
			subscriber.RequirePreparedGIDs(t, "held")
			subscriber.MustExec(t, consumeXIDsSQL)
			// The statistics count no scan for a row that is found by its hint.
			waitUntilTrue(t, top, "DO $$ BEGIN FOR i IN 1..20 LOOP "+updateSQL+"; COMMIT; PERFORM pg_sleep(0.005); END LOOP; END $$", "SELECT n_tup_upd > idx_scan + 10 FROM pg_stat_user_tables WHERE relname = 'dock'")

			for _, rewriteSQL := range []string{
				"INSERT INTO dock SELECT g, 0 FROM generate_series(2000, 1, -1) g", // each hint is the TID of another row
				"INSERT INTO dock VALUES (1, 0), (2, 0)",                           // each hint is beyond the end of the table
			} {
				for _, sql := range []string{"TRUNCATE dock; " + rewriteSQL, updateSQL, updateSQL, "UPDATE dock SET count = -1 WHERE id = 1"} {
					top.Publisher.MustExec(t, sql)
					top.RequireConverged(t)
				}
			}
			requireNoReplay(t, subscriber)
			subscriber.MustExec(t, "UPDATE dock SET id = 3 WHERE id = 2") // the hint leads to a visible row
			top.Publisher.MustExec(t, updateSQL)
			top.RequireState(t, subscriber.Name, "conflict")
		})
	}
}

func TestHintBitsAreSetBesideManyPreparedTransactions(t *testing.T) {
	t.Parallel()
	const table = "CREATE TABLE dock (id int PRIMARY KEY, count int) WITH (fillfactor = 30, autovacuum_enabled = false); CREATE TABLE held (id int PRIMARY KEY);"
	top := topology.StartForTest(t, topology.Options{
		Schema: table, PublisherSQL: "INSERT INTO dock SELECT g, 0 FROM generate_series(1, 2000) g; CREATE PUBLICATION everything FOR ALL TABLES",
		Subscriptions:     []topology.Subscription{{Name: "copy", Publications: []string{"everything"}, Schema: table + dockOwnerSQL + "; CREATE EXTENSION pageinspect"}},
		SubscriberOptions: pgserver.Options{Settings: map[string]string{"max_prepared_transactions": strconv.Itoa(hint.MinPreparedCount + 10)}},
	})
	subscriber := top.Subscribers[0]
	top.RequireConverged(t)
	conn := subscriber.ConnectForTest(t)
	for number := range hint.MinPreparedCount {
		pgserver.MustExec(t, conn, fmt.Sprintf("BEGIN; PREPARE TRANSACTION 'local_%d'", number))
	}
	pgserver.MustExec(t, conn, consumeXIDsSQL)
	waitForStatement(t, top, "INSERT INTO held SELECT count(*) FROM held; UPDATE held SET id = id WHERE id = 0", "currtid2")

	// Any query of the rows would also set the bits, and the applier's check of the table's file reads the first block. The changes
	// repeat, because an unflushed commit among 32 consecutive XIDs prevents the bits of all of them.
	const versionsSQL = ` FROM generate_series(1, pg_relation_size('dock') / 8192 - 1) block, heap_page_items(get_raw_page('dock', block)),
		heap_tuple_infomask_flags(t_infomask, t_infomask2)`
	waitUntilTrue(t, top, "UPDATE dock SET count = 1 WHERE id = (SELECT max(id) FROM dock WHERE count = 0 AND id > 100)",
		"SELECT bool_or('HEAP_XMAX_COMMITTED' = ANY (raw_flags)) AND bool_or(raw_flags @> '{HEAP_UPDATED, HEAP_XMIN_COMMITTED}')"+versionsSQL)
	blockCount := subscriber.MustQueryText(t, "SELECT (pg_relation_size('dock') / 8192)::text")
	waitUntilTrue(t, top, "INSERT INTO dock SELECT max_id + g, 0 FROM (SELECT max(id) FROM dock) m (max_id), generate_series(1, 200) g",
		"SELECT count(*) > 1000"+versionsSQL+" WHERE block >= "+blockCount+" AND 'HEAP_XMIN_COMMITTED' = ANY (raw_flags)")
	top.RequireConverged(t)
}

func TestVerdictFromEarlierSessionDelaysOnlyItsRows(t *testing.T) {
	top, subscriber := start(t, "CREATE TABLE locked (id int PRIMARY KEY, count int); CREATE TABLE held (LIKE locked INCLUDING ALL); CREATE TABLE other (LIKE locked INCLUDING ALL)", "")
	top.Publisher.MustExec(t, "INSERT INTO locked VALUES (1, 0)")
	top.Publisher.MustExec(t, "BEGIN; INSERT INTO held VALUES (1, 0); PREPARE TRANSACTION 'held'")
	top.RequireConverged(t)
	blocker := subscriber.ConnectForTest(t)
	pgserver.MustExec(t, blocker, "BEGIN; SELECT FROM locked FOR UPDATE")
	commitBacklog(t, top, "UPDATE locked SET count = 1", "COMMIT PREPARED 'held'", "UPDATE held SET count = 1; INSERT INTO other SELECT g, 0 FROM generate_series(1, 50) g")
	waitUntilTrue(t, top, "", "SELECT pg_relation_size('other') > 0")
	subscriber.RequirePreparedGIDs(t, "held")
	pgserver.MustExec(t, blocker, "COMMIT")
	top.RequireConverged(t)
	requireNoReplay(t, subscriber)
}
