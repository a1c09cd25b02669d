package copier_test

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"

	"pgfanout/testbed/pgserver"
	"pgfanout/testbed/topology"
)

// standbyCopy is a topology with copy_dsn, whose applier has yet to start.
type standbyCopy struct {
	*topology.Topology
	t          *testing.T
	subscriber *topology.Subscriber
	standby    topology.Database
}

// ordinaryOwnerSQL gives the table item to a role, with an index whose function fails unless the planner runs it as that role.
const ordinaryOwnerSQL = `CREATE ROLE app; ALTER TABLE item OWNER TO app;
	CREATE FUNCTION probe() RETURNS int LANGUAGE plpgsql IMMUTABLE AS $$ BEGIN
		IF current_setting('application_name') LIKE 'pgfanout%' THEN
			ASSERT current_user = 'app', 'the function runs as ' || current_user;
			BEGIN PERFORM set_config('role', 'none', true); ASSERT false, 'the function can change its role'; EXCEPTION WHEN insufficient_privilege THEN END;
		END IF;
		RETURN 0;
	END $$; ALTER FUNCTION probe OWNER TO app; CREATE INDEX ON item ((id + public.probe()));`

// createStandbyCopy starts the relay as role.
func createStandbyCopy(t *testing.T, options topology.Options, role string) *standbyCopy {
	t.Helper()
	t.Parallel()
	options.Subscriptions = []topology.Subscription{{Name: "copy", Publications: []string{"items"}, Keys: topology.Keys{"max_copy_connections": 1}}}
	top := topology.CreateForTest(t, options)
	server, err := top.Publisher.Server.StartStandby(t.Context(), "standby", pgserver.Options{Settings: map[string]string{
		"hot_standby_feedback": "off", "max_standby_streaming_delay": "-1",
	}})
	topology.RequireNoError(t, err)
	server.CloseAfterTest(t)
	c := &standbyCopy{Topology: top, t: t, subscriber: top.Subscribers[0], standby: topology.Database{Server: server, DatabaseName: top.Publisher.DatabaseName}}
	top.Keys["publisher"] = topology.Keys{"dsn": top.Publisher.GetDSN() + " user=" + role, "copy_dsn": c.standby.GetDSN() + " user=" + role}
	topology.RequireNoError(t, top.WriteConfig())
	topology.RequireNoError(t, top.Relays[0].Start())
	topology.RequireNoError(t, top.WaitUntilDecoded(t.Context()))
	return c
}

func (c *standbyCopy) waitForStatus(isExpected func(topology.SubscriptionStatus) bool) {
	c.t.Helper()
	topology.RequireNoError(c.t, topology.WaitUntil(c.t.Context(), func(ctx context.Context) error {
		status, err := c.GetStatus(ctx)
		if err == nil && !isExpected(status.GetSubscription("copy")) {
			err = fmt.Errorf("unexpected status %+v", status.GetSubscription("copy"))
		}
		return err
	}))
}

// requireFallbacks compares the causes for which the relay has read the primary, by their beginnings.
func (c *standbyCopy) requireFallbacks(expected ...string) {
	c.t.Helper()
	log := c.Relays[0].ReadLog()
	const message = `the copy reads the primary instead of copy_dsn`
	for _, cause := range expected {
		requireSubstring(c.t, log, `cause="table public.`+cause)
	}
	if actual := strings.Count(log, message); actual != len(expected) {
		c.t.Fatalf("tables that were read on the primary: expected %q, actual %d", expected, actual)
	}
}

func requireSubstring(t *testing.T, text, expected string) {
	t.Helper()
	if !strings.Contains(text, expected) {
		t.Fatalf("expected %q in:\n%s", expected, text)
	}
}

// startBehindPausedStandby returns once the copy has its snapshot of the primary. The standby's snapshot follows the call of the result.
func (c *standbyCopy) startBehindPausedStandby() (resume func()) {
	c.t.Helper()
	c.standby.MustExec(c.t, "SELECT pg_wal_replay_pause()")
	topology.RequireNoError(c.t, c.subscriber.Applier.Start())
	waitForRow(c.t, c.Publisher, "pg_proc WHERE proname ^@ 'read_'")
	return func() { c.standby.MustExec(c.t, "SELECT pg_wal_replay_resume()") }
}

