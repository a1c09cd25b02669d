package apply_test

import (
	"context"
	"fmt"
	"testing"

	"pgfanout/testbed/topology"
)

// blockPruning returns when the applier's statements scan backward, repeating updateSQL. The publisher must
// have prepared a transaction with the GID held.
func blockPruning(t *testing.T, top *topology.Topology, updateSQL string) {
	t.Helper()
	subscriber := top.Subscribers[0]
	subscriber.RequirePreparedGIDs(t, "held")
	subscriber.MustExec(t, "DO $$ BEGIN FOR i IN 1..3000 LOOP PERFORM pg_current_xact_id(); COMMIT AND CHAIN; END LOOP; END $$")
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

// A row with many versions makes its index scan slow, so that the applier keeps its TID as a hint.
func TestStaleTIDHintsFindNoOtherRow(t *testing.T) {
	top, subscriber := start(t, "CREATE TABLE dock (id int PRIMARY KEY, count int); CREATE TABLE held (id int PRIMARY KEY)", "")
	top.Publisher.MustExec(t, "BEGIN; INSERT INTO held VALUES (0); PREPARE TRANSACTION 'held'")
	top.Publisher.MustExec(t, "INSERT INTO dock VALUES (1, 0)")
	const updateSQL = "UPDATE dock SET count = count + 1 WHERE id = 1"
	blockPruning(t, top, updateSQL)
	waitForStatement(t, top, updateSQL, "currtid2")
	for _, tableRewriteSQL := range []string{
		"INSERT INTO dock VALUES (1, 0)",                                // the hint is beyond the end of the table
		"INSERT INTO dock SELECT g, 0 FROM generate_series(1, 20000) g", // the hint is the TID of another row
	} {
		top.RequireConverged(t)
		subscriber.MustExec(t, "DO $$ BEGIN FOR i IN 1..2000 LOOP UPDATE dock SET count = count WHERE id = 1; END LOOP; END $$")
		for _, sql := range []string{updateSQL, updateSQL, "TRUNCATE dock; " + tableRewriteSQL, updateSQL, updateSQL} {
			top.Publisher.MustExec(t, sql)
			top.RequireConverged(t)
		}
	}
	requireNoReplay(t, subscriber)
}
