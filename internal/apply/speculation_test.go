package apply_test

import (
	"context"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"

	"pgfanout/testbed/pgserver"
	"pgfanout/testbed/topology"
)

// Each case writes 20 MB, waits until the subscriber has written some of it, and then ends the transaction.
func TestLargeTransactionIsWrittenAheadOfItsCommit(t *testing.T) {
	t.Parallel()
	top := topology.StartForTest(t, topology.Options{
		Schema:        "CREATE TABLE item (id int PRIMARY KEY, code int, body text); ALTER TABLE item ALTER body SET STORAGE PLAIN",
		PublisherSQL:  "CREATE PUBLICATION items FOR TABLE item",
		Subscriptions: []topology.Subscription{{Name: "copy", Publications: []string{"items"}}},
	})
	subscriber := top.Subscribers[0]
	subscriber.MustExec(t, "CREATE UNIQUE INDEX ON item (code)")
	large := top.Publisher.ConnectForTest(t)
	const writeSQL = "UPDATE item SET body = 'updated' WHERE id = 0; INSERT INTO item SELECT n, n, repeat('%s', 4000) FROM generate_series(1, 5000) n"
	continuedCount := 0
	for _, test := range []struct {
		name, otherSQL, localSQL, endSQL string
		killed                           *topology.Daemon
		isContinued                      bool
	}{
		{name: "commit", otherSQL: "INSERT INTO item VALUES (-1)", endSQL: "DELETE FROM item WHERE id = 7; COMMIT", isContinued: true},
		{name: "rollback", endSQL: "ROLLBACK; INSERT INTO item VALUES (1, 1)"},
		{name: "savepoint", endSQL: "ROLLBACK TO s; " + fmt.Sprintf(writeSQL, "y") + "; COMMIT"},
		{name: "DDL", endSQL: "ALTER TABLE item ADD added int DEFAULT 1; COMMIT"},
		{name: "constraint of the subscriber", otherSQL: "INSERT INTO item VALUES (-1, 1)", endSQL: "ROLLBACK"},
		{name: "local lock", localSQL: "BEGIN; LOCK item; COMMIT", endSQL: "COMMIT"},
		{name: "relay killed", killed: top.Relays[0].Daemon, endSQL: "INSERT INTO item SELECT generate_series(-999, -1); COMMIT"},
		{name: "applier killed", killed: subscriber.Applier, endSQL: "COMMIT"},
		{name: "prepare", endSQL: "PREPARE TRANSACTION 'large'", isContinued: true},
	} {
		t.Log(test.name)
		top.Publisher.MustExec(t, "TRUNCATE item; INSERT INTO item VALUES (0)")
		top.RequireConverged(t)
		pgserver.MustExec(t, large, "BEGIN; SAVEPOINT s; "+fmt.Sprintf(writeSQL, "x"))
		waitForTableSize(t, subscriber, "item", 10e6)
		if test.killed != nil {
			test.killed.Kill()
			topology.RequireNoError(t, test.killed.Start())
		}
		top.Publisher.MustExec(t, test.otherSQL)
		subscriber.MustExec(t, test.localSQL)
		top.RequireConverged(t)
		pgserver.MustExec(t, large, test.endSQL)
		top.RequireConverged(t)
		actualCount := strings.Count(subscriber.Applier.ReadLog(), "written ahead of its commit")
		if test.isContinued && (actualCount != continuedCount+1 || subscriber.MustQueryText(t, "SELECT (pg_relation_size('item') < 30e6)::text") != "true") {
			t.Fatal("expected the entry to continue the open transaction, without writing its rows again")
		}
		continuedCount = actualCount
	}
	subscriber.RequirePreparedGIDs(t, "large")
	top.Publisher.MustExec(t, "COMMIT PREPARED 'large'")
	top.RequireConverged(t)
}