// The standby's snapshot has commits that the primary's lacks, and that the stream delivers again.
func TestCopyFromStandbyHasRowsOfPrimarySnapshot(t *testing.T) {
	pgserver.RunForEachVersion(t, func(t *testing.T, version int) {
		t.Run("copy", func(t *testing.T) {
			c := createStandbyCopy(t, topology.Options{
				Schema: itemSchema + `CREATE TYPE state AS ENUM ('open'); CREATE DOMAIN code AS char(3); CREATE TABLE keyless (id int); CREATE TABLE constant (id int); CREATE TABLE bare ();
					CREATE TABLE event (id int PRIMARY KEY, state state, code code, bits bit(2), amount numeric(5, 1), states state[]) PARTITION BY HASH (id);
					CREATE TABLE event_0 PARTITION OF event FOR VALUES WITH (MODULUS 2, REMAINDER 0); CREATE TABLE event_1 PARTITION OF event FOR VALUES WITH (MODULUS 2, REMAINDER 1)`,
				PublisherSQL: largeItemRows + ordinaryOwnerSQL + `INSERT INTO event SELECT g, 'open', 'a', '01', 1.5, '{open}' FROM generate_series(1, 500) g;
					INSERT INTO constant VALUES (1); INSERT INTO keyless VALUES (0); INSERT INTO bare DEFAULT VALUES; ALTER TABLE other REPLICA IDENTITY FULL;
					CREATE PUBLICATION items FOR TABLE item WHERE (id % 10 <> 0), other, event, keyless, constant, bare WITH (publish_via_partition_root)`,
				PublisherOptions: pgserver.Options{Version: version, Settings: map[string]string{"autovacuum_naptime": "1s"}},
			}, "postgres")
			c.Publisher.MustExec(t, "BEGIN; UPDATE item SET id = -id WHERE id = 19999; PREPARE TRANSACTION 'earlier'")
			resume := c.startBehindPausedStandby()
			c.Publisher.MustExec(t, "COMMIT PREPARED 'earlier'")
			c.Publisher.MustExec(t, `UPDATE item SET id = id + 100001 WHERE id % 97 = 0; DELETE FROM item WHERE id % 89 = 0; UPDATE item SET quantity = 1 WHERE id % 83 = 0;
				INSERT INTO item SELECT generate_series(200001, 200100); UPDATE event SET id = id + 1001 WHERE id % 7 = 0; UPDATE other SET id = 2; INSERT INTO keyless VALUES (1)`)
			c.Publisher.MustExec(t, "VACUUM item")
			resume()
			stopWriter := repeatUntilStopped(t, c.Publisher, func(conn *pgx.Conn) error {
				_, err := conn.Exec(t.Context(), "UPDATE item SET id = id + 1000000 FROM pg_sleep(0.002) WHERE id = $1", rand.IntN(19000))
				return err
			})
			c.RequireState(t, "copy", "streaming")
			stopWriter()
			c.RequireConverged(t)
			c.requireFallbacks("keyless: it is being written, and has no key")
			requireRestarts(t, c.subscriber)
			if log := c.subscriber.Applier.ReadLog(); strings.Count(log, "copying tables") != 1 {
				t.Fatal("attempts to install the copy: expected 1")
			}
			requireSubstring(t, c.MustRunCommand(t, "verify", "--json"), `"standby":"`+c.standby.Server.GetAddress())
			waitForRow(t, c.Publisher, "pg_proc WHERE proname ^@ 'read_' HAVING count(*) = 0")
		})
	})
}

// More than 64 subtransactions overflow the standby's snapshot. A session that had imported it would see the later commit.
func TestCopyFromStandbyOmitsCommitAfterOverflowedSnapshot(t *testing.T) {
	c := createStandbyCopy(t, topology.Options{Schema: itemSchema, PublisherSQL: largeItemRows + "CREATE PUBLICATION items FOR TABLE item"}, "postgres")
	c.Publisher.MustExec(t, "BEGIN; DELETE FROM item WHERE id % 100 = 0; PREPARE TRANSACTION 'running'")
	c.Publisher.MustExec(t, "BEGIN; "+strings.Repeat("SAVEPOINT nested; UPDATE item SET quantity = 1 WHERE id = 1;", 65)+"COMMIT")
	resume := pauseRanges(t, c.subscriber, "NEW.first_block > 0")
	topology.RequireNoError(t, c.subscriber.Applier.Start())
	waitForPause(t, c.subscriber)
	c.Publisher.MustExec(t, "COMMIT PREPARED 'running'")
	waitForRow(t, c.standby, "item WHERE id = 100 HAVING count(*) = 0")
	resume()
	c.RequireConverged(t)
	c.requireFallbacks()
}

