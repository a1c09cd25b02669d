package majorupgradetest

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"testing"

	"pgfanout/testbed/oracle"
	"pgfanout/testbed/pgserver"
	"pgfanout/testbed/topology"
)

func TestSlotsContinueWithoutCopy(t *testing.T) {
	t.Parallel()
	for _, oldVersion := range []int{15, 17} {
		t.Run(fmt.Sprint(oldVersion), func(t *testing.T) {
			t.Parallel()
			f := startFixture(t, oldVersion, 2)
			schemas := map[string]string{}
			for _, subscriber := range f.Subscribers {
				f.markRows(subscriber)
				schemas[subscriber.Name] = f.describeSchema(subscriber)
			}
			depot := f.GetSubscriber("depot")
			depot.Applier.Kill()
			f.writeRows()
			f.requireRefusal("no record of `upgrade-publisher prepare`", "finish")
			f.runStep("prepare")
			f.requireRefusal("is still the old cluster", "finish")
			f.requireRefusal("still receives WAL", "confirm", "--timeout", "3s")
			f.writeRows()
			f.shutDown()
			f.upgradeCluster()
			f.waitForRelays("stalled", "run `pgfanout upgrade-publisher finish`")
			f.Publisher.MustExec(t, "ANALYZE; CREATE TEMPORARY TABLE report (id int CHECK (id > 0)); INSERT INTO report VALUES (1)")
			f.runStep("finish")
			f.writeRows()
			f.waitForRelays("streaming", "")
			f.runStep("finish")

			// The depot reads both parts of the log from the relay that has copied them.
			for _, relay := range f.Relays {
				if !strings.Contains(relay.ReadLog(), "copied the data of a peer") || strings.Contains(relay.ReadLog(), "catalog of the upgraded publisher") {
					relay.Kill()
				}
			}
			topology.RequireNoError(t, depot.Applier.Start())
			for _, subscriber := range f.Subscribers {
				f.requireCopiedTables(subscriber, "")
				if actual := f.describeSchema(subscriber); actual != schemas[subscriber.Name] {
					t.Errorf("the schema of %s: expected %s, actual %s", subscriber.Name, schemas[subscriber.Name], actual)
				}
			}
			f.RequireConverged(t)

			// DDL, copies and commands use the new cluster's OIDs and the continued positions.
			f.Publisher.MustExec(t, `ALTER TABLE customers DROP CONSTRAINT customers_id_check, ADD rating int DEFAULT 3; INSERT INTO customers (id) VALUES (-1);
				CREATE TABLE sales.returns (id int PRIMARY KEY); INSERT INTO sales.returns VALUES (1)`)
			f.RequireConverged(t)
			f.MustRunCommand(t, "resync", "depot", "--table", "public.orders", "--table", "public.customers")
			f.writeRows()
			f.MustRunCommand(t, "wait", "--timeout", "90s")
			f.RequireConverged(t)
			f.MustRunCommand(t, "verify", "depot")
		})
	}
}

func TestChangesBeforeFinishAreCopied(t *testing.T) {
	t.Parallel()
	for name, change := range map[string]struct{ sql, analyticsTables, depotTables string }{
		"update":   {"UPDATE orders SET note = 'early'", "orders", "orders"},
		"function": {"INSERT INTO customers (id) VALUES (100)", "customers", "customers"}, // whose generated column calls a function with a new OID
		"truncate": {"TRUNCATE sales.events_2026_a", "events", "events"},
		"column":   {"ALTER TABLE customers ADD rating int DEFAULT 3; CREATE TABLE sales.returns (id int PRIMARY KEY); INSERT INTO sales.returns VALUES (1)", "customers", "customers"},
		"filter":   {"ALTER PUBLICATION north SET TABLE customers, orders WHERE (region <> 'pole'), TABLES IN SCHEMA sales; ALTER TABLE customers DROP CONSTRAINT customers_id_check", "", "orders"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := startFixture(t, 15, 1)
			for _, subscriber := range f.Subscribers {
				f.markRows(subscriber)
			}
			f.shutDown()
			f.upgradeCluster()
			f.Publisher.MustExec(t, change.sql)
			f.runStep("finish")
			f.writeRows()
			if name == "filter" {
				f.Publisher.MustExec(t, "INSERT INTO customers (id) VALUES (-1)")
			}
			f.requireCopiedTables(f.GetSubscriber("analytics"), change.analyticsTables)
			f.requireCopiedTables(f.GetSubscriber("depot"), change.depotTables)
			f.RequireConverged(t)
		})
	}
}

