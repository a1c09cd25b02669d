package relay_test

import (
	"bytes"
	"errors"
	"regexp"
	"strings"
	"testing"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/config"
	"pgfanout/internal/protocol"
	"pgfanout/internal/protocol/credential"
	"pgfanout/testbed/topology"
)

// Every name and value outside the slice contains "secret".
const isolatedSchema = `CREATE SCHEMA shared; CREATE TYPE secret_kind AS ENUM ('secret_a');
	CREATE TABLE secret_owner (id int PRIMARY KEY); INSERT INTO secret_owner VALUES (1);
	CREATE TABLE account (id int PRIMARY KEY, name text, secret_pin text UNIQUE DEFAULT 'secret' || random() CHECK (secret_pin <> 'secret' OR id > 0),
		secret_kind secret_kind, secret_owner int REFERENCES secret_owner);
	CREATE TABLE secret_child (secret_extra text) INHERITS (account);
	CREATE TABLE secret_other (id int, secret_role regrole); CREATE TABLE secret_locked (id int PRIMARY KEY);
	CREATE PUBLICATION items FOR TABLE ONLY account (id, name) WHERE (id < 100), item; CREATE PUBLICATION shared FOR TABLES IN SCHEMA shared;
	CREATE PUBLICATION secret_others FOR TABLE secret_other WHERE (1 / id = 1), secret_locked WHERE (id > 0)`

var isolatedStatements = []string{
	"BEGIN; ALTER TABLE secret_locked ADD secret_value int; PREPARE TRANSACTION 'secret_lock'",
	"INSERT INTO account VALUES (1, 'visible', 'secret', 'secret_a', 1), (100, 'secret', 'secret_b', NULL, 1)",
	"INSERT INTO secret_child VALUES (2, 'secret'); UPDATE account SET secret_pin = secret_pin || '!'",
	"UPDATE account SET id = 3, name = 'entered' WHERE id = 100; UPDATE account SET id = 101, name = 'secret' WHERE id = 1",
	"BEGIN; INSERT INTO account VALUES (102, 'secret'); CREATE TABLE secret_new AS SELECT 1; PREPARE TRANSACTION 'secret_row'",
	"COMMIT PREPARED 'secret_row'",
	"BEGIN; ALTER TABLE account ADD secret_note text NOT NULL DEFAULT 'secret'; PREPARE TRANSACTION 'secret_column'",
	"COMMIT PREPARED 'secret_column'",
	"ALTER TYPE secret_kind ADD VALUE 'secret_b'; ALTER TYPE secret_kind RENAME VALUE 'secret_a' TO 'secret_c'",
	"ALTER TABLE account ADD CONSTRAINT secret_check CHECK (secret_note <> 'secret_x'), ADD CONSTRAINT secret_key UNIQUE (name, secret_pin)",
	"ALTER TABLE account DROP CONSTRAINT secret_check, DROP CONSTRAINT secret_key",
	"ALTER TABLE account ADD secret_weight float8 DEFAULT random(), ADD secret_type regtype DEFAULT 'int4'",
	"ALTER TABLE account RENAME secret_note TO secret_memo; ALTER TABLE account DROP secret_memo",
	"INSERT INTO secret_other VALUES (0, 'pg_monitor'); TRUNCATE secret_other, item",
	"CREATE TABLE secret_base (id int); CREATE TABLE shared.derived () INHERITS (secret_base); INSERT INTO shared.derived VALUES (1)",
	"CREATE TABLE shared.moved (id int PRIMARY KEY, note text)",
	"ALTER TABLE shared.moved SET SCHEMA public; ALTER TABLE moved RENAME TO secret_moved; INSERT INTO secret_moved VALUES (1, 'secret')",
	"CREATE MATERIALIZED VIEW shared.secret_view AS SELECT n, repeat('secret' || n, 100000) FROM generate_series(1, 3) n; CREATE UNIQUE INDEX ON shared.secret_view (n)",
	"REFRESH MATERIALIZED VIEW CONCURRENTLY shared.secret_view; REFRESH MATERIALIZED VIEW shared.secret_view",
	"CREATE UNLOGGED TABLE shared.secret_cache AS SELECT 'secret' AS value; ALTER TABLE shared.secret_cache SET SCHEMA public; ALTER TABLE secret_cache SET LOGGED",
	"SELECT lo_from_bytea(0, 'secret'), pg_logical_emit_message(true, 'secret', 'secret')",
	"CREATE TABLE secret_expanding AS SELECT ('[' || repeat('1e131071,', 20000) || '1]')::jsonb FROM generate_series(1, 20)",
	`DO $$ BEGIN CREATE TYPE secret_0 AS (a int); FOR n IN 1..110 LOOP
		EXECUTE format('CREATE TYPE secret_%s AS (a secret_%s, b secret_%s)', n, n - 1, least(n - 1, 8)); END LOOP; END $$;
		CREATE TABLE secret_nested (a secret_110, b secret_30); INSERT INTO secret_nested VALUES ('(,)', '(,)')`,
	"VACUUM FULL secret_expanding",
	"CREATE PUBLICATION secret_dropped FOR TABLE secret_other; ALTER PUBLICATION secret_others RENAME TO secret_renamed",
	"DROP PUBLICATION secret_dropped; INSERT INTO secret_owner VALUES (2)",
	"INSERT INTO item (payload) VALUES ('last row')",
}