// Each updated row has one TID on the primary, and another in each of the standby's two sessions.
func TestCopyFromStandbySessionsWithDifferentSnapshots(t *testing.T) {
	// The relay's fourth connection, which follows the monitor, the guard and the first session, waits for the second update.
	const loginTriggerSQL = `CREATE FUNCTION delay_login() RETURNS event_trigger LANGUAGE plpgsql AS $$ BEGIN
			IF pg_is_in_recovery() AND session_user = 'relay' THEN
				IF pg_try_advisory_lock(1) OR pg_try_advisory_lock(2) OR pg_try_advisory_lock(3) THEN RETURN; END IF;
				WHILE NOT EXISTS (SELECT FROM public.item WHERE id = 100 AND quantity = 2) LOOP PERFORM pg_sleep(0.02); END LOOP;
			END IF;
		END $$; CREATE EVENT TRIGGER delay_login ON login EXECUTE FUNCTION delay_login();`
	const updateSQL = "UPDATE item SET quantity = quantity + 1 WHERE id % 100 = 0"
	c := createStandbyCopy(t, topology.Options{
		Schema: itemSchema, PublisherOptions: pgserver.Options{Version: 18},
		PublisherSQL: "ALTER TABLE item SET (fillfactor = 50);" + largeItemRows + loginTriggerSQL + "CREATE ROLE relay LOGIN SUPERUSER; CREATE PUBLICATION items FOR TABLE item",
	}, "relay")
	c.subscriber.Keys["max_copy_connections"] = 2
	topology.RequireNoError(t, c.WriteConfig())
	resume := c.startBehindPausedStandby()
	c.Publisher.MustExec(t, updateSQL)
	resume()
	waitForRow(t, c.standby, "pg_stat_activity WHERE application_name = 'pgfanout copy' AND state = 'idle in transaction' AND backend_xmin IS NOT NULL")
	c.Publisher.MustExec(t, updateSQL)
	c.RequireConverged(t)
	c.requireFallbacks()
	// A second attempt would refresh the updated keys, and so remove their duplicates.
	serverLog, err := os.ReadFile(c.subscriber.Server.LogPath)
	topology.RequireNoError(t, err)
	if strings.Contains(string(serverLog), "duplicate") {
		t.Fatalf("expected no duplicate key in the subscriber's log, actual:\n%s", serverLog)
	}
}

func TestCopyContinuesAfterFaultOfStandby(t *testing.T) {
	for name, test := range map[string]struct {
		inject       func(c *standbyCopy)
		usesFallback bool
	}{
		"killed": {func(c *standbyCopy) { c.standby.Server.Kill() }, true},
		"paused": {func(c *standbyCopy) { c.standby.Server.Pause(); c.t.Cleanup(c.standby.Server.Resume) }, true},
		"promoted": {func(c *standbyCopy) {
			topology.RequireNoError(c.t, c.standby.Server.Promote(c.t.Context()))
			c.standby.MustExec(c.t, "DELETE FROM item")
		}, false},
		"lagging": {func(c *standbyCopy) { c.standby.MustExec(c.t, "SELECT pg_wal_replay_pause()") }, false},
		"session terminated": {func(c *standbyCopy) {
			// The connection with the advisory lock shows the relay that the standby is still there.
			c.standby.MustExec(c.t, `SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE application_name = 'pgfanout copy'
				AND pid NOT IN (SELECT pid FROM pg_locks WHERE locktype = 'advisory') AND query NOT LIKE 'DO %'`)
		}, false},
		"relay killed": {func(c *standbyCopy) {
			c.Relays[0].Kill()
			topology.RequireNoError(c.t, c.Relays[0].Start())
		}, false},
	} {
		t.Run(name, func(t *testing.T) {
			c := createStandbyCopy(t, topology.Options{Schema: itemSchema, PublisherSQL: largeItemRows + "CREATE PUBLICATION items FOR TABLE item"}, "postgres")
			resume := pauseRanges(t, c.subscriber, "NEW.first_block > 0")
			topology.RequireNoError(t, c.subscriber.Applier.Start())
			waitForPause(t, c.subscriber)
			c.waitForStatus(func(status topology.SubscriptionStatus) bool {
				return status.CopyStandby == c.standby.Server.GetAddress()
			})
			c.Publisher.MustExec(t, "UPDATE item SET id = -id WHERE id % 100 = 0")
			test.inject(c)
			resume()
			c.RequireConverged(t)
			if test.usesFallback {
				c.requireFallbacks("item: standby " + c.standby.Server.GetAddress())
				requireSubstring(t, c.MustRunCommand(t, "verify"), "scanned on the primary instead of copy_dsn: host "+c.standby.Server.GetAddress())
				requireSubstring(t, c.MustRunCommand(t, "check"), "no host of copy_dsn is an available standby")
			} else {
				c.requireFallbacks()
			}
			requireRestarts(t, c.subscriber)
			waitForRow(t, c.Publisher, "pg_proc WHERE proname ^@ 'read_' HAVING count(*) = 0")
		})
	}
}

