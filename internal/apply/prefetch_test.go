package apply_test

import (
	"context"
	"fmt"
	"strings"
	"testing"

	"pgfanout/testbed/topology"
)

// enableStatementLog returns a function that counts a text in the statements that follow the call.
func enableStatementLog(t *testing.T, subscriber *topology.Subscriber) (countText func(text string) int) {
	t.Helper()
	subscriber.MustExec(t, "ALTER SYSTEM SET log_statement = 'all'")
	subscriber.MustExec(t, "SELECT pg_reload_conf()")
	return func(text string) int {
		return strings.Count(subscriber.MustQueryText(t, "SELECT pg_read_file($1)", subscriber.Server.LogPath), text)
	}
}

func TestRestartNeedsNoTransactionOrRoundTripForEachTable(t *testing.T) {
	const forEachTable = "DO $$ BEGIN FOR i IN 1..200 LOOP EXECUTE format('%s', i); %s END LOOP; END $$"
	top, subscriber := start(t, fmt.Sprintf(forEachTable, "CREATE TABLE item_%s (id int PRIMARY KEY)", ""), "")
	top.RequireConverged(t)
	countText := enableStatementLog(t, subscriber)
	commitBacklog(t, top, fmt.Sprintf(forEachTable, "INSERT INTO item_%s VALUES (1)", "COMMIT;"))
	topology.RequireNoError(t, top.WaitUntilApplied(t.Context()))
	// This query runs once for each use of prefetchSources or entryWriter.GetTable.
	if actual := countText("FROM pgfanout.replicated_columns"); actual == 0 || actual > 50 {
		t.Errorf("reads of the records of 200 tables: expected 1 to 50, actual %d", actual)
	}
	if actual := subscriber.MustQueryText(t, "SELECT count(DISTINCT xmin::text) FROM (SELECT xmin FROM item_100 UNION ALL SELECT xmin FROM item_101 "+
		"UNION ALL SELECT xmin FROM item_102) versions"); actual == "3" {
		t.Error("the first changes of three tables were not merged")
	}
	top.RequireConverged(t)
}

// The definition of item is prefetched with that of other, before the verdict releases its lock.
func TestPrefetchDoesNotWaitForAPreparedTruncate(t *testing.T) {
	top, subscriber := start(t, "CREATE TABLE item (id int PRIMARY KEY CHECK (id > 0)); CREATE TABLE other (id int PRIMARY KEY)", "")
	top.RequireConverged(t)
	top.Publisher.MustExec(t, "BEGIN; TRUNCATE item; PREPARE TRANSACTION 'truncate'")
	subscriber.RequirePreparedGIDs(t, "truncate")
	topology.RequireNoError(t, top.WaitUntilApplied(t.Context()))
	commitBacklog(t, top, "INSERT INTO other VALUES (1)", "COMMIT PREPARED 'truncate'", "INSERT INTO item VALUES (1)")
	top.RequireConverged(t)
}

// A recorded table joins the open batch at its first change, whatever the subscriber did before the session.
func TestRestartStopsExactlyAtATableThatTheSubscriberChanged(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct{ subscriberSQL, expectedState string }{
		"row":              {"INSERT INTO item VALUES (2, 0)", "conflict"},
		"unique index":     {"CREATE UNIQUE INDEX ON item (code)", "conflict"},
		"deferrable key":   {"ALTER TABLE item ADD UNIQUE (code) DEFERRABLE", "conflict"},
		"check constraint": {"ALTER TABLE item ADD CHECK (code <> 1 OR id = 1)", "conflict"},
		"replaced column":  {"ALTER TABLE item DROP code, ADD code int", "blocked"},
		"replaced table":   {"DROP TABLE item; CREATE TABLE item (id int PRIMARY KEY, code int); INSERT INTO item VALUES (9, 9)", "blocked"},
	} {
		t.Run(name, func(t *testing.T) {
			top, subscriber := start(t, "CREATE TABLE item (id int PRIMARY KEY, code int); CREATE TABLE other (id int PRIMARY KEY)", "")
			top.Publisher.MustExec(t, "INSERT INTO item VALUES (1, 1)")
			top.RequireConverged(t)
			subscriber.Applier.Kill()
			subscriber.MustExec(t, test.subscriberSQL)
			commitBacklog(t, top, "INSERT INTO other VALUES (1)", "INSERT INTO item VALUES (2, 1)",
				"UPDATE item SET code = 2 WHERE id = 2", "INSERT INTO other VALUES (2)")
			// A replaced table is reported without an LSN before the stream reaches it.
			topology.RequireNoError(t, topology.WaitUntil(t.Context(), func(ctx context.Context) error {
				status, err := top.WaitForState(ctx, subscriber.Name, test.expectedState)
				if err == nil && status.ErrorLSN == 0 {
					err = fmt.Errorf("expected an error_lsn, actual %+v", status)
				}
				return err
			}))
			requireText(t, subscriber.Database, "SELECT string_agg(id::text, ' ') FROM other", "1")
		})
	}
}
