package cli_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"pgfanout/internal/config"
	"pgfanout/testbed/pgserver"
	"pgfanout/testbed/topology"
)

func TestInitWritesALoadableFile(t *testing.T) {
	t.Parallel()
	server := pgserver.StartForTest(t, pgserver.Options{})
	path := filepath.Join(t.TempDir(), "pgfanout.toml")
	arguments := []string{"init", "-c", path, "--publisher", server.GetDSN("postgres") + ` password='a"\\b'`, "--subscriber", server.GetDSN("other")}
	requireRun(t, arguments, 1, "CREATE PUBLICATION")
	const unusualName = "Region \"1\"\n[x]"
	pgserver.MustExec(t, server.ConnectForTest(t, "postgres"), itemSchema+";"+itemPublication+"; CREATE PUBLICATION \"Region \"\"1\"\"\n[x]\" FOR TABLE item")
	requireRun(t, arguments, 1, "--publication NAME")
	arguments = append(arguments, "--publication", unusualName)
	requireRun(t, arguments, 0, "wrote "+path)
	requireRun(t, arguments, 1, "already exists")
	cfg, err := config.Load(path)
	topology.RequireNoError(t, err)
	if len(cfg.Subscriptions) != 1 || cfg.Subscriptions[0].Publications[0] != unusualName || cfg.Publisher.DSN != arguments[4] {
		t.Errorf("actual configuration: %+v", cfg)
	}
	if info, err := os.Stat(path); err != nil || info.Mode().Perm() != 0o600 {
		t.Errorf("expected mode 0600, actual %v, error %v", info, err)
	}
}

func TestCredentialsAreCreatedOnce(t *testing.T) {
	path := filepath.Join(t.TempDir(), "pgfanout.toml")
	const text = "credentials_directory = 'keys'\n[[relay]]\nname = 'relay1'\naddress = '127.0.0.1:7400'\n"
	topology.RequireNoError(t, os.WriteFile(path, []byte(text), 0o600))
	requireRun(t, []string{"credentials", "-c", path}, 0, "created "+filepath.Join(filepath.Dir(path), "keys", "relay-relay1.pem"))
	requireRun(t, []string{"credentials", "-c", path}, 0, "already holds every credential")
}

func TestCheckFindsEachProblemAndItsFixResolvesIt(t *testing.T) {
	t.Parallel()
	options := newOptions(itemSchema + "; CREATE TABLE filled (id int PRIMARY KEY); INSERT INTO filled VALUES (1); CREATE ROLE limited LOGIN")
	options.PublisherSQL += "; CREATE TABLE keyless (id int); ALTER TABLE item ADD COLUMN added int"
	options.PublisherOptions.Settings = map[string]string{"max_slot_wal_keep_size": "-1"}
	options.SubscriberOptions.Settings = map[string]string{"max_prepared_transactions": "0"}
	top := topology.CreateForTest(t, options)
	subscriber := top.Subscribers[0]
	top.Publisher.MustExec(t, "SELECT pg_create_logical_replication_slot('builtin', 'pgoutput')")
	requireCommand(t, top, "check", 7, "the logical slots builtin",
		"ALTER SYSTEM SET max_slot_wal_keep_size", "ALTER SYSTEM SET max_prepared_transactions", "REPLICA IDENTITY",
		`CREATE TABLE "public"."keyless" ("id" integer);`, "added", `TRUNCATE "public"."filled"`)
	if count := subscriber.MustQueryText(t, "SELECT count(*) FROM pg_namespace WHERE nspname = 'pgfanout'"); count != "0" {
		t.Error("check created the schema pgfanout")
	}

	top.Keys["ignored_logical_slots"] = []string{"builtin"}
	topology.RequireNoError(t, top.WriteConfig())
	top.Publisher.MustExec(t, "ALTER SYSTEM SET max_slot_wal_keep_size = '100GB'")
	subscriber.MustExec(t, "ALTER SYSTEM SET max_prepared_transactions = 100")
	subscriber.MustExec(t, "TRUNCATE filled; ALTER TABLE item ADD COLUMN added int")
	topology.RequireNoError(t, top.Publisher.Server.Restart(t.Context()))
	topology.RequireNoError(t, subscriber.Server.Restart(t.Context()))
	requireCommand(t, top, "check --create-tables", 0, "two-phase commits a second")

	_, err := top.AddSubscriber(t.Context(), topology.Subscription{
		Name: "neighbor", Publications: []string{"everything", "absent"}, Schema: itemSchema, Server: subscriber.Server,
		Keys: topology.Keys{"dsn": subscriber.Server.GetDSN("neighbor") + " user=limited"},
	})
	topology.RequireNoError(t, err)
	requireCommand(t, top, "check --create-tables", 7,
		"shares a cluster with subscription replica", `publication "absent" does not exist`,
		"GRANT SET ON PARAMETER session_replication_role TO limited", "GRANT ALL ON SCHEMA pgfanout TO limited")
}