// The standby becomes the publisher, and no other standby remains.
func TestCopyContinuesAfterFailoverToItsStandby(t *testing.T) {
	c := createStandbyCopy(t, topology.Options{Schema: itemSchema, PublisherSQL: largeItemRows + "CREATE PUBLICATION items FOR TABLE item"}, "postgres")
	primary := c.Publisher.Server
	dsn := fmt.Sprintf("%s host=%s,%[2]s port=%d,%d", c.Publisher.GetDSN(), primary.Host, primary.Port, c.standby.Server.Port)
	c.Keys["publisher"] = topology.Keys{"dsn": dsn, "copy_dsn": dsn}
	c.Relays[0].Kill()
	resume := pauseRanges(t, c.subscriber, "NEW.first_block > 0")
	topology.RequireNoError(t, errors.Join(c.WriteConfig(), c.Relays[0].Start(), c.subscriber.Applier.Start()))
	waitForPause(t, c.subscriber)
	c.waitForStatus(func(status topology.SubscriptionStatus) bool { return status.CopyStandby != "" })
	waitForRow(t, c.standby, "pg_replication_slots, pgfanout.slots")
	primary.Kill()
	topology.RequireNoError(t, c.standby.Server.Promote(t.Context()))
	c.Publisher = c.standby
	c.Publisher.MustExec(t, "UPDATE item SET id = -id WHERE id % 100 = 0")
	resume()
	c.RequireConverged(t)
	requireSubstring(t, c.Relays[0].ReadLog(), "it is a primary")
	waitForRow(t, c.Publisher, "pg_proc WHERE proname ^@ 'read_' HAVING count(*) = 0")
}

func TestCopyReadsPrimaryIfStandbyLacksSnapshot(t *testing.T) {
	for name, expected := range map[string]string{"lagging": "it has not replayed a commit of the primary", "promoted": "it has been promoted"} {
		t.Run(name, func(t *testing.T) {
			c := createStandbyCopy(t, topology.Options{Schema: itemSchema, PublisherSQL: largeItemRows + "CREATE PUBLICATION items FOR TABLE item"}, "postgres")
			resumeRanges := pauseRanges(t, c.subscriber, "NEW.first_block > 0")
			if name == "promoted" {
				c.standby.MustExec(t, "ALTER SYSTEM SET primary_conninfo = ''")
				c.standby.MustExec(t, "SELECT pg_reload_conf()")
				waitForRow(t, c.standby, "pg_stat_wal_receiver HAVING count(*) = 0")
			}
			c.startBehindPausedStandby()
			if name == "promoted" {
				topology.RequireNoError(t, c.standby.Server.Promote(t.Context()))
				c.standby.MustExec(t, "DELETE FROM item")
			} else {
				requireBlocked(t, c.Topology, "copy", "the standby of copy_dsn has not replayed the copy's snapshot")
				requireSubstring(t, c.MustRunCommand(t, "check"), "has paused its replay")
			}
			c.waitForStatus(func(status topology.SubscriptionStatus) bool { return strings.Contains(status.CopyFallback, expected) })
			resumeRanges()
			c.RequireConverged(t)
		})
	}
}

