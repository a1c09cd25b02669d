package apply_test

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"

	"pgfanout/testbed/topology"
)

func requireCopyCount(t *testing.T, subscriber *topology.Subscriber, expected int) {
	t.Helper()
	log := subscriber.Applier.ReadLog()
	if actual := strings.Count(log, "copying tables") - 1; actual != expected {
		t.Fatalf("copies after the initial one: expected %d, actual %d\n%s", expected, actual, log)
	}
}

// requireEqualRows waits until a subscriber that is blocked or copying equals its slice.
func requireEqualRows(t *testing.T, top *topology.Topology) {
	t.Helper()
	topology.RequireNoError(t, topology.WaitUntil(t.Context(), func(ctx context.Context) error { return top.CompareSlices(ctx) }))
	top.RequireConverged(t)
}

// startWithoutDDL is start with schema_changes = "none".
func startWithoutDDL(t *testing.T, schema string) (*topology.Topology, *topology.Subscriber) {
	t.Parallel()
	top := topology.StartForTest(t, topology.Options{
		Schema: schema, PublisherSQL: "CREATE PUBLICATION everything FOR ALL TABLES",
		Subscriptions: []topology.Subscription{{Name: "copy", Publications: []string{"everything"}, Keys: topology.Keys{"schema_changes": "none"}}},
	})
	return top, top.Subscribers[0]
}

func TestCreatedTableStartsEmpty(t *testing.T) {
	const createItem = "CREATE TABLE item (id int PRIMARY KEY)"
	top, subscriber := startWithoutDDL(t, createItem)
	commitBacklog(t, top, "INSERT INTO item VALUES (1)", "DROP TABLE item", createItem)
	top.RequireConverged(t)

	// A table that the subscriber lacks is not needed before its first row.
	top.Publisher.MustExec(t, "CREATE TABLE late (id int PRIMARY KEY)")
	top.Publisher.MustExec(t, "ALTER TABLE late RENAME id TO number")
	topology.RequireNoError(t, top.WaitUntilApplied(t.Context()))
	subscriber.MustExec(t, "CREATE TABLE late AS SELECT 7 AS number; CREATE TABLE early AS SELECT 7 AS id")
	top.Publisher.MustExec(t, "INSERT INTO late VALUES (1)")
	requireStop(t, top, "blocked", "public.late: it is not empty", "resync copy --table public.late")
	subscriber.MustExec(t, "DELETE FROM late")
	requireEqualRows(t, top)
	requireCopyCount(t, subscriber, 0)

	top.Publisher.MustExec(t, "CREATE TABLE early (id int)")
	requireStop(t, top, "blocked", "public.early: it is not empty")
	top.MustRunCommand(t, "resync", "copy", "--table", "public.early")
	requireEqualRows(t, top)
}

func TestInsertOnlySubscriberKeepsItsRows(t *testing.T) {
	t.Parallel()
	top := topology.StartForTest(t, topology.Options{
		Schema: "CREATE TABLE item (id int, price int)", PublisherSQL: "CREATE PUBLICATION inserts FOR ALL TABLES WITH (publish = 'insert')",
		Subscriptions: []topology.Subscription{{Name: "copy", Publications: []string{"inserts"}}},
	})
	subscriber := top.Subscribers[0]
	subscriber.MustExec(t, "ALTER TABLE item ADD cost int")
	top.Publisher.MustExec(t, "INSERT INTO item VALUES (1, 5)")
	top.Publisher.MustExec(t, "ALTER TABLE item RENAME price TO cost")
	requireStop(t, top, "blocked", "may lack its values")
	subscriber.MustExec(t, "ALTER TABLE item DROP cost; ALTER TABLE item RENAME price TO cost; INSERT INTO item VALUES (2, 6)")
	top.Publisher.MustExec(t, "INSERT INTO item VALUES (3, 7)")
	topology.RequireNoError(t, top.WaitUntilApplied(t.Context()))

	top.Publisher.MustExec(t, "DROP TABLE item")
	top.Publisher.MustExec(t, "CREATE TABLE item (id int, cost int)")
	requireStop(t, top, "blocked", "is new on the publisher but has rows")
	requireText(t, subscriber.Database, "SELECT sum(cost) FROM item", "18")
}