// The update of each row must follow a commit that a local lock delays, and precede none.
func TestRowsAreWrittenAheadOnlyAfterEarlierCommits(t *testing.T) {
	t.Parallel()
	top := topology.StartForTest(t, topology.Options{
		Schema:        "CREATE TABLE gate (id int); CREATE TABLE item (id int PRIMARY KEY, body text); ALTER TABLE item ALTER body SET STORAGE PLAIN",
		PublisherSQL:  "INSERT INTO item SELECT generate_series(1, 10000); CREATE PUBLICATION items FOR TABLE gate, item WHERE (id % 2 = 0)",
		Subscriptions: []topology.Subscription{{Name: "copy", Publications: []string{"items"}}},
	})
	subscriber := top.Subscribers[0]
	local := subscriber.ConnectForTest(t)
	pgserver.MustExec(t, local, "BEGIN; LOCK gate IN SHARE MODE")
	top.Publisher.MustExec(t, "INSERT INTO gate VALUES (1); UPDATE item SET id = -id")
	large := top.Publisher.ConnectForTest(t)
	pgserver.MustExec(t, large, "BEGIN; UPDATE item SET body = repeat('x', 4000); SELECT pg_sleep(1)")
	pgserver.MustExec(t, local, "COMMIT")
	waitForTableSize(t, subscriber, "item", 10e6)
	pgserver.MustExec(t, large, "COMMIT")
	top.RequireConverged(t)
}

// waitForTableSize waits until a table has size bytes, including uncommitted rows.
func waitForTableSize(t *testing.T, subscriber *topology.Subscriber, table string, size int64) {
	t.Helper()
	topology.RequireNoError(t, topology.WaitUntil(t.Context(), func(ctx context.Context) error {
		_, err := topology.QueryValue[bool](ctx, subscriber.GetDSN(), "SELECT true WHERE pg_relation_size($1::text) > $2", table, size)
		return err
	}))
}

// listOmittedRowCounts returns, for each transaction that has continued a preview, the number of rows that the relay has sent only once.
func listOmittedRowCounts(subscriber *topology.Subscriber) (counts []int) {
	for _, match := range regexp.MustCompile(`omitted_row_count\D+(\d+)`).FindAllStringSubmatch(subscriber.Applier.ReadLog(), -1) {
		count, _ := strconv.Atoi(match[1])
		counts = append(counts, count)
	}
	return counts
}

// startWideItems returns a topology with the table item of an ordinary owner, and the statement that inserts 64 MB from a given id.
// That is more than the buffers of a stream hold.
func startWideItems(t *testing.T) (top *topology.Topology, formatInsert func(firstID int) string) {
	top = topology.StartForTest(t, topology.Options{
		Schema: `CREATE TABLE item (id int PRIMARY KEY, body text); ALTER TABLE item ALTER body SET STORAGE PLAIN;
			CREATE TABLE tag (name text); ALTER TABLE tag REPLICA IDENTITY FULL; CREATE ROLE app; ALTER TABLE item OWNER TO app`,
		PublisherSQL:  "INSERT INTO tag VALUES ('twice'); CREATE PUBLICATION items FOR TABLE item, tag",
		Subscriptions: []topology.Subscription{{Name: "copy", Publications: []string{"items"}}},
	})
	top.RequireConverged(t)
	return top, func(firstID int) string {
		return fmt.Sprintf("INSERT INTO item SELECT n, repeat('x', 8000) FROM generate_series(%d, %[1]d + 7999) n", firstID)
	}
}

