package apply_test

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"

	"pgfanout/testbed/topology"
)

// On the publisher, the prepared transaction has locked only its own row.
func TestPreparedTransactionPrefersItsOwnDuplicate(t *testing.T) {
	top, subscriber := start(t, "CREATE TABLE job (state text); ALTER TABLE job REPLICA IDENTITY FULL", "")
	commitBacklog(t, top, "INSERT INTO job VALUES ('new')",
		"BEGIN; INSERT INTO job VALUES ('new'); DELETE FROM job WHERE xmin = pg_current_xact_id()::xid; PREPARE TRANSACTION 'own'",
		"UPDATE job SET state = 'done'", "COMMIT PREPARED 'own'")
	top.RequireConverged(t)
	requireNoReplay(t, subscriber)
}

func waitForLockWait(t *testing.T, subscriber *topology.Subscriber) {
	t.Helper()
	topology.RequireNoError(t, topology.WaitUntil(t.Context(), func(context.Context) error {
		if subscriber.MustQueryText(t, "SELECT count(*) FROM pg_locks WHERE locktype = 'transactionid' AND NOT granted") == "0" {
			return errors.New("no backend waits for a row lock")
		}
		return nil
	}))
}

func TestLockedKeylessRowIsNotMissing(t *testing.T) {
	top, subscriber := start(t, "CREATE TABLE job (state text); ALTER TABLE job REPLICA IDENTITY FULL", "")
	top.Publisher.MustExec(t, "INSERT INTO job VALUES ('new')")
	top.RequireConverged(t)
	holder := subscriber.ConnectForTest(t)
	_, err := holder.Exec(t.Context(), "BEGIN; SELECT FROM job FOR SHARE")
	topology.RequireNoError(t, err)
	top.Publisher.MustExec(t, "UPDATE job SET state = 'done'")
	waitForLockWait(t, subscriber)
	topology.RequireNoError(t, holder.Close(t.Context()))
	requireEqualRows(t, top)
}

func TestTriggerCanSuppressChange(t *testing.T) {
	const schema = `CREATE TYPE mood AS ENUM ('a', 'b'); CREATE DOMAIN known_mood AS mood;
		CREATE TABLE item (id known_mood PRIMARY KEY, number int GENERATED ALWAYS AS IDENTITY, note text);`
	top, subscriber := start(t, schema, schema+`CREATE FUNCTION keep_row() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END';
		CREATE TRIGGER keep BEFORE UPDATE OR DELETE ON item FOR EACH ROW EXECUTE FUNCTION keep_row(); ALTER TABLE item ENABLE REPLICA TRIGGER keep`)
	commitBacklog(t, top, "INSERT INTO item (id, note) VALUES ('a', 'old'), ('b', 'old')", "UPDATE item SET note = 'new'", "DELETE FROM item WHERE number = 1")
	topology.RequireNoError(t, top.WaitUntilApplied(t.Context()))
	requireText(t, subscriber.Database, "SELECT string_agg(note, ' ') FROM item", "old old")
	subscriber.MustExec(t, "DELETE FROM item")
	top.Publisher.MustExec(t, "DELETE FROM item")
	requireStop(t, top, "conflict", "the row does not exist")
}

func TestKeylessRowsWithIncomparableValues(t *testing.T) {
	top, subscriber := start(t, "CREATE EXTENSION vector; CREATE TABLE item (embedding vector, history vector[]); ALTER TABLE item REPLICA IDENTITY FULL", "")
	top.Publisher.MustExec(t, `INSERT INTO item VALUES ('[1]', '{[1]}'), ('[1,2]', '{[1]}'), ('[1,2]', '{"[1,2]"}')`)
	top.RequireConverged(t)
	top.Publisher.MustExec(t, "DELETE FROM item WHERE vector_dims(history[1]) = 2")
	top.RequireConverged(t)
	requireNoReplay(t, subscriber)
}

func TestWideRowsAreBatched(t *testing.T) {
	schema := "CREATE TABLE item (id int PRIMARY KEY, code int UNIQUE, tags int[], body text"
	for index := range 40 {
		schema += fmt.Sprintf(", number_%d int DEFAULT %[1]d CHECK (number_%[1]d >= 0)", index)
	}
	top, subscriber := start(t, schema+")", "")
	commitBacklog(t, top, "INSERT INTO item SELECT g, g, ARRAY[g], "+longText+" FROM generate_series(1, 20) g")
	top.RequireConverged(t)
	commitBacklog(t, top, "UPDATE item SET number_7 = nullif(id, 3)", "UPDATE item SET number_8 = id WHERE id > 5",
		"UPDATE item SET id = -id WHERE id % 3 = 0", "DELETE FROM item WHERE id % 4 = 0")
	top.RequireConverged(t)
	requireNoReplay(t, subscriber)
}

// MERGE cannot change an identity column, so each of these transactions fails a merged batch.
func TestFailuresDoNotRecur(t *testing.T) {
	top, subscriber := start(t, "CREATE TABLE item (id int PRIMARY KEY, version int GENERATED ALWAYS AS IDENTITY)", "")
	commitBacklog(t, top, "INSERT INTO item VALUES (1)", "DO 'BEGIN FOR i IN 1..1000 LOOP UPDATE item SET version = DEFAULT; COMMIT; END LOOP; END'")
	top.RequireConverged(t)
	if failureCount := strings.Count(subscriber.Applier.ReadLog(), "a batch failed"); failureCount > 12 {
		t.Fatalf("failed batches: expected at most 12, actual %d", failureCount)
	}
}
