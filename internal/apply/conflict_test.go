package apply_test

import (
	"fmt"
	"strings"
	"testing"

	"pgfanout/testbed/topology"
)

func requireStop(t *testing.T, top *topology.Topology, state string, fragments ...string) topology.SubscriptionStatus {
	t.Helper()
	status := top.RequireState(t, "copy", state)
	for _, fragment := range fragments {
		if !strings.Contains(status.Error, fragment) {
			t.Fatalf("error %q lacks %q", status.Error, fragment)
		}
	}
	return status
}

// Each case is a sequence of transactions whose merged effect the subscriber would accept.
func TestMergingHidesNoConflict(t *testing.T) {
	const schema = `CREATE TABLE item (id int PRIMARY KEY, quantity int, code text); CREATE TABLE progress (step int PRIMARY KEY);`
	cases := []struct {
		name, subscriberSQL, conflicting, repairing, cause string
	}{
		{"insert and delete of an existing key", "INSERT INTO item VALUES (9, 0, 'z')",
			"INSERT INTO item VALUES (9, 1, 'y')", "DELETE FROM item WHERE id = 9", "key (id)=(9): duplicate key"},
		{"delete and insert of a missing row", "DELETE FROM item WHERE id = 1",
			"DELETE FROM item WHERE id = 1", "INSERT INTO item VALUES (1, 1, 'a')", "DELETE on table public.item, key (id)=(1): the row does not exist"},
		{"check constraint", "ALTER TABLE item ADD CHECK (quantity < 100)",
			"UPDATE item SET quantity = 500 WHERE id = 1", "UPDATE item SET quantity = 5 WHERE id = 1", "violates check constraint"},
		{"not-null constraint", "ALTER TABLE item ALTER quantity SET NOT NULL",
			"UPDATE item SET quantity = NULL WHERE id = 1", "UPDATE item SET quantity = 5 WHERE id = 1", "not-null constraint"},
		{"narrower type", "ALTER TABLE item ALTER code TYPE varchar(2)",
			"UPDATE item SET code = 'long' WHERE id = 1", "UPDATE item SET code = 'c' WHERE id = 1", "value too long"},
		{"unique value released later", "ALTER TABLE item ADD UNIQUE (code)",
			"INSERT INTO item VALUES (3, 3, 'a')", "DELETE FROM item WHERE id = 1", "duplicate key"},
		{"skipped unique value", "ALTER TABLE item ADD UNIQUE (code); INSERT INTO item VALUES (9, 0, '7')",
			"DO $$ BEGIN FOR i IN 1..7 LOOP UPDATE item SET code = i WHERE id = 1; END LOOP; END $$", "UPDATE item SET code = 'c' WHERE id = 1", "duplicate key"},
		{"skipped key", "INSERT INTO item VALUES (9, 0, 'z')",
			"UPDATE item SET id = 9 WHERE id = 1", "UPDATE item SET id = 10 WHERE id = 9", "duplicate key"},
		{"deferrable unique constraint", "ALTER TABLE item ADD UNIQUE (code) DEFERRABLE",
			"UPDATE item SET code = 'a' WHERE id = 2", "UPDATE item SET code = 'c' WHERE id = 1", "deferrable unique constraint"},
	}
	for _, c := range cases {
		t.Run(c.name, func(t *testing.T) {
			top, subscriber := start(t, schema, "")
			top.Publisher.MustExec(t, "INSERT INTO item VALUES (1, 1, 'a'), (2, 2, 'b')")
			top.RequireConverged(t)
			subscriber.MustExec(t, c.subscriberSQL)
			commitBacklog(t, top, "INSERT INTO progress VALUES (1); UPDATE item SET quantity = 2 WHERE id = 2", "INSERT INTO progress VALUES (2)",
				"INSERT INTO progress VALUES (3); "+c.conflicting, "INSERT INTO progress VALUES (4); "+c.repairing)
			requireStop(t, top, "conflict", c.cause)
			requireText(t, subscriber.Database, "SELECT string_agg(step::text, ' ' ORDER BY step) FROM progress", "1 2")
		})
	}
}

func TestMergingHidesNoOversizedIndexRow(t *testing.T) {
	const schema = "CREATE TABLE item (id int PRIMARY KEY, code text);"
	top, _ := start(t, schema, schema+"CREATE INDEX ON item (id) INCLUDE (code)")
	commitBacklog(t, top, "INSERT INTO item VALUES (1)", "INSERT INTO item VALUES (2, "+longText+"); UPDATE item SET code = 'short'")
	requireStop(t, top, "blocked", "key (id)=(2)", "index row")
}

