package cli_test

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"testing"

	"pgfanout/testbed/pgserver"
	"pgfanout/testbed/topology"
)

func TestPromoteRefusesPreparedRowsOfAnAddedTable(t *testing.T) {
	t.Parallel()
	top := startWithAddedTable(t, false, "INSERT INTO ledger VALUES (500)")
	requireCommand(t, top, "promote replica", 1, `in doubt: GID "payment"`)
	top.Publisher.MustExec(t, "COMMIT PREPARED 'payment'")
	requireCommand(t, top, "promote replica", 0, "ready for writes")
	waitForValue(t, top.Subscribers[0].Database, "SELECT sum(amount) FROM ledger", "501")
}

// The lock delays promote after it has fenced the applier.
func TestPromoteRefusesACommitDuringItsChecks(t *testing.T) {
	t.Parallel()
	top := startWithAddedTable(t, true, "INSERT INTO unpublished VALUES (1)")
	subscriber := top.Subscribers[0]
	top.Publisher.MustExec(t, "CREATE SEQUENCE ticket; SELECT setval('ticket', 5)")
	subscriber.MustExec(t, "CREATE SEQUENCE ticket")
	blocker := subscriber.ConnectForTest(t)
	pgserver.MustExec(t, blocker, "BEGIN; ALTER SEQUENCE ticket CACHE 1")
	command := top.AddCommand("promote", "promote", "replica", "--ignore-schema")
	topology.RequireNoError(t, command.Start())
	waitForValue(t, subscriber.Database, "SELECT count(*) FROM pg_locks WHERE NOT granted AND relation = 'ticket'::regclass", "1")
	top.Publisher.MustExec(t, "INSERT INTO ledger VALUES (500)")
	pgserver.MustExec(t, blocker, "ROLLBACK")
	if exitCode, err := command.Wait(t.Context()); exitCode != 1 || !strings.Contains(command.ReadLog(), "stop its writers") {
		t.Fatalf("expected a refusal for the writer, actual exit code %d, error %v:\n%s", exitCode, err, command.ReadLog())
	}
	requireCommand(t, top, "promote replica", 0, "ready for writes")
	waitForValue(t, subscriber.Database, "SELECT sum(amount) FROM ledger", "501")
}

func TestPromoteRefusesAnOpenWriterOfTheSlice(t *testing.T) {
	t.Parallel()
	options := newOptions("CREATE TABLE item (id int PRIMARY KEY); CREATE TABLE regional (id int PRIMARY KEY)")
	options.PublisherSQL = "CREATE PUBLICATION everything FOR TABLE item, regional WHERE (id < 10)"
	top := topology.StartForTest(t, options)
	writer := top.Publisher.ConnectForTest(t)
	pgserver.MustExec(t, writer, "BEGIN; INSERT INTO item VALUES (1)")
	requireCommand(t, top, "promote replica", 1, "open transactions", "table public.item")
	pgserver.MustExec(t, writer, "COMMIT; BEGIN; INSERT INTO regional VALUES (1)")
	waitForWriterRefusal(t, top, "table public.regional")
	pgserver.MustExec(t, writer, "COMMIT; BEGIN; SELECT FROM item")
	startLoad(t, top.Publisher, "INSERT INTO regional VALUES (txid_current()); SELECT pg_sleep(0.05)")
	requireCommand(t, top, "promote replica", 0, "ready for writes")
	waitForValue(t, top.Subscribers[0].Database, "SELECT count(*) FROM item", "1")
}

func TestPromoteRefusesOpenDDLThatExtendsTheSlice(t *testing.T) {
	t.Parallel()
	options := newOptions("CREATE TABLE event (id int PRIMARY KEY) PARTITION BY LIST (id)")
	options.PublisherSQL = `CREATE PUBLICATION everything FOR TABLES IN SCHEMA public WITH (publish_via_partition_root);
		CREATE SCHEMA staging; CREATE TABLE staging.event_1 (id int PRIMARY KEY); INSERT INTO staging.event_1 VALUES (1)`
	top := topology.StartForTest(t, options)
	writer := top.Publisher.ConnectForTest(t)
	for _, statement := range []string{
		"CREATE TABLE item AS SELECT 1 AS id",
		"ALTER PUBLICATION everything ADD TABLES IN SCHEMA staging",
		"ALTER TABLE event ATTACH PARTITION staging.event_1 DEFAULT",
	} {
		pgserver.MustExec(t, writer, "ROLLBACK; BEGIN; "+statement)
		waitForWriterRefusal(t, top, "uncommitted DDL")
	}
	pgserver.MustExec(t, writer, "COMMIT")
	requireCommand(t, top, "promote replica", 0, "ready for writes")
	waitForValue(t, top.Subscribers[0].Database, "SELECT count(*) FROM event", "1")
}