func TestUndecodedWritesOfOldClusterAreRefused(t *testing.T) {
	t.Parallel()
	t.Run("commit", func(t *testing.T) {
		t.Parallel()
		f := startFixture(t, 17, 1)
		f.shutDown()
		f.runUnobserved("UPDATE orders SET note = 'late'")
		f.upgradeCluster()
		f.requireRefusal("has run transactions that no relay has decoded", "finish")
		f.waitForRelays("stalled", "not known to continue the old cluster")

		if result, err := f.RunCommand(t.Context(), "check"); err != nil || result.ExitCode != 7 || !strings.Contains(result.Stdout, "upgrade-publisher finish") {
			t.Errorf("check: expected exit code 7 and the next step, actual %+v and error %v", result, err)
		}
		// The remedy that the refusal names.
		f.Relays[0].Kill()
		topology.RequireNoError(t, errors.Join(os.RemoveAll(f.Relays[0].DataDirectory), f.Relays[0].Start()))
		for _, subscriber := range f.Subscribers {
			f.RequireState(t, subscriber.Name, "lost")
			f.MustRunCommand(t, "resync", subscriber.Name)
			topology.RequireNoError(t, subscriber.Applier.Start())
		}
		f.RequireConverged(t)
		f.MustRunCommand(t, "check")
	})
	t.Run("verdict", func(t *testing.T) {
		t.Parallel()
		f := startFixture(t, 17, 1)
		f.Publisher.MustExec(t, "BEGIN; UPDATE orders SET note = 'late'; PREPARE TRANSACTION 'late'")
		f.runStep("prepare")
		topology.RequireNoError(t, f.server.Stop(t.Context()))
		f.requireRefusal("1 transactions were prepared", "confirm")
		f.runUnobserved("COMMIT PREPARED 'late'")
		f.upgradeCluster()
		f.requireRefusal("no relay has decoded their verdicts", "finish")
	})
}

func TestOldClusterContinuesAfterInterruptedUpgrade(t *testing.T) {
	t.Parallel()
	f := startFixture(t, 17, 1)
	f.runStep("prepare")
	f.server.Kill()
	f.requireRefusal("no relay has decoded a clean shutdown", "confirm", "--timeout", "5s")
	topology.RequireNoError(t, f.server.Start(t.Context()))
	f.shutDown()
	topology.RequireNoError(t, f.server.Start(t.Context()))
	f.writeRows()
	f.RequireConverged(t)
	topology.RequireNoError(t, f.server.Stop(t.Context()))
	f.requireRefusal("no relay has decoded a clean shutdown", "confirm", "--timeout", "5s")
}

func TestMissingWALNeedsConsentToCopy(t *testing.T) {
	t.Parallel()
	f := startFixture(t, 17, 1)
	depot := f.GetSubscriber("depot")
	f.markRows(depot)
	f.shutDown()
	f.upgradeCluster()
	f.Publisher.MustExec(t, "UPDATE orders SET note = 'early'")
	_, err := f.server.RemoveWAL(t.Context())
	topology.RequireNoError(t, err)
	f.requireRefusal("--copy-all-tables", "finish")
	f.runStep("finish", "--copy-all-tables")
	// Nothing proves that the generated column, whose function has a new OID, has kept its expression.
	for _, subscriber := range f.Subscribers {
		subscriber.MustExec(t, f.RequireState(t, subscriber.Name, "blocked").Failure.RepairSQL)
	}
	f.requireCopiedTables(depot, "customers orders events")
	f.RequireConverged(t)
}