func TestConcurrentTransactionsAreSentAndWrittenOnce(t *testing.T) {
	t.Parallel()
	top, formatInsert := startWideItems(t)
	subscriber := top.Subscribers[0]
	committed, prepared := top.Publisher.ConnectForTest(t), top.Publisher.ConnectForTest(t)
	pgserver.MustExec(t, committed, "BEGIN; "+formatInsert(0))
	pgserver.MustExec(t, prepared, "BEGIN; INSERT INTO tag VALUES ('twice'); "+formatInsert(10_000))
	waitForTableSize(t, subscriber, "item", 105e6)
	pgserver.MustExec(t, prepared, "DELETE FROM tag WHERE ctid = '(0,2)'; PREPARE TRANSACTION 'large'")
	pgserver.MustExec(t, committed, "COMMIT")
	top.Publisher.MustExec(t, "DELETE FROM tag") // the prepared transaction has deleted its own row, and must not lock this one
	top.RequireConverged(t)
	subscriber.RequirePreparedGIDs(t, "large")
	top.Publisher.MustExec(t, "COMMIT PREPARED 'large'")
	top.RequireConverged(t)
	if actual := listOmittedRowCounts(subscriber); len(actual) != 2 || slices.Min(actual) == 0 {
		t.Errorf("expected two continued transactions with omitted rows, actual row counts %v", actual)
	}
	if subscriber.MustQueryText(t, "SELECT (pg_relation_size('item') < 140e6)::text") != "true" {
		t.Error("expected each row to be written once")
	}
}

// The first blocks have the same rows under both publications, so only the relay can notice the difference.
func TestBlocksAreSentAgainAfterPublicationChanges(t *testing.T) {
	t.Parallel()
	top, formatInsert := startWideItems(t)
	subscriber := top.Subscribers[0]
	large := top.Publisher.ConnectForTest(t)
	pgserver.MustExec(t, large, "BEGIN; "+formatInsert(0)+"; UPDATE item SET body = 'updated' WHERE id < 10;"+
		"INSERT INTO item SELECT n, repeat('x', 8000) FROM generate_series(10000, 12000) n")
	waitForTableSize(t, subscriber, "item", 67e6)
	top.Publisher.MustExec(t, "ALTER PUBLICATION items SET (publish = 'insert')")
	topology.RequireNoError(t, top.WaitUntilApplied(t.Context()))
	pgserver.MustExec(t, large, "COMMIT")
	topology.RequireNoError(t, top.WaitUntilApplied(t.Context()))
	if actual := subscriber.MustQueryText(t, "SELECT count(*) || ' ' || count(*) FILTER (WHERE body = 'updated') FROM item"); actual != "10001 0" {
		t.Errorf("number of rows and of updated rows: expected 10001 0, actual %s", actual)
	}
}

