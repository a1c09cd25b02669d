package cli_test

import (
	"fmt"
	"testing"

	"pgfanout/testbed/pgserver"
	"pgfanout/testbed/topology"
)

func TestRepairCorrectsExactlyTheDifferencesOfAStoppedSubscriber(t *testing.T) {
	t.Parallel()
	for _, isTwoPhase := range []bool{true, false} {
		t.Run(fmt.Sprint("two_phase=", isTwoPhase), func(t *testing.T) {
			t.Parallel()
			options := newOptions(`CREATE TABLE item (id int PRIMARY KEY, note varchar(10) NOT NULL, large text);
				ALTER TABLE item ALTER large SET STORAGE EXTERNAL;
				CREATE TABLE keyless (note text); ALTER TABLE keyless REPLICA IDENTITY FULL`)
			options.PublisherSQL = `CREATE PUBLICATION everything FOR TABLE keyless, item WHERE (id < 1000);
				INSERT INTO item SELECT generate_series(1, 20), 'first', repeat('x', 9000);
				INSERT INTO keyless VALUES ('twice'), ('twice'), ('updated'), ('kept')`
			options.Subscriptions[0].Keys = topology.Keys{"two_phase": isTwoPhase}
			top := topology.StartForTest(t, options)
			subscriber := top.Subscribers[0]
			subscriber.MustExec(t, `ALTER TABLE item ADD local text; UPDATE item SET note = 'wrong', local = 'own' WHERE id = 1;
				UPDATE item SET large = 'wrong' WHERE id = 6;
				DELETE FROM item WHERE id BETWEEN 2 AND 5; INSERT INTO item VALUES (30, 'new'), (31, 'extra');
				DELETE FROM keyless WHERE note IN ('twice', 'updated'); INSERT INTO keyless VALUES ('kept')`)
			top.Publisher.MustExec(t, "BEGIN; UPDATE item SET note = 'paid' WHERE id = 10; PREPARE TRANSACTION 'payment'")
			top.Publisher.MustExec(t, `INSERT INTO item VALUES (29, 'new'), (30, 'new'), (2000, 'outside');
				UPDATE item SET note = 'second' WHERE id IN (3, 6); UPDATE item SET id = 1007 WHERE id = 7; DELETE FROM item WHERE id IN (4, 5, 8);
				INSERT INTO item VALUES (5, 'again'); DELETE FROM item WHERE id = 5; UPDATE keyless SET note = 'second' WHERE note = 'updated'`)
			top.Publisher.MustExec(t, "COMMIT PREPARED 'payment'")
			top.Publisher.MustExec(t, "BEGIN; DELETE FROM item WHERE id = 9; PREPARE TRANSACTION 'declined'")
			top.Publisher.MustExec(t, "ROLLBACK PREPARED 'declined'")
			top.RequireState(t, "replica", "conflict")

			t.Run("under load", func(t *testing.T) {
				startLoad(t, top.Publisher, "UPDATE item SET note = left(random()::text, 9) WHERE id = 20; INSERT INTO keyless VALUES ('load'); SELECT pg_sleep(0.005)")
				requireDifferences(t, top,
					"public.item different (id)=(1)", "public.item different (id)=(6)", "public.item extra (id)=(30)", "public.item extra (id)=(31)",
					"public.item missing (id)=(2)", "public.item missing (id)=(3)", "public.item missing (id)=(4)", "public.item missing (id)=(5)",
					"public.keyless different ", "public.keyless missing ", "public.keyless missing ")
				requireCommand(t, top, "repair replica", 0, "8 differ", "3 differ")
			})
			top.RequireConverged(t)
			waitForValue(t, subscriber.Database, "SELECT local FROM item WHERE id = 1", "own")
		})
	}
}

func TestVerifyWithoutAnApplierSucceedsOnlyIfNothingIsPending(t *testing.T) {
	t.Parallel()
	top := topology.StartForTest(t, newOptions(itemSchema))
	topology.RequireNoError(t, top.Subscribers[0].Applier.Stop(t.Context()))
	top.RequireState(t, "replica", "disconnected")
	requireCommand(t, top, "verify --timeout 100ms", 0, "equal")
	top.Publisher.MustExec(t, "INSERT INTO item VALUES (1)")
	requireCommand(t, top, "verify --timeout 100ms", 6, "apart from its pending changes")
}

func TestVerifyFindsKeysThatAnIndexLookupMisses(t *testing.T) {
	t.Parallel()
	options := newOptions("CREATE TABLE pair (a int, b int, PRIMARY KEY (a, b)); CREATE TABLE wide (id int2 PRIMARY KEY)")
	options.Subscriptions[0].Schema = `CREATE TABLE pair (a int, b int, UNIQUE (a, b)); CREATE TABLE wide (id int8 PRIMARY KEY)`
	top := topology.StartForTest(t, options)
	top.Subscribers[0].MustExec(t, "INSERT INTO pair VALUES (1, NULL); INSERT INTO wide VALUES (100000)")
	requireDifferences(t, top, "public.pair extra (a, b)=(1,)", "public.wide extra (id)=(100000)")
}

func TestVerifyCountsManyDifferencesWithoutAKey(t *testing.T) {
	t.Parallel()
	options := newOptions("CREATE TABLE keyless (id int)")
	options.PublisherSQL += "; INSERT INTO keyless SELECT generate_series(1, 40000)"
	top := topology.StartForTest(t, options)
	top.Subscribers[0].MustExec(t, "UPDATE keyless SET id = -id WHERE id <= 30000")
	startLoad(t, top.Publisher, "INSERT INTO keyless VALUES (100000 + txid_current()); SELECT pg_sleep(0.005)")
	requireCommand(t, top, "verify --limit 3", 7, "60000 differ", "and 59997 more")
}

func TestRepairKeepsACommitThatThePublisherStillHides(t *testing.T) {
	t.Parallel()
	top := topology.CreateForTest(t, newOptions(itemSchema))
	server, err := top.Publisher.Server.StartStandby(t.Context(), "standby", pgserver.Options{})
	topology.RequireNoError(t, err)
	server.CloseAfterTest(t)
	standby := topology.Database{Server: server, DatabaseName: top.Publisher.DatabaseName}
	top.Publisher.MustExec(t, "ALTER SYSTEM SET synchronous_standby_names = 'standby'")
	top.Publisher.MustExec(t, "SELECT pg_reload_conf()")
	topology.RequireNoError(t, top.StartDaemons(t.Context()))
	standby.MustExec(t, "SELECT pg_wal_replay_pause()")
	waitForValue(t, standby, "SELECT pg_get_wal_replay_pause_state()", "paused")
	commitErr := make(chan error, 1)
	go func() {
		commitErr <- top.Publisher.Exec(t.Context(), "SET synchronous_commit = remote_apply; INSERT INTO item VALUES (1)")
	}()
	waitForValue(t, top.Subscribers[0].Database, "SELECT count(*) FROM item", "1")
	requireCommand(t, top, "repair replica", 1, "not yet visible on the publisher")
	standby.MustExec(t, "SELECT pg_wal_replay_resume()")
	topology.RequireNoError(t, <-commitErr)
	requireCommand(t, top, "repair replica", 0, "equal, 1 rows")
}