func TestRenamedColumnKeepsItsValues(t *testing.T) {
	cases := []struct {
		name, subscriberSQL string
		expectedCopyCount   int
	}{
		{"renamed", "ALTER TABLE item RENAME price TO cost", 0},
		{"renamed beside a local column", "ALTER TABLE item ADD note text; ALTER TABLE item RENAME price TO cost", 0},
		{"added", "ALTER TABLE item ADD cost int", 1},
		{"dropped and added", "ALTER TABLE item DROP price, ADD cost int DEFAULT 3", 1},
		{"dropped beside a stale column", "ALTER TABLE item ADD cost int; UPDATE item SET cost = id; ALTER TABLE item DROP price", 1},
		{"dropped and added with a volatile default", "ALTER TABLE item DROP price, ADD cost serial", 1},
	}
	for _, c := range cases {
		t.Run(c.name, func(t *testing.T) {
			top, subscriber := startWithoutDDL(t, "CREATE TABLE item (id int PRIMARY KEY, price int)")
			top.Publisher.MustExec(t, "INSERT INTO item VALUES (1, 10), (2, 20)")
			top.Publisher.MustExec(t, "ALTER TABLE item RENAME price TO cost; INSERT INTO item VALUES (3, 30)")
			requireStop(t, top, "blocked", `RENAME COLUMN "price" TO "cost"`)
			subscriber.MustExec(t, c.subscriberSQL)
			requireEqualRows(t, top)
			requireCopyCount(t, subscriber, c.expectedCopyCount)
		})
	}
}

func TestReplacedColumnStops(t *testing.T) {
	const replacePrice = "ALTER TABLE item DROP price, ADD price int"
	top, subscriber := start(t, "CREATE TABLE item (id int PRIMARY KEY, price int)", "")
	// An empty table loses no value.
	subscriber.MustExec(t, replacePrice)
	commitBacklog(t, top, "INSERT INTO item VALUES (1, 10)")
	top.RequireConverged(t)

	subscriber.MustExec(t, replacePrice)
	commitBacklog(t, top, "INSERT INTO item VALUES (2, 20)")
	requireStop(t, top, "blocked", `column "price" of table public.item: it was replaced`, "pgfanout resync copy --table public.item")
	top.MustRunCommand(t, "resync", "copy", "--table", "public.item")
	requireEqualRows(t, top)

	subscriber.MustExec(t, replacePrice+"; UPDATE item SET price = 10 * id")
	commitBacklog(t, top, "INSERT INTO item VALUES (3, 30)")
	_, remedy, _ := strings.Cut(requireStop(t, top, "blocked", "was replaced").Error, "on the subscriber: ")
	remedy, _, _ = strings.Cut(remedy, "; otherwise")
	subscriber.MustExec(t, remedy)
	requireEqualRows(t, top)

	// The publisher replaces the column too.
	subscriber.MustExec(t, replacePrice)
	commitBacklog(t, top, replacePrice+" DEFAULT 5", "INSERT INTO item VALUES (4, 40)")
	top.RequireConverged(t)
	requireCopyCount(t, subscriber, 1)
}

// The publisher reuses the attnums of the columns that a rolled-back transaction had added.
func TestColumnsAddedAfterRolledBackPrepare(t *testing.T) {
	top, subscriber := start(t, "CREATE TABLE item (id int PRIMARY KEY)", "CREATE TABLE item (id int PRIMARY KEY, a int, b int, c int, x int, y int, z int)")
	top.Publisher.MustExec(t, "INSERT INTO item VALUES (1)")
	for _, columns := range []string{"ADD x int, ADD y int, ADD z int", "ADD z int, ADD x int, ADD y int"} {
		top.Publisher.MustExec(t, "BEGIN; ALTER TABLE item "+columns+"; PREPARE TRANSACTION 'add'")
		top.Publisher.MustExec(t, "ROLLBACK PREPARED 'add'")
	}
	top.Publisher.MustExec(t, "ALTER TABLE item ADD a int DEFAULT 2, ADD b int; UPDATE item SET b = 3; ALTER TABLE item ADD c int DEFAULT 4")
	top.RequireConverged(t)
	requireCopyCount(t, subscriber, 0)

	// An added column does not hide an older one that the subscriber has replaced.
	subscriber.MustExec(t, "ALTER TABLE item DROP c, ADD c int")
	commitBacklog(t, top, "ALTER TABLE item ADD x int")
	requireStop(t, top, "blocked", `column "c" of table public.item: it was replaced`)
}