func TestConflictResumesAfterRepairOrSkip(t *testing.T) {
	top, subscriber := start(t, "CREATE TABLE item (id int PRIMARY KEY, owner text)", "")
	subscriber.MustExec(t, "INSERT INTO item VALUES (2, 'local'), (5, 'local')")
	commitBacklog(t, top, "INSERT INTO item VALUES (1)", "INSERT INTO item VALUES (2)",
		"BEGIN; INSERT INTO item VALUES (3); PREPARE TRANSACTION 'ahead'", "COMMIT PREPARED 'ahead'",
		"BEGIN; INSERT INTO item VALUES (4), (5); PREPARE TRANSACTION 'skipped'", "INSERT INTO item VALUES (6)", "COMMIT PREPARED 'skipped'")
	first := requireStop(t, top, "conflict", "key (id)=(2)")
	subscriber.RequirePreparedGIDs(t)
	if result, err := top.RunCommand(t.Context(), "skip", "copy", "--lsn", (first.ErrorLSN + 8).String()); err != nil || result.ExitCode == 0 {
		t.Fatalf("skip of another LSN: expected a refusal, actual %+v, %v", result, err)
	}
	subscriber.MustExec(t, "DELETE FROM item WHERE id = 2")
	var second topology.SubscriptionStatus
	for second.ErrorLSN <= first.ErrorLSN && t.Context().Err() == nil {
		second = top.RequireState(t, "copy", "conflict")
	}
	top.MustRunCommand(t, "skip", "copy", "--lsn", second.ErrorLSN.String())
	topology.RequireNoError(t, top.WaitUntilApplied(t.Context()))
	requireText(t, subscriber.Database, "SELECT string_agg(concat(id, owner), ' ' ORDER BY id) FROM item", "1 2 3 5local 6")
	requireText(t, subscriber.Database, "SELECT lsn - '0/0' FROM pgfanout.skips", fmt.Sprint(uint64(second.ErrorLSN)))
}

func TestPreparedTransactionEndedExternallyIsConflict(t *testing.T) {
	top, subscriber := start(t, "CREATE TABLE item (id int PRIMARY KEY)", "")
	top.Publisher.MustExec(t, `BEGIN; INSERT INTO item VALUES (1); PREPARE TRANSACTION 'it''s \ pending'`)
	subscriber.RequirePreparedGIDs(t, `it's \ pending`)
	topology.RequireNoError(t, top.WaitUntilApplied(t.Context()))
	subscriber.MustExec(t, `ROLLBACK PREPARED 'it''s \ pending'`)
	top.Publisher.MustExec(t, `COMMIT PREPARED 'it''s \ pending'`)
	top.Publisher.MustExec(t, "INSERT INTO item VALUES (2)")
	status := requireStop(t, top, "conflict", "manually")
	requireText(t, subscriber.Database, "SELECT count(*) FROM item", "0")
	top.MustRunCommand(t, "skip", "copy", "--lsn", status.ErrorLSN.String())
	topology.RequireNoError(t, top.WaitUntilApplied(t.Context()))
	requireText(t, subscriber.Database, "SELECT string_agg(id::text, ' ') FROM item", "2")
}

func TestMissingColumnBlocksUntilAdded(t *testing.T) {
	top, subscriber := startWithoutDDL(t, "CREATE TABLE item (id int PRIMARY KEY)")
	commitBacklog(t, top, "INSERT INTO item VALUES (1)", "ALTER TABLE item ADD COLUMN price numeric(8, 3) DEFAULT 1.125", "INSERT INTO item VALUES (2, 5)")
	requireStop(t, top, "blocked", `ADD COLUMN "price" numeric(8,3)`)
	requireText(t, subscriber.Database, "SELECT count(*) FROM item", "1")
	subscriber.MustExec(t, "ALTER TABLE item ADD COLUMN price numeric(8, 3)")
	top.RequireConverged(t)
}

func TestRoundingColumnIsRefused(t *testing.T) {
	top, subscriber := start(t, "CREATE TABLE item (id int PRIMARY KEY, price numeric(8, 3))", "")
	subscriber.MustExec(t, "ALTER TABLE item ALTER price TYPE numeric(8, 2)")
	commitBacklog(t, top, "INSERT INTO item VALUES (1, 1.125)")
	requireStop(t, top, "blocked", "would round or truncate")
}

func TestLockOnSubscriberIsReported(t *testing.T) {
	top, subscriber := start(t, "CREATE TABLE item (id int PRIMARY KEY)", "")
	holder := subscriber.ConnectForTest(t)
	_, err := holder.Exec(t.Context(), "BEGIN; LOCK item")
	topology.RequireNoError(t, err)
	top.Publisher.MustExec(t, "INSERT INTO item VALUES (1)")
	requireStop(t, top, "blocked", "waits for a lock of process")
	topology.RequireNoError(t, holder.Close(t.Context()))
	top.RequireConverged(t)
}
