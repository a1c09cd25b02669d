package apply_test

import (
	"context"
	"fmt"
	"testing"

	"pgfanout/internal/testbed/topology"
)

func TestRowsAreFoundWhilePruningIsBlocked(t *testing.T) {
	top, subscriber := start(t, `CREATE TYPE pair AS (x int, y text); CREATE TYPE color AS ENUM ('1', '2', '3');
		CREATE TABLE dock (region int2, id int, count int, PRIMARY KEY (id, region));
		CREATE TABLE by_text (id varchar(5) PRIMARY KEY, count int UNIQUE);
		CREATE TABLE by_enum (id color PRIMARY KEY, count int);
		CREATE TABLE by_pair (id pair PRIMARY KEY, count int);
		CREATE TABLE by_array (id int[] PRIMARY KEY, count int)`, "")
	top.Publisher.MustExec(t, "BEGIN; INSERT INTO dock VALUES (0, 0, 0); PREPARE TRANSACTION 'held'")
	subscriber.RequirePreparedGIDs(t, "held")
	subscriber.MustExec(t, "DO $$ BEGIN FOR i IN 1..3000 LOOP PERFORM pg_current_xact_id(); COMMIT AND CHAIN; END LOOP; END $$")
	countText := enableStatementLog(t, subscriber)
	top.Publisher.MustExec(t, `INSERT INTO dock SELECT g % 3, g / 3, 0 FROM generate_series(3, 20) g;
		INSERT INTO by_text SELECT g, -g FROM generate_series(1, 3) g; INSERT INTO by_enum SELECT g::text::color, 0 FROM generate_series(1, 3) g;
		INSERT INTO by_pair SELECT (g, NULL)::pair, 0 FROM generate_series(1, 3) g; INSERT INTO by_array SELECT ARRAY[g], 0 FROM generate_series(1, 3) g`)
	topology.RequireNoError(t, topology.WaitUntil(t.Context(), func(context.Context) error {
		top.Publisher.MustExec(t, "UPDATE dock SET count = count + 1")
		if countText("DESC LIMIT 1)") == 0 {
			return fmt.Errorf("no statement in %s scans backward", subscriber.Server.LogPath)
		}
		return nil
	}))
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