// Each small table ends with a value that equals the committed one, or only seems to, and that must be assigned.
// The subscriber stores item.body out of line, so each assignment of that column enlarges the TOAST table.
func TestLargeUpdateAssignsOnlyChangedColumns(t *testing.T) {
	t.Parallel()
	top := topology.CreateForTest(t, topology.Options{
		Schema: `CREATE TABLE item (id int PRIMARY KEY, amount int, body text); ALTER TABLE item ALTER body SET STORAGE PLAIN;
			CREATE TABLE restored (id int PRIMARY KEY, note text); CREATE TABLE inserted (LIKE restored INCLUDING ALL);
			CREATE TABLE replaced (LIKE restored INCLUDING ALL); CREATE TABLE moved (LIKE restored INCLUDING ALL);
			CREATE TYPE mood AS ENUM ('calm', 'tense'); CREATE TYPE pair AS (a int, b mood); CREATE DOMAIN code AS varchar(5) CHECK (VALUE <> '');
			CREATE TABLE typed (id int PRIMARY KEY, price numeric, ratio float8, padded bpchar, document json, mood mood, pair pair, codes code[], code code, spot point, large text)
				PARTITION BY RANGE (id);
			CREATE TABLE typed_all PARTITION OF typed DEFAULT; ALTER TABLE typed_all ALTER large SET STORAGE EXTERNAL;
			CREATE ROLE app; ALTER TABLE item OWNER TO app; ALTER TABLE typed OWNER TO app; ALTER TABLE typed_all OWNER TO app; ALTER TABLE restored OWNER TO app`,
		PublisherSQL: `INSERT INTO item SELECT n, 0, repeat('x', 4000) FROM generate_series(1, 5000) n;
			INSERT INTO restored VALUES (1, 'original'); INSERT INTO replaced TABLE restored; INSERT INTO moved VALUES (1, 'original'), (2, 'other');
			INSERT INTO typed SELECT n, 1.0, 0, 'a', '{"a": 1}', 'calm', '(1,calm)', '{a}', 'a', '(1,2)', repeat('x', n * 1000) FROM generate_series(1, 9) n;
			CREATE PUBLICATION items FOR ALL TABLES WITH (publish_via_partition_root)`,
		Subscriptions: []topology.Subscription{{Name: "copy", Publications: []string{"items"}}},
	})
	subscriber := top.Subscribers[0]
	subscriber.MustExec(t, "ALTER TABLE item ALTER body SET STORAGE EXTERNAL")
	topology.RequireNoError(t, top.StartDaemons(t.Context()))
	top.RequireConverged(t)
	const toastSizeSQL = "SELECT pg_relation_size(reltoastrelid)::text FROM pg_class WHERE relname = 'item'"
	expectedSize, heapSize := subscriber.MustQueryText(t, toastSizeSQL), subscriber.MustQueryText(t, "SELECT pg_relation_size('item')::text")
	large := top.Publisher.ConnectForTest(t)
	pgserver.MustExec(t, large, `BEGIN; UPDATE restored SET note = 'other'; INSERT INTO inserted VALUES (1, 'first'); DELETE FROM replaced; UPDATE moved SET id = 3 WHERE id = 1;
		UPDATE typed SET price = 1.00, ratio = '-0', padded = 'a ', document = '{"a":  1}' WHERE id > 1;
		UPDATE item SET amount = 1; INSERT INTO replaced VALUES (1, 'other'); UPDATE moved SET id = 1 WHERE id = 2;
		UPDATE item SET amount = 2 WHERE id <= 1000; UPDATE restored SET note = 'original'; UPDATE inserted SET note = NULL`)
	initialSize, _ := strconv.ParseInt(heapSize, 10, 64)
	waitForTableSize(t, subscriber, "item", initialSize)
	pgserver.MustExec(t, large, `UPDATE replaced SET note = 'original'; UPDATE moved SET note = 'original'; UPDATE typed SET mood = 'tense', large = NULL WHERE id = 9;
		UPDATE item SET amount = 3 WHERE id <= 1000; COMMIT`)
	top.RequireConverged(t)
	const typedSQL = "SELECT md5(string_agg(typed::text, '' ORDER BY id)) FROM typed"
	if subscriber.MustQueryText(t, typedSQL) != top.Publisher.MustQueryText(t, typedSQL) {
		t.Error("the text of the rows of table typed differs")
	}
	if actualSize := subscriber.MustQueryText(t, toastSizeSQL); actualSize != expectedSize || len(listOmittedRowCounts(subscriber)) != 1 {
		t.Errorf("expected a continued transaction and a TOAST table of %s bytes, actual %s bytes", expectedSize, actualSize)
	}
}