// On the standby, the rows have other columns, or half of them are beyond the planned blocks.
func TestCopyFromStandbyDetectsDDLBetweenSnapshots(t *testing.T) {
	for _, sql := range []string{"VACUUM FULL item", "ALTER TABLE item DROP quantity"} {
		t.Run(sql, func(t *testing.T) {
			c := createStandbyCopy(t, topology.Options{Schema: itemSchema, PublisherSQL: largeItemRows + "ALTER TABLE item SET (fillfactor = 50); CREATE PUBLICATION items FOR TABLE item"}, "postgres")
			// The relay needs this lock between its two snapshots.
			conn := c.Publisher.ConnectForTest(t)
			pgserver.MustExec(t, conn, "SELECT pg_advisory_lock(1885824609, 1852798324)")
			topology.RequireNoError(t, c.subscriber.Applier.Start())
			waitForRow(t, c.Publisher, "pg_locks WHERE locktype = 'advisory' AND NOT granted")
			pgserver.MustExec(t, conn, sql)
			pgserver.MustExec(t, conn, "SELECT pg_advisory_unlock_all()")
			c.RequireConverged(t)
		})
	}
}

// The replay would wait without end for the lock of the range, which lasts for minutes at this rate.
func TestCopyYieldsToReplayOfLock(t *testing.T) {
	c := createStandbyCopy(t, topology.Options{Schema: itemSchema, PublisherSQL: "INSERT INTO item SELECT g, 0, repeat('x', 1000000) FROM generate_series(1, 60) g;" + publishAll}, "postgres")
	c.subscriber.Keys["max_copy_rate"] = "128KiB"
	topology.RequireNoError(t, c.WriteConfig())
	topology.RequireNoError(t, c.subscriber.Applier.Start())
	waitForRow(t, c.standby, "pg_stat_activity WHERE query LIKE 'COPY%' AND wait_event = 'ClientWrite'")
	c.Publisher.MustExec(t, "TRUNCATE item; CREATE TABLE replayed ()")
	waitForRow(t, c.standby, "pg_class WHERE relname = 'replayed'")
}

func TestStandbyNeedsMembershipInOwner(t *testing.T) {
	c := createStandbyCopy(t, topology.Options{Schema: itemSchema, PublisherSQL: largeItemRows + `CREATE PUBLICATION items FOR TABLE item; CREATE ROLE app; ALTER TABLE item OWNER TO app;
		CREATE ROLE relay LOGIN REPLICATION IN ROLE pg_read_all_data; CREATE SCHEMA pgfanout AUTHORIZATION relay; CREATE ROLE pgfanout_confined ROLE relay`}, "relay")
	const fixSQL = "GRANT app TO relay;"
	requireSubstring(t, c.MustRunCommand(t, "check"), fixSQL)
	startAndConverge(t, c.Topology)
	c.requireFallbacks("item: role pgfanout_confined")
	c.Publisher.MustExec(t, fixSQL)
	if output := c.MustRunCommand(t, "check"); strings.Contains(output, "copy_dsn") {
		t.Fatalf("expected no finding for copy_dsn, actual:\n%s", output)
	}
	c.subscriber.MustExec(t, "UPDATE item SET quantity = 1 WHERE id = 7")
	result, err := c.RunCommand(t.Context(), "verify", "--json")
	topology.RequireNoError(t, err)
	requireSubstring(t, result.Stdout, `"standby":"`)
	requireSubstring(t, result.Stdout, `"key":"(id)=(7)"`)
	c.MustRunCommand(t, "resync", "copy", "--table", "public.item")
	waitForRow(t, c.subscriber.Database, "item WHERE id = 7 AND quantity = 0")
	c.requireFallbacks("item: role pgfanout_confined")
	requireText(t, c.Publisher, "SELECT has_schema_privilege('app', 'pgfanout', 'CREATE')", "false")

	c.Keys["publisher"].(topology.Keys)["copy_dsn"] = c.subscriber.GetDSN()
	topology.RequireNoError(t, c.WriteConfig())
	result, err = c.RunCommand(t.Context(), "check")
	topology.RequireNoError(t, err)
	requireSubstring(t, result.Stdout, "it does not match publisher.dsn")
}