func TestUpgradeSurvivesKills(t *testing.T) {
	t.Parallel()
	f := startFixture(t, 17, 3)
	// This trigger fails under the search_path of pgfanout's connections.
	f.Publisher.MustExec(t, `CREATE FUNCTION count_customers() RETURNS event_trigger LANGUAGE plpgsql AS 'BEGIN PERFORM count(*) FROM customers; END';
		CREATE EVENT TRIGGER count_customers ON ddl_command_end EXECUTE FUNCTION count_customers()`)
	depot := f.GetSubscriber("depot")
	f.markRows(depot)
	restartRelays := func(relays ...*topology.Relay) {
		for _, relay := range relays {
			relay.Kill()
			topology.RequireNoError(t, relay.Start())
		}
	}
	f.runStep("prepare")
	restartRelays(f.Relays...)
	f.runStep("prepare")
	f.Relays[2].Kill() // misses the shutdown
	f.writeRows()
	topology.RequireNoError(t, f.server.Stop(t.Context()))
	f.runStep("confirm")
	restartRelays(f.Relays...)
	f.upgradeCluster()

	// An open transaction holds the first relay inside its bootstrap, where it dies and loses its disk.
	f.Relays[1].Kill()
	blocker := f.Publisher.ConnectForTest(t)
	_, err := blocker.Exec(t.Context(), "BEGIN; SELECT pg_current_xact_id()")
	topology.RequireNoError(t, err)
	f.requireRefusal("the upgrade is recorded", "finish", "--timeout", "15s")
	topology.RequireNoError(t, topology.WaitUntil(t.Context(), func(context.Context) error {
		if !strings.Contains(f.Relays[0].ReadLog(), "catalog of the upgraded publisher") {
			return errors.New("relay1 has not started its bootstrap")
		}
		return nil
	}))
	f.Relays[0].Kill()
	topology.RequireNoError(t, os.RemoveAll(f.Relays[0].DataDirectory))
	topology.RequireNoError(t, blocker.Close(t.Context()))
	topology.RequireNoError(t, f.Relays[0].Start())
	f.waitForRelayError(f.Relays[0], "whose data it needs")
	topology.RequireNoError(t, f.Relays[1].Start())
	f.runStep("finish", "--timeout", "90s")
	restartRelays(f.Relays[1])
	f.writeRows()
	f.waitForRelays("streaming", "")
	f.requireCopiedTables(depot, "")
	f.RequireConverged(t)
}

func (f *fixture) waitForRelayError(relay *topology.Relay, expected string) {
	topology.RequireNoError(f.t, topology.WaitUntil(f.t.Context(), func(context.Context) error {
		if !strings.Contains(relay.ReadLog(), expected) {
			return fmt.Errorf("the log of %s lacks %q", relay.Name, expected)
		}
		return nil
	}))
}

func TestUpgradesAndFailoversFollowEachOther(t *testing.T) {
	t.Parallel()
	f := startFixture(t, 15, 2)
	depot := f.GetSubscriber("depot")
	f.markRows(depot)
	depot.Applier.Kill()
	for _, version := range []int{17, 18} {
		f.failOver()
		f.writeRows()
		standby := f.startSynchronousStandby()
		f.writeRows()
		f.shutDown()
		topology.RequireNoError(t, standby.Close())
		f.server.SetSetting("synchronous_standby_names", "")
		topology.RequireNoError(t, f.server.Upgrade(t.Context(), version))
		topology.RequireNoError(t, f.server.Start(t.Context()))
		f.runStep("finish")
		f.writeRows()
		f.waitForRelays("streaming", "")
	}
	f.failOver()
	f.writeRows()
	topology.RequireNoError(t, depot.Applier.Start())
	f.requireCopiedTables(depot, "")
	f.RequireConverged(t)
}

// startSynchronousStandby adds a standby to publisher.dsn, so that the relays withhold what it lacks.
func (f *fixture) startSynchronousStandby() *pgserver.Server {
	standby, err := f.server.StartStandby(f.t.Context(), "standby", pgserver.Options{})
	topology.RequireNoError(f.t, err)
	standby.CloseAfterTest(f.t)
	f.Keys = topology.Keys{"publisher": topology.Keys{"dsn": fmt.Sprintf("%s host=127.0.0.1,127.0.0.1 port=%d,%d", f.Publisher.GetDSN(), f.server.Port, standby.Port)}}
	topology.RequireNoError(f.t, f.WriteConfig())
	f.server.SetSetting("synchronous_standby_names", "standby")
	topology.RequireNoError(f.t, f.server.Restart(f.t.Context()))
	topology.RequireNoError(f.t, topology.WaitUntil(f.t.Context(), func(ctx context.Context) error {
		count, err := topology.QueryValue[int](ctx, standby.GetDSN("postgres"), "SELECT count(*) FROM pg_replication_slots")
		if err == nil && count != len(f.Relays) {
			err = fmt.Errorf("the standby has %d physical slots", count)
		}
		return err
	}))
	return standby
}

func (f *fixture) failOver() {
	standby := f.startSynchronousStandby()
	f.writeRows()
	f.RequireConverged(f.t, f.GetSubscriber("analytics"))
	f.server.Kill()
	topology.RequireNoError(f.t, standby.Promote(f.t.Context()))
	f.server, f.Publisher.Server = standby, standby
}

