package apply_test

import (
	"strings"
	"testing"

	"pgfanout/testbed/topology"
)

// start replicates all tables of schema to one subscriber, whose schema is subscriberSchema unless
// that is empty.
func start(t *testing.T, schema, subscriberSchema string) (*topology.Topology, *topology.Subscriber) {
	t.Helper()
	t.Parallel()
	top := topology.StartForTest(t, topology.Options{
		Schema: schema, PublisherSQL: "CREATE PUBLICATION everything FOR ALL TABLES",
		Subscriptions: []topology.Subscription{{Name: "copy", Publications: []string{"everything"}, Schema: subscriberSchema}},
	})
	return top, top.Subscribers[0]
}

// commitBacklog runs each statement as a transaction while the applier is stopped, so that the
// applier then merges them.
func commitBacklog(t *testing.T, top *topology.Topology, statements ...string) {
	t.Helper()
	applier := top.Subscribers[0].Applier
	applier.Kill()
	for _, statement := range statements {
		top.Publisher.MustExec(t, statement)
	}
	topology.RequireNoError(t, top.WaitUntilDecoded(t.Context()))
	topology.RequireNoError(t, applier.Start())
}

func requireText(t *testing.T, database topology.Database, sql, expected string) {
	t.Helper()
	if actual := database.MustQueryText(t, sql); actual != expected {
		t.Fatalf("%s: expected %q, actual %q", sql, expected, actual)
	}
}

func requireNoReplay(t *testing.T, subscriber *topology.Subscriber) {
	t.Helper()
	if log := subscriber.Applier.ReadLog(); strings.Contains(log, "a batch failed") {
		t.Fatalf("a batch was replayed:\n%s", log)
	}
}

const longText = "(SELECT string_agg(md5(g::text || random()), '') FROM generate_series(1, 400) g)"

func TestMergedChanges(t *testing.T) {
	top, subscriber := start(t, `CREATE TABLE item (id int PRIMARY KEY, quantity int CHECK (quantity >= 0), body text, tags int[]);
		CREATE TABLE link (a int, b int, PRIMARY KEY (a, b))`, "")
	commitBacklog(t, top,
		"INSERT INTO link VALUES (0, 0); INSERT INTO item VALUES (0, 0, "+longText+")",
		"INSERT INTO item SELECT g, g, "+longText+", ARRAY[g, NULL] FROM generate_series(1, 40) g",
		"UPDATE item SET quantity = quantity + 1",
		"UPDATE item SET body = 'short' WHERE id % 3 = 0",
		"UPDATE item SET quantity = quantity + 1",
		"UPDATE item SET id = id + 100 WHERE id % 4 = 0",
		"DELETE FROM item WHERE id % 5 = 0",
		"INSERT INTO item VALUES (5, 5, NULL), (4, 4, 'reused')",
		"UPDATE item SET quantity = 7",
		"INSERT INTO link SELECT g, g FROM generate_series(1, 5) g; UPDATE link SET b = b; UPDATE link SET b = -b; DELETE FROM link WHERE a = 2")
	top.RequireConverged(t)
	requireNoReplay(t, subscriber)
}

func TestUniqueValuesMoveBetweenRows(t *testing.T) {
	top, subscriber := start(t, `CREATE TABLE account (id int PRIMARY KEY, email text UNIQUE, nickname text, visits int);
		CREATE UNIQUE INDEX ON account (lower(nickname))`, "")
	commitBacklog(t, top,
		"INSERT INTO account VALUES (1, 'a', 'A', 0), (2, 'b', 'B', 0), (3, 'c', 'C', 0)",
		"UPDATE account SET email = 'temporary' WHERE id = 1", "UPDATE account SET email = 'a' WHERE id = 2",
		"UPDATE account SET email = 'b' WHERE id = 1", "UPDATE account SET visits = 1",
		"DELETE FROM account WHERE id = 3", "INSERT INTO account VALUES (4, 'c', 'c', 0)",
		"UPDATE account SET nickname = NULL WHERE id = 1", "UPDATE account SET nickname = 'a' WHERE id = 4")
	top.RequireConverged(t)
	requireNoReplay(t, subscriber)
}

func TestFullIdentityWithDuplicates(t *testing.T) {
	top, subscriber := start(t, `CREATE TABLE sample (amount numeric, position point, document json, note text);
		CREATE INDEX ON sample (note); ALTER TABLE sample REPLICA IDENTITY FULL`, "")
	commitBacklog(t, top,
		`INSERT INTO sample VALUES (1.0, '(1,2)', '{}', NULL), (1.00, '(1,2)', '{}', NULL), (1.00, '(1,2)', '{}', NULL), (2, NULL, NULL, 'x')`,
		`DELETE FROM sample WHERE ctid = (SELECT min(ctid) FROM sample WHERE amount::text = '1.00')`,
		`INSERT INTO sample VALUES (3, NULL, '[]', 'y'), (3, NULL, '[]', 'y')`,
		`BEGIN; UPDATE sample SET note = 'prepared' WHERE ctid = (SELECT min(ctid) FROM sample WHERE amount = 3); PREPARE TRANSACTION 'one'`,
		`UPDATE sample SET note = 'other' WHERE ctid = (SELECT max(ctid) FROM sample WHERE amount = 3)`,
		`UPDATE sample SET note = NULL WHERE amount = 2`, `COMMIT PREPARED 'one'`)
	top.RequireConverged(t)
	requireNoReplay(t, subscriber)
}