// After a dropped column, the attnum of a new column is not the successor of the last published one.
func TestPreparedTransactionAddsColumnsAfterDroppedColumn(t *testing.T) {
	for name, partitionSQL := range map[string]string{
		"ordinary": "", "partitioned": "PARTITION BY HASH (id); CREATE TABLE part PARTITION OF item FOR VALUES WITH (MODULUS 1, REMAINDER 0)",
	} {
		t.Run(name, func(t *testing.T) {
			top, subscriber := start(t, "CREATE TABLE item (id int PRIMARY KEY, old int) "+partitionSQL,
				"CREATE TABLE item (id int PRIMARY KEY, old int, a int, b int); CREATE TABLE part (LIKE item INCLUDING ALL)")
			top.Publisher.MustExec(t, "ALTER PUBLICATION everything SET (publish_via_partition_root)")
			top.RequireConverged(t)
			top.Publisher.MustExec(t, "INSERT INTO item VALUES (1, 1); ALTER TABLE item DROP old")
			top.Publisher.MustExec(t, "BEGIN; ALTER TABLE item ADD a int DEFAULT 2, ADD b int DEFAULT 3; PREPARE TRANSACTION 'add'")
			subscriber.RequirePreparedGIDs(t, "add")
			top.Publisher.MustExec(t, "COMMIT PREPARED 'add'")
			top.Publisher.MustExec(t, "INSERT INTO item VALUES (2, 4, 5)")
			top.RequireConverged(t)
		})
	}
}

// A Prepare entry does not have the attnums of a partition root's new columns.
func TestColumnReplacedAfterPreparedAddStops(t *testing.T) {
	const partitionSQL = " PARTITION BY HASH (id); CREATE TABLE part PARTITION OF item FOR VALUES WITH (MODULUS 1, REMAINDER 0)"
	for name, firstSQL := range map[string]string{
		"existing rows": "",
		// The prepared transaction locks the subscriber's table exclusively until its verdict.
		"truncated": "TRUNCATE item; INSERT INTO item VALUES (1);",
	} {
		t.Run(name, func(t *testing.T) {
			top, subscriber := start(t, "CREATE TABLE item (id int PRIMARY KEY)"+partitionSQL,
				"CREATE TABLE item (id int PRIMARY KEY, b int, a int)"+partitionSQL)
			top.Publisher.MustExec(t, "ALTER PUBLICATION everything SET (publish_via_partition_root)")
			top.RequireConverged(t)
			top.Publisher.MustExec(t, "INSERT INTO item VALUES (1)")
			top.Publisher.MustExec(t, "BEGIN; "+firstSQL+"ALTER TABLE item ADD a int DEFAULT 2, ADD b int DEFAULT 3; PREPARE TRANSACTION 'add'")
			top.Publisher.MustExec(t, "COMMIT PREPARED 'add'")
			top.RequireConverged(t)

			subscriber.MustExec(t, "ALTER TABLE item DROP b, ADD b int")
			commitBacklog(t, top, "INSERT INTO item VALUES (2, 4, 5)")
			requireStop(t, top, "blocked", `column "b" of table public.item: it was replaced`)
			top.MustRunCommand(t, "resync", "copy", "--table", "public.item")
			requireEqualRows(t, top)
		})
	}
}

func TestPreparedRenameCopiesTable(t *testing.T) {
	top, subscriber := startWithoutDDL(t, "CREATE TABLE item (id int PRIMARY KEY, price int)")
	top.Publisher.MustExec(t, "BEGIN; INSERT INTO item VALUES (1, 10); ALTER TABLE item RENAME price TO cost; PREPARE TRANSACTION 'rename'")
	top.Publisher.MustExec(t, "COMMIT PREPARED 'rename'")
	requireStop(t, top, "blocked", `RENAME COLUMN "price" TO "cost"`)
	subscriber.MustExec(t, "ALTER TABLE item ADD cost int")
	requireEqualRows(t, top)
}

func TestPreparedTransactionRenamesItsNewColumn(t *testing.T) {
	top, _ := start(t, "CREATE TABLE item (id int PRIMARY KEY)", "CREATE TABLE item (id int PRIMARY KEY, draft int, price int)")
	top.Publisher.MustExec(t, "INSERT INTO item VALUES (1)")
	top.Publisher.MustExec(t, `BEGIN; ALTER TABLE item ADD draft int; UPDATE item SET draft = 5; ALTER TABLE item RENAME draft TO price;
		PREPARE TRANSACTION 'rename'`)
	top.Publisher.MustExec(t, "COMMIT PREPARED 'rename'")
	requireEqualRows(t, top)
}