func TestSecondBootstrapSkipsNoWrite(t *testing.T) {
	t.Parallel()
	f := startFixture(t, 17, 2)
	analytics, depot := f.GetSubscriber("analytics"), f.GetSubscriber("depot")
	consumer, err := f.AddConsumer(t.Context(), "reports", "north")
	topology.RequireNoError(t, errors.Join(err, f.WriteConfig()))
	topology.RequireNoError(t, topology.WaitUntil(t.Context(), func(ctx context.Context) error {
		// The first relay serves the slot below. It refuses one that the second creates before the first has begun to record annotations.
		_, err := topology.QueryValue[string](ctx, consumer.GetDSN(f.Relays[0]), "SELECT lsn::text FROM pg_create_logical_replication_slot('reports', 'pgoutput')")
		return err
	}))
	f.shutDown()
	f.Relays[1].Kill()
	f.upgradeCluster()
	f.runStep("finish")
	// This client confirms nothing.
	topology.RequireNoError(t, topology.WaitUntil(t.Context(), func(ctx context.Context) error {
		client, err := oracle.ConnectClient(ctx, consumer.GetDSN())
		if err != nil {
			return err
		}
		defer client.Close()
		return client.StartStream(ctx, "reports", 0, "proto_version '1'", "publication_names 'north'")
	}))
	endLSN := f.Publisher.MustQueryText(t, "SELECT pg_logical_emit_message(true, 'test', '')::text")
	f.MustRunCommand(t, "wait", "--timeout", "90s")
	topology.RequireNoError(t, topology.WaitUntil(t.Context(), func(ctx context.Context) error {
		_, err := topology.QueryValue[bool](ctx, f.Publisher.GetDSN(), "SELECT true FROM pgfanout.slots WHERE name IN ('analytics', 'depot') HAVING min(confirmed_lsn) >= $1::text::pg_lsn", endLSN)
		return err
	}))

	// The only relay that has followed the new cluster loses its disk. The depot's slot lacks the progress on that cluster.
	f.Relays[0].Kill()
	f.Publisher.MustExec(t, "UPDATE pgfanout.slots SET (restart_lsn, confirmed_lsn) = (lost_lsn, lost_lsn) WHERE name = 'depot'") // which is its anchor
	f.writeRows()
	topology.RequireNoError(t, errors.Join(os.RemoveAll(f.Relays[0].DataDirectory), f.Relays[0].Start(), f.Relays[1].Start()))
	f.waitForRelays("streaming", "")
	f.RequireConverged(t, depot)
	f.RequireState(t, analytics.Name, "lost")
	if actual := f.Publisher.MustQueryText(t, "SELECT state FROM pgfanout.slots WHERE name LIKE '%reports%'"); actual != "lost" {
		t.Errorf("state of the consumer's slot: expected lost, actual %s", actual)
	}
	analytics.Applier.Kill()
	f.MustRunCommand(t, "resync", analytics.Name)
	topology.RequireNoError(t, analytics.Applier.Start())
	f.RequireConverged(t)
}

func TestFirstWALIsRestoredFromArchive(t *testing.T) {
	t.Parallel()
	f := startFixture(t, 17, 1)
	depot := f.GetSubscriber("depot")
	f.markRows(depot)
	f.shutDown()
	archive, err := pgserver.CreateArchive()
	topology.RequireNoError(t, err)
	defer os.RemoveAll(archive.Directory)
	f.server.SetSetting("archive_mode", "on")
	f.server.SetSetting("archive_command", archive.GetArchiveCommand())
	f.upgradeCluster()
	_, err = f.server.RemoveWAL(t.Context())
	topology.RequireNoError(t, err)
	f.requireRefusal("restart the new cluster", "finish")

	f.server.SetSetting("wal_keep_size", "1GB")
	topology.RequireNoError(t, f.server.Restart(t.Context()))
	output, err := exec.CommandContext(t.Context(), "sh", "-c", `cp -p "$0"/* "$1"/pg_wal`, archive.Directory, f.server.DataDirectory).CombinedOutput()
	if err != nil {
		t.Fatalf("restore the segments: %v: %s", err, output)
	}
	f.runStep("finish")
	f.writeRows()
	f.requireCopiedTables(depot, "")
	f.RequireConverged(t)
}