func TestCheckWarnsOfASmallLockTable(t *testing.T) {
	t.Parallel()
	options := newOptions(itemSchema)
	options.PublisherSQL += "; DO $$ BEGIN FOR i IN 1..100 LOOP EXECUTE format('CREATE TABLE item_%s (id int PRIMARY KEY)', i); END LOOP; END $$"
	options.PublisherOptions.Settings = map[string]string{"max_prepared_transactions": "0"}
	options.SubscriberOptions.Settings = map[string]string{"max_prepared_transactions": "0", "max_connections": "43", "max_locks_per_transaction": "10"}
	output := requireCommand(t, topology.CreateForTest(t, options), "check --create-tables", 0,
		"about 600 locks in one transaction, but the subscriber has room for 400", "ALTER SYSTEM SET max_locks_per_transaction = 30")
	if strings.Contains(output, "the publisher has room") {
		t.Errorf("expected no warning for the publisher, actual:\n%s", output)
	}
}

func TestCreateTablesCreatesTheTypesAndKeysOfTheSlice(t *testing.T) {
	t.Parallel()
	top := topology.CreateForTest(t, topology.Options{
		PublisherSQL: `
			CREATE SCHEMA "Other"; CREATE SCHEMA extensions; CREATE EXTENSION hstore SCHEMA extensions;
			CREATE TYPE "Other".mood AS ENUM ('sad', 'it''s ok'); ALTER TYPE "Other".mood ADD VALUE 'first' BEFORE 'sad';
			CREATE DOMAIN amount AS numeric(8, 2) CHECK (VALUE > 0);
			CREATE TYPE span AS RANGE (subtype = float8);
			CREATE TYPE pair AS (moods "Other".mood[], total amount);
			CREATE TABLE "Other".item (id int PRIMARY KEY, region int NOT NULL, pair pair, spans span_multirange, tags extensions.hstore, code varchar(3), secret text);
			CREATE UNIQUE INDEX identity ON "Other".item (region, id); ALTER TABLE "Other".item REPLICA IDENTITY USING INDEX identity;
			INSERT INTO "Other".item VALUES (1, 1, ROW('{sad}', 2.5), '{[1,2)}', 'a=>b', 'abc', 'x'), (2, 2, NULL, NULL, NULL, NULL, NULL);
			CREATE TABLE event (id int PRIMARY KEY) PARTITION BY RANGE (id); CREATE TABLE event_all PARTITION OF event DEFAULT;
			INSERT INTO event VALUES (1);
			CREATE PUBLICATION slice FOR TABLE event, "Other".item (id, region, pair, spans, tags, code) WHERE (region = 1) WITH (publish_via_partition_root)`,
		Subscriptions: []topology.Subscription{{Name: "replica", Publications: []string{"slice"}, Schema: "SELECT"}},
	})
	subscriber := top.Subscribers[0]
	applier := top.AddCommand("creator", "apply", "replica", "--create-tables")
	topology.RequireNoError(t, top.Relays[0].Start())
	topology.RequireNoError(t, applier.Start())
	top.RequireConverged(t)
	const expected = "{first,sad,\"it's ok\"} PRIMARY KEY (id), UNIQUE (region, id) 6"
	if actual := subscriber.MustQueryText(t, `SELECT concat_ws(' ', enum_range(NULL::"Other".mood),
		(SELECT string_agg(pg_get_constraintdef(oid), ', ' ORDER BY contype) FROM pg_constraint WHERE conrelid = '"Other".item'::regclass AND contype <> 'n'),
		(SELECT relnatts FROM pg_class WHERE relname = 'item'))`); actual != expected {
		t.Errorf("expected %s, actual %s", expected, actual)
	}

	// A table that was dropped on the subscriber must return with its rows.
	topology.RequireNoError(t, applier.Stop(t.Context()))
	subscriber.MustExec(t, "DROP TABLE event")
	topology.RequireNoError(t, applier.Start())
	top.RequireConverged(t)
}