func TestAlteredTypeOutdatesValues(t *testing.T) {
	top, subscriber := start(t, `CREATE TYPE mood AS ENUM ('old'); CREATE TYPE pair AS (a int, b int);
		CREATE TABLE item (moods mood[]); CREATE TABLE point (position pair)`,
		"CREATE TYPE pair AS (a int, b int); CREATE TABLE item (moods text[]); CREATE TABLE point (position pair)")
	writer := top.Publisher.ConnectForTest(t)
	_, err := writer.Exec(t.Context(), "BEGIN; INSERT INTO item VALUES ('{old}')")
	topology.RequireNoError(t, err)
	top.Publisher.MustExec(t, "INSERT INTO item VALUES ('{old}'); INSERT INTO point VALUES ((1, 2))")
	top.Publisher.MustExec(t, "ALTER TYPE mood RENAME VALUE 'old' TO 'new'")
	requireEqualRows(t, top)
	_, err = writer.Exec(t.Context(), "COMMIT")
	topology.RequireNoError(t, err)
	requireEqualRows(t, top)

	top.Publisher.MustExec(t, "ALTER TYPE pair DROP ATTRIBUTE b")
	top.Publisher.MustExec(t, "ALTER TYPE pair ADD ATTRIBUTE b int")
	requireEqualRows(t, top)
	requireText(t, subscriber.Database, "SELECT position FROM point", "(1,)")

	top.Publisher.MustExec(t, "TRUNCATE point; INSERT INTO point VALUES ((1, 3))")
	top.RequireConverged(t)
	subscriber.MustExec(t, "ALTER TYPE pair DROP ATTRIBUTE b, ADD ATTRIBUTE c int")
	top.Publisher.MustExec(t, "ALTER TYPE pair RENAME ATTRIBUTE b TO c")
	requireEqualRows(t, top)
}

func TestTrailingSpacesAreNotRemoved(t *testing.T) {
	top, subscriber := start(t, "CREATE TABLE item (code text)", "CREATE TABLE item (code varchar(3))")
	top.Publisher.MustExec(t, "INSERT INTO item VALUES ('éé ')")
	top.RequireConverged(t)
	top.Publisher.MustExec(t, "INSERT INTO item VALUES ('abc ')")
	requireStop(t, top, "blocked", "would remove the trailing spaces")
	subscriber.MustExec(t, "ALTER TABLE item ALTER code TYPE text")
	requireEqualRows(t, top)
}

func TestOnlyLosslessTypesAreAccepted(t *testing.T) {
	const types = `CREATE DOMAIN price AS numeric(8, 3); CREATE DOMAIN nested_price AS price; CREATE DOMAIN cents AS numeric(8, 2);
		CREATE TYPE fine AS (a numeric(8, 3), b text); CREATE TYPE coarse AS (a cents, b text); CREATE TYPE wide AS (a numeric, b text);
		CREATE TYPE pair AS (a int, b int); CREATE TYPE swapped AS (b int, a int); CREATE TYPE mood AS ENUM ('a');
		CREATE TYPE price_range AS RANGE (subtype = price); CREATE TYPE cent_range AS RANGE (subtype = cents);`
	accepted := []string{
		"price > numeric(9, 3)", "nested_price > price", "cents[] > price[]", "fine > wide", "fine[] > fine[]", "int > numeric(12, 0)", "jsonb > json",
		"mood > text", "varchar(2)[] > varchar(3)[]", "char(3) > char(3)", "interval day > interval", "interval day > interval day",
		"int4range > int8range", "cent_range > price_range", "int4multirange > int4multirange", "timestamptz > text", "int2vector > int2vector",
	}
	refused := []string{
		"price > numeric(8, 2)", "nested_price > cents", "price[] > cents[]", "fine > coarse", "fine[] > coarse[]", "pair > swapped",
		"timestamptz > timestamp", "timestamp > timestamptz", "timestamp > timestamp(3)", "json > jsonb", "text > char(3)", "char(4) > char(3)",
		"varchar(3)[] > varchar(2)[]", "text > int", "text > name", "int8 > float8", "interval > interval day", "price_range > cent_range",
		"numrange > int4range", "tstzrange > tsrange",
	}
	schemas := [2]string{types, types}
	for index, pair := range slices.Concat(accepted, refused) {
		for side, name := range strings.Split(pair, " > ") {
			schemas[side] += fmt.Sprintf("CREATE TABLE t%d (id int PRIMARY KEY, value %s);", index, name)
		}
	}
	t.Parallel()
	top := topology.CreateForTest(t, topology.Options{
		Schema: schemas[0], PublisherSQL: "CREATE PUBLICATION everything FOR ALL TABLES",
		Subscriptions: []topology.Subscription{{Name: "copy", Publications: []string{"everything"}, Schema: schemas[1]}},
	})
	result, err := top.RunCommand(t.Context(), "check")
	topology.RequireNoError(t, err)
	output := result.Stdout + result.Stderr
	for index, pair := range slices.Concat(accepted, refused) {
		isRefused := strings.Contains(output, fmt.Sprintf("of table public.t%d: it has type", index))
		if expected := index >= len(accepted); isRefused != expected {
			t.Errorf("%s: expected refusal %t, actual %t", pair, expected, isRefused)
		}
	}
	if t.Failed() {
		t.Log(output)
	}
}