func TestIdentityAndGeneratedColumns(t *testing.T) {
	const columns = `id int GENERATED ALWAYS AS IDENTITY PRIMARY KEY, serial_number int GENERATED ALWAYS AS IDENTITY,
		price int, doubled int GENERATED ALWAYS AS (price * 2) STORED`
	top, subscriber := start(t, "CREATE TABLE item ("+columns+")", "CREATE TABLE item ("+columns+", local_note text)")
	top.Publisher.MustExec(t, "INSERT INTO item (price) VALUES (1), (2), (3)")
	top.RequireConverged(t)
	subscriber.MustExec(t, "UPDATE item SET local_note = 'kept'")
	commitBacklog(t, top, "UPDATE item SET price = 10", "UPDATE item SET price = 20", "UPDATE item SET id = DEFAULT WHERE id = 1",
		"UPDATE item SET serial_number = DEFAULT WHERE id = 2")
	top.RequireConverged(t)
	requireText(t, subscriber.Database, "SELECT string_agg(concat_ws(':', id, serial_number, doubled, local_note), ' ' ORDER BY id) FROM item",
		"2:4:40:kept 3:3:40:kept 4:1:40:kept")
}

func TestReplicaTriggerSeesEveryChangeInOrder(t *testing.T) {
	const schema = "CREATE TABLE item (id int PRIMARY KEY, quantity int);"
	top, subscriber := start(t, schema, schema+`CREATE TABLE audit (id serial, change text);
		CREATE FUNCTION record_change() RETURNS trigger LANGUAGE plpgsql AS $$
		BEGIN INSERT INTO public.audit (change) VALUES (concat(left(TG_OP, 1), NEW.quantity)); RETURN NULL; END $$;
		CREATE TRIGGER record AFTER INSERT OR UPDATE OR DELETE ON item FOR EACH ROW EXECUTE FUNCTION record_change();
		ALTER TABLE item ENABLE REPLICA TRIGGER record`)
	commitBacklog(t, top, "INSERT INTO item VALUES (1, 1)", "INSERT INTO item VALUES (2, 2)", "UPDATE item SET quantity = 3 WHERE id = 2",
		"UPDATE item SET quantity = 4 WHERE id = 2", "DELETE FROM item WHERE id = 1", "INSERT INTO item VALUES (3, 5)")
	top.RequireConverged(t)
	requireText(t, subscriber.Database, "SELECT string_agg(change, ' ' ORDER BY id) FROM audit", "I1 I2 U3 U4 D I5")
}

func TestSubscriberSchemaDiffers(t *testing.T) {
	top, subscriber := start(t, "CREATE TABLE item (id int PRIMARY KEY, code varchar(4), sizes int2[], kind text)",
		`CREATE TYPE kind AS ENUM ('a', 'b');
		CREATE TABLE item (added text NOT NULL DEFAULT 'local', kind kind, sizes int8[], code text, id bigint PRIMARY KEY) PARTITION BY RANGE (id);
		CREATE TABLE item_low PARTITION OF item FOR VALUES FROM (0) TO (10); CREATE TABLE item_high PARTITION OF item DEFAULT`)
	commitBacklog(t, top, "INSERT INTO item SELECT g, 'c' || g, '{{1,2},{3,4}}', 'a' FROM generate_series(1, 30) g",
		"UPDATE item SET kind = 'b'", "UPDATE item SET id = id + 100 WHERE id < 5", "DELETE FROM item WHERE id BETWEEN 8 AND 12")
	top.RequireConverged(t)
	requireNoReplay(t, subscriber)
}

func TestLargeTransactionAndTruncate(t *testing.T) {
	top, subscriber := start(t, "CREATE TABLE item (id int PRIMARY KEY, body text)", "")
	commitBacklog(t, top, "INSERT INTO item VALUES (0, 'small')",
		"INSERT INTO item VALUES (-1, 'before'); TRUNCATE item; INSERT INTO item SELECT g, md5(g::text) FROM generate_series(1, 60000) g",
		"BEGIN; UPDATE item SET body = body || 'x'; DELETE FROM item WHERE id % 7 = 0; PREPARE TRANSACTION 'large'",
		"INSERT INTO item VALUES (0, 'between')", "COMMIT PREPARED 'large'", "UPDATE item SET body = 'after' WHERE id < 10")
	top.RequireConverged(t)
	requireNoReplay(t, subscriber)
}

// The smaller values join a batch, and the larger ones are applied alone.
func TestLargeValuesAreSentWithoutCopy(t *testing.T) {
	top, _ := start(t, "CREATE TABLE item (id int PRIMARY KEY, first text, count int, second text)", "")
	top.Publisher.MustExec(t, "INSERT INTO item VALUES (0)")
	for _, size := range []int{5 << 20, 12 << 20} {
		top.Publisher.MustExec(t, "INSERT INTO item VALUES ($1, repeat('a', $1), 1, repeat('b', $1))", size)
		top.Publisher.MustExec(t, "UPDATE item SET second = repeat('c', $1)", size)
	}
	top.RequireConverged(t)
}