// A default or a trigger must observe a transaction that started after the preceding commit.
func TestSubscriberCodeDoesNotRunInTransactionWrittenAhead(t *testing.T) {
	t.Parallel()
	top := topology.StartForTest(t, topology.Options{
		Schema:        "CREATE TABLE job (id int PRIMARY KEY); CREATE TABLE item (id int PRIMARY KEY, body text); ALTER TABLE item ALTER body SET STORAGE PLAIN",
		PublisherSQL:  "CREATE PUBLICATION items FOR TABLE job, item",
		Subscriptions: []topology.Subscription{{Name: "copy", Publications: []string{"items"}}},
	})
	subscriber := top.Subscribers[0]
	subscriber.MustExec(t, `CREATE TABLE audit (number serial, started_at timestamptz DEFAULT now(), xid xid8 DEFAULT pg_current_xact_id());
		CREATE FUNCTION write_audit() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO public.audit DEFAULT VALUES; RETURN NULL; END';
		CREATE TRIGGER audit AFTER INSERT OR TRUNCATE ON job EXECUTE FUNCTION write_audit(); ALTER TABLE job ENABLE ALWAYS TRIGGER audit`)
	large := top.Publisher.ConnectForTest(t)
	for index, endSQL := range []string{"INSERT INTO job VALUES (-1)", "TRUNCATE job"} {
		top.Publisher.MustExec(t, "TRUNCATE item")
		top.RequireConverged(t)
		pgserver.MustExec(t, large, "BEGIN; INSERT INTO item SELECT n, repeat('x', 4000) FROM generate_series(1, 5000) n")
		waitForTableSize(t, subscriber, "item", 10e6)
		top.Publisher.MustExec(t, "INSERT INTO job VALUES ($1)", index)
		top.RequireConverged(t)
		pgserver.MustExec(t, large, endSQL+"; COMMIT")
		top.RequireConverged(t)
		actual := subscriber.MustQueryText(t, `SELECT concat_ws(' ', count(*), bool_and(later.started_at > earlier.started_at AND later.xid > earlier.xid))
			FROM audit earlier JOIN audit later ON later.number > earlier.number`)
		if expected := fmt.Sprintf("%d t", (index+1)*(2*index+1)); actual != expected {
			t.Errorf("%s: number of pairs of audit rows, and whether all are in commit order: expected %q, actual %q", endSQL, expected, actual)
		}
	}
}

// A rollback to a savepoint releases the publisher's row locks. A small commit then changes a column that the preview has
// already compared and will omit, and the transaction repeats the rows of the preview. The CHECK delays the preview's first statement.
func TestRolledBackPreviewDoesNotOmitColumns(t *testing.T) {
	t.Parallel()
	top := topology.StartForTest(t, topology.Options{
		Schema: "CREATE TABLE item (id int PRIMARY KEY, amount int, flag int, body text); ALTER TABLE item ALTER body SET STORAGE PLAIN",
		// Each row has a page of its own, so WAL has its whole new version.
		PublisherSQL:  "INSERT INTO item SELECT n, 0, 0, repeat('x', 5000) FROM generate_series(1, 4500) n; CREATE PUBLICATION items FOR TABLE item",
		Subscriptions: []topology.Subscription{{Name: "copy", Publications: []string{"items"}}},
	})
	subscriber := top.Subscribers[0]
	subscriber.MustExec(t, `ALTER TABLE item ADD CHECK (CASE WHEN id <> 1 OR amount <> 1 THEN true
		WHEN set_config('lock_timeout', '0', true) IS NOT NULL THEN pg_advisory_xact_lock_shared(1) IS NOT NULL END)`)
	gate := openSession(t, subscriber.Database, "SELECT pg_advisory_lock(1)")
	const updateSQL = "UPDATE item SET amount = 1, flag = 0 WHERE id > 0"
	large := openSession(t, top.Publisher, "SET enable_seqscan = off; SET enable_bitmapscan = off; BEGIN; SAVEPOINT s; "+updateSQL)
	waitForLockRequest(t, subscriber)
	pgserver.MustExec(t, large, "ROLLBACK TO s")
	top.Publisher.MustExec(t, "UPDATE item SET flag = 5 WHERE id = 2")
	topology.RequireNoError(t, top.WaitUntilApplied(t.Context()))
	pgserver.MustExec(t, large, updateSQL+"; COMMIT")
	topology.RequireNoError(t, top.WaitUntilDecoded(t.Context()))
	pgserver.MustExec(t, gate, "SELECT pg_advisory_unlock(1)")
	topology.RequireNoError(t, top.WaitUntilApplied(t.Context()))
	requireText(t, subscriber.Database, "SELECT concat_ws(' ', sum(amount), sum(flag)) FROM item", "4500 0")
}
