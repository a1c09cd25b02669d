package upgradetest

import (
	"context"
	"fmt"
	"os/exec"
	"strings"
	"testing"

	"pgfanout/testbed/topology"
)

const schemaSQL = `CREATE TYPE stage AS ENUM ('new', 'paid');
	DO $$ BEGIN EXECUTE (SELECT format('CREATE TYPE port AS ENUM (%s)', string_agg(quote_literal('port ' || n), ', ')) FROM generate_series(1, 100) n); END $$;
	CREATE TABLE orders (id int PRIMARY KEY, stage stage, tags text[], note text, origin port DEFAULT 'port 1', destination port DEFAULT 'port 2');
	CREATE TABLE journal (day int) PARTITION BY LIST (day);
	CREATE TABLE journal_0 PARTITION OF journal FOR VALUES IN (0);
	CREATE TABLE events (id int, region int, PRIMARY KEY (id, region)) PARTITION BY LIST (region);
	CREATE TABLE events_all PARTITION OF events DEFAULT`

// rowVersionSQL changes if a copy replaces the rows with id 0, which no transaction of the test updates.
const rowVersionSQL = "SELECT o.xmin::text || ' ' || e.xmin::text FROM orders o, events e WHERE o.id = 0 AND e.id = 0"

// cluster is a publisher, two relays and one subscriber that started with the previous release.
type cluster struct {
	*topology.Topology
	subscriber     *topology.Subscriber
	currentBinary  string
	rowVersion     string
	initialLogSize int // of the applier, after the initial copy
	lastID         int
}

func buildPreviousRelease(t *testing.T, commit string) string {
	command := exec.Command("../../scripts/build-release", commit)
	var stderr strings.Builder
	command.Stderr = &stderr
	output, err := command.Output()
	if err != nil {
		t.Fatalf("%s: %v\n%s", command, err, &stderr)
	}
	return strings.TrimSpace(string(output))
}

func startCluster(t *testing.T, previousBinary string) *cluster {
	currentBinary, err := topology.GetBinary("pgfanout")
	topology.RequireNoError(t, err)
	top := topology.StartForTest(t, topology.Options{
		Binary: previousBinary, RelayCount: 2, Schema: schemaSQL,
		PublisherSQL: `INSERT INTO orders VALUES (0); INSERT INTO events VALUES (0, 1);
			CREATE PUBLICATION slice FOR TABLE orders, journal, events WHERE (region = 1) WITH (publish_via_partition_root)`,
		Subscriptions: []topology.Subscription{{Name: "warehouse", Publications: []string{"slice"}}},
	})
	subscriber := top.Subscribers[0]
	c := &cluster{Topology: top, subscriber: subscriber, currentBinary: currentBinary, rowVersion: subscriber.MustQueryText(t, rowVersionSQL)}
	c.requireHealthy(t)
	c.initialLogSize = len(subscriber.Applier.ReadLog())
	return c
}

// buildChangeSQL returns statements that insert, update and delete rows with new keys.
func (c *cluster) buildChangeSQL() string {
	c.lastID += 100
	return fmt.Sprintf(`INSERT INTO orders SELECT id, 'new', '{a,b}', repeat(md5(id::text), id %% 200) FROM generate_series(%[1]d - 99, %[1]d) id;
		INSERT INTO events SELECT id, id %% 2 FROM generate_series(%[1]d - 99, %[1]d) id;
		UPDATE orders SET stage = 'paid' WHERE id = %[1]d; DELETE FROM orders WHERE id = %[1]d - 1`, c.lastID)
}

func (c *cluster) prepareTransaction(t *testing.T, gid string) {
	c.Publisher.MustExec(t, "BEGIN; "+c.buildChangeSQL()+"; PREPARE TRANSACTION '"+gid+"'")
}

func (c *cluster) upgradeDaemon(t *testing.T, daemon *topology.Daemon) {
	topology.RequireNoError(t, daemon.Stop(t.Context()))
	daemon.Options.Path = c.currentBinary
	c.Binary = c.currentBinary
	topology.RequireNoError(t, daemon.Start())
}

func (c *cluster) upgradeDaemons(t *testing.T) {
	for _, relay := range c.Relays {
		c.upgradeDaemon(t, relay.Daemon)
	}
	c.upgradeDaemon(t, c.subscriber.Applier)
}

// requireHealthy waits until both relays and the subscription are streaming.
func (c *cluster) requireHealthy(t *testing.T) {
	t.Helper()
	topology.RequireNoError(t, topology.WaitUntil(t.Context(), func(ctx context.Context) error {
		result, err := c.RunCommand(ctx, "status", "--json")
		if err == nil && result.ExitCode != 0 {
			err = fmt.Errorf("status: expected exit code 0, actual %+v", result)
		}
		return err
	}))
}

func (c *cluster) requireEqualWithoutCopy(t *testing.T) {
	t.Helper()
	c.requireHealthy(t)
	c.MustRunCommand(t, "wait", "--timeout", "1m")
	topology.RequireNoError(t, c.CompareSlices(t.Context()))
	if actual := c.subscriber.MustQueryText(t, rowVersionSQL); actual != c.rowVersion {
		t.Fatalf("the tables were copied again: expected xmin %s, actual %s", c.rowVersion, actual)
	}
	// A copy of the new release leaves equal rows as they are.
	if strings.Contains(c.subscriber.Applier.ReadLog()[c.initialLogSize:], "staging tables") {
		t.Fatal("expected no copy, actual staged tables")
	}
}