func TestNothingOutsideTheSliceStopsOrReachesItsSubscriber(t *testing.T) {
	t.Parallel()
	options := newItemOptions("applied", "two_phase", "one_phase")
	options.PublisherSQL = isolatedSchema
	for index := range options.Subscriptions {
		options.Subscriptions[index].Publications = []string{"items", "shared"}
		options.Subscriptions[index].Schema = itemSchema + "; CREATE TABLE account (id int PRIMARY KEY, name text)"
	}
	options.Subscriptions[2].Keys = topology.Keys{"two_phase": false}
	top := topology.StartForTest(t, options)
	for _, subscriber := range top.Subscribers[1:] {
		stopApplier(t, top, subscriber)
	}
	for _, statement := range isolatedStatements {
		top.Publisher.MustExec(t, statement)
	}
	top.Publisher.MustExec(t, "ALTER PUBLICATION items ADD TABLE extra")
	top.RequireConverged(t, top.Subscribers[0])
	top.MustRunCommand(t, "verify", "applied")

	status := waitForStatus(t, top.Relays[0], "any status", func(*protocol.Status) bool { return true })
	client := newClient(t, &config.Config{}, top.Relays[0].Address, credential.Identity{})
	for _, slot := range status.Slots[1:] {
		stream, err := client.OpenStream(t.Context(), protocol.StreamRequest{
			Subscription: slot.Name, SessionID: 1, Generation: slot.Generation, Position: pg.Position{SystemID: status.Relay.SystemID, Timeline: 1, LSN: slot.ConfirmedLSN},
		})
		requireNoError(t, err)
		var received []byte
		for !bytes.Contains(received, []byte("last row")) {
			messages, err := stream.Receive()
			requireNoError(t, err)
			received = append(received, messages...)
		}
		stream.Close()
		if leaks := regexp.MustCompile(`secret\w*`).FindAll(received, -1); leaks != nil {
			t.Errorf("the stream of %s contains %q", slot.Name, leaks)
		}
	}
	top.Publisher.MustExec(t, "ROLLBACK PREPARED 'secret_lock'")
}

func TestStatusNamesTheWaitOfTheFirstStart(t *testing.T) {
	t.Parallel()
	top := topology.CreateForTest(t, newItemOptions("waiting"))
	top.Publisher.MustExec(t, "BEGIN; INSERT INTO extra VALUES (1); PREPARE TRANSACTION 'secret'")
	requireNoError(t, errors.Join(top.Relays[0].Start(), top.Subscribers[0].Applier.Start()))
	waitForError(t, top.Relays[0], "older transactions")
	result, err := top.RunCommand(t.Context(), "status")
	requireNoError(t, err)
	if output := result.Stdout + result.Stderr; !strings.Contains(output, "older transactions") || strings.Contains(output, "secret") {
		t.Errorf("expected the cause without the GID, actual %q", output)
	}
	top.Publisher.MustExec(t, "COMMIT PREPARED 'secret'")
	top.RequireConverged(t)
}