// waitForWriterRefusal repeats promote, because its timeout also limits the earlier wait for the applier.
func waitForWriterRefusal(t *testing.T, top *topology.Topology, expected string) {
	t.Helper()
	topology.RequireNoError(t, topology.WaitUntil(t.Context(), func(ctx context.Context) error {
		result, err := top.RunCommand(ctx, "promote", "replica", "--timeout", "3s")
		if !strings.Contains(result.Stderr, expected) {
			return errors.Join(err, fmt.Errorf("expected a refusal for the writer, actual %+v", result))
		}
		return nil
	}))
}

// A restore from a dump has the effect of this rollback.
func TestPromoteRefusesATransactionThatTheSubscriberHasLost(t *testing.T) {
	t.Parallel()
	top := topology.StartForTest(t, newOptions(moveSchema))
	prepareInsert(t, top, "committed", "lost")
	top.RequireConverged(t)
	top.Subscribers[0].MustExec(t, "COMMIT PREPARED 'committed'")
	top.Subscribers[0].MustExec(t, "ROLLBACK PREPARED 'lost'")
	requireCommand(t, top, "promote replica", 1, `in doubt: GID "lost"`)
	top.Publisher.MustExec(t, "COMMIT PREPARED 'lost'")
	top.Publisher.MustExec(t, "COMMIT PREPARED 'committed'")
	requireCommand(t, top, "resync replica", 0)
	requireCommand(t, top, "promote replica", 0, "ready for writes")
	waitForValue(t, top.Subscribers[0].Database, "SELECT count(*) FROM item", "2")
}

func TestUninstallRequiresProofThatTheRelaysHaveStopped(t *testing.T) {
	t.Parallel()
	top := topology.StartForTest(t, newOptions(itemSchema))
	stopApplier(t, top)
	refusingRelay := httptest.NewServer(http.NotFoundHandler())
	defer refusingRelay.Close()
	requireRefusal := func(original, replacement, expected string) {
		requireRun(t, []string{"uninstall", "-c", writeChangedConfig(t, top, original, replacement)}, 1, expected)
	}
	requireRefusal(top.Relays[0].Address, refusingRelay.Listener.Addr().String(), "accepts connections")
	unusedAddress, err := top.ReserveAddress()
	topology.RequireNoError(t, err)
	requireRefusal(top.Relays[0].Address, unusedAddress, "relay relay1 is running")
	top.Relays[0].Kill()
	waitForRelayDisconnection(t, top)
	top.ConfigPath = writeChangedConfig(t, top, "relay1", "renamed")
	requireRefusal("name = 'replica'", "name = 'trial'", "which this configuration lacks")
	requireCommand(t, top, "uninstall", 0)
}

func waitForRelayDisconnection(t *testing.T, top *topology.Topology) {
	t.Helper()
	waitForValue(t, top.Publisher, "SELECT count(*) FROM pg_stat_activity WHERE datname = current_database() AND application_name LIKE 'pgfanout relay%'", "0")
}

func TestDropWithoutADSNRefusesPreparedTransactions(t *testing.T) {
	t.Parallel()
	top := topology.StartForTest(t, newOptions(moveSchema))
	prepareInsert(t, top, "payment")
	top.RequireConverged(t)
	arguments := []string{"drop", "replica", "-c", writeChangedConfig(t, top, top.Subscribers[0].GetDSN(), "")}
	requireRun(t, arguments, 1, "has 1 prepared transactions")
	stopApplier(t, top)
	top.Relays[0].Kill()
	topology.RequireNoError(t, top.Relays[0].Start())
	top.Publisher.MustExec(t, "COMMIT PREPARED 'payment'")
	topology.RequireNoError(t, top.WaitUntilDecoded(t.Context()))
	requireRun(t, arguments, 1, `may hold prepared transaction "payment"`)
	topology.RequireNoError(t, top.Subscribers[0].Applier.Start())
	top.RequireConverged(t)
	requireRun(t, arguments, 0, "dropped slot")
}

// writeChangedConfig returns the path of a copy of the configuration in which one text is replaced.
func writeChangedConfig(t *testing.T, top *topology.Topology, original, replacement string) string {
	t.Helper()
	text, err := os.ReadFile(top.ConfigPath)
	topology.RequireNoError(t, err)
	path := top.ConfigPath + ".operator"
	topology.RequireNoError(t, os.WriteFile(path, []byte(strings.ReplaceAll(string(text), original, replacement)), 0o600))
	return path
}