func TestUpgrade(t *testing.T) {
	for _, commit := range []string{"199f98b", "59b1c9e", "eb54f0b", "10f5c061"} {
		t.Run(commit, func(t *testing.T) {
			t.Parallel()
			testUpgradeFrom(t, buildPreviousRelease(t, commit))
		})
	}
}

func testUpgradeFrom(t *testing.T, previousBinary string) {
	for name, run := range map[string]func(*testing.T, *cluster){
		"rolling": testRollingUpgrade, "backlog": testUpgradeWithBacklog, "schema changes": testSchemaChangesAcrossUpgrade, "downstream slot": testUpgradeBesideDownstreamSlot,
		"pending copy": testUpgradeWithPendingCopy, "prepared DDL": testPreparedDDLAcrossUpgrade, "unsynced PREPARE": testUnsyncedPrepareAcrossUpgrade, "constraints and types": testConstraintsAndTypesAcrossUpgrade,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			run(t, startCluster(t, previousBinary))
		})
	}
}

// testRollingUpgrade upgrades one process at a time, while transactions are prepared.
func testRollingUpgrade(t *testing.T, c *cluster) {
	c.prepareTransaction(t, "first")
	c.upgradeDaemon(t, c.Relays[0].Daemon)
	c.prepareTransaction(t, "second")
	c.subscriber.RequirePreparedGIDs(t, "first", "second") // from the relay of the applier's release

	c.upgradeDaemon(t, c.Relays[1].Daemon)
	c.Publisher.MustExec(t, "COMMIT PREPARED 'first'")
	c.Publisher.MustExec(t, c.buildChangeSQL())
	topology.RequireNoError(t, topology.WaitUntil(t.Context(), func(context.Context) error {
		if log := c.subscriber.Applier.ReadLog(); !strings.Contains(log, "run the same release") {
			return fmt.Errorf("expected the refusal of another release, actual log:\n%s", log)
		}
		return nil
	}))

	c.upgradeDaemon(t, c.subscriber.Applier)
	c.requireEqualWithoutCopy(t)
	c.Publisher.MustExec(t, "COMMIT PREPARED 'second'")
	c.requireEqualWithoutCopy(t)

	topology.RequireNoError(t, c.subscriber.Applier.Stop(t.Context()))
	c.subscriber.MustExec(t, "UPDATE pgfanout.subscriptions SET format_version = format_version + 1")
	topology.RequireNoError(t, c.subscriber.Applier.Start())
	if status := c.RequireState(t, "warehouse", "blocked"); !strings.Contains(status.Error, "format version") {
		t.Errorf("state of a later release: expected an error about the format version, actual %q", status.Error)
	}
}

// testUpgradeWithBacklog leaves the new release only what the previous one has stored.
func testUpgradeWithBacklog(t *testing.T, c *cluster) {
	for _, gid := range []string{"pending", "committed_in_backlog", "rolled_back"} {
		c.prepareTransaction(t, gid)
	}
	c.RequireConverged(t)
	c.subscriber.Applier.Kill()
	for range 20 {
		c.Publisher.MustExec(t, c.buildChangeSQL())
	}
	c.Publisher.MustExec(t, "COMMIT PREPARED 'committed_in_backlog'")
	c.prepareTransaction(t, "prepared_in_backlog")
	openTransaction := c.Publisher.ConnectForTest(t)
	_, err := openTransaction.Exec(t.Context(), "BEGIN; SAVEPOINT s; "+c.buildChangeSQL())
	topology.RequireNoError(t, err)
	c.waitUntilWALReleased(t)

	for _, relay := range c.Relays {
		relay.Kill()
	}
	c.upgradeDaemons(t)
	c.requireEqualWithoutCopy(t)
	c.subscriber.RequirePreparedGIDs(t, "pending", "prepared_in_backlog", "rolled_back")

	_, err = openTransaction.Exec(t.Context(), "COMMIT")
	topology.RequireNoError(t, err)
	for _, verdict := range []string{"COMMIT PREPARED 'pending'", "COMMIT PREPARED 'prepared_in_backlog'", "ROLLBACK PREPARED 'rolled_back'"} {
		c.Publisher.MustExec(t, verdict)
	}
	c.requireEqualWithoutCopy(t)
	c.subscriber.RequirePreparedGIDs(t)
}

// waitUntilWALReleased waits until the checkpoints of both relays cover all WAL written so far.
func (c *cluster) waitUntilWALReleased(t *testing.T) {
	lsn, err := c.MarkPosition(t.Context())
	topology.RequireNoError(t, err)
	topology.RequireNoError(t, topology.WaitUntil(t.Context(), func(ctx context.Context) error {
		const query = "SELECT true FROM pg_replication_slots WHERE restart_lsn >= $1::text::pg_lsn HAVING count(*) = 2"
		_, err := topology.QueryValue[bool](ctx, c.Publisher.GetDSN(), query, lsn.String())
		return err
	}))
}
