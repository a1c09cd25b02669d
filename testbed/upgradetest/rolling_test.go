package upgradetest

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"

	"pgfanout/testbed/topology"
)

// mixedCluster has two relays and two subscribers, which started with release 0.4.0. relay1 has been upgraded.
type mixedCluster struct {
	*cluster
	t              *testing.T
	previousBinary string
}

func startMixedCluster(t *testing.T, keys topology.Keys) *mixedCluster {
	previousBinary := buildPreviousRelease(t, "10f5c061")
	c := &mixedCluster{cluster: startCluster(t, previousBinary), t: t, previousBinary: previousBinary}
	depot, err := c.AddSubscriber(t.Context(), topology.Subscription{Name: "depot", Publications: []string{"slice"}})
	topology.RequireNoError(t, errors.Join(err, depot.Applier.Start(), c.WaitUntilApplied(t.Context())))
	if keys != nil {
		c.Keys = keys
		topology.RequireNoError(t, c.WriteConfig())
		c.MustRunCommand(t, "credentials")
		for _, daemon := range c.ListDaemons() {
			topology.RequireNoError(t, errors.Join(daemon.Stop(t.Context()), daemon.Start()))
		}
		c.requireHealthy(t)
	}
	c.upgradeDaemon(t, c.Relays[0].Daemon)
	return c
}

// forEachBinary makes the commands of both releases in turn those of the topology.
func (c *mixedCluster) forEachBinary(run func()) {
	for _, c.Binary = range []string{c.previousBinary, c.currentBinary} {
		run()
	}
}

// requireTrueCommands checks that status and wait of both releases succeed, and that the rows are then there.
func (c *mixedCluster) requireTrueCommands() {
	c.t.Helper()
	c.forEachBinary(func() {
		c.requireHealthy(c.t)
		c.Publisher.MustExec(c.t, c.buildChangeSQL())
		c.MustRunCommand(c.t, "wait", "--timeout", "1m")
		topology.RequireNoError(c.t, c.CompareSlices(c.t.Context()))
	})
}

func (c *mixedCluster) waitForOutput(expected string, arguments ...string) {
	c.t.Helper()
	topology.RequireNoError(c.t, topology.WaitUntil(c.t.Context(), func(ctx context.Context) error {
		result, err := c.RunCommand(ctx, arguments...)
		if err == nil && !strings.Contains(result.Stdout, expected) {
			err = fmt.Errorf("%q: expected %q, actual %+v", arguments, expected, result)
		}
		return err
	}))
}

func (c *mixedCluster) listGenerations() string {
	return c.Publisher.MustQueryText(c.t, "SELECT string_agg(name || generation || (state = 'lost'), ' ' ORDER BY name) FROM pgfanout.slots")
}

func TestTwoReleasesStreamTogether(t *testing.T) {
	t.Parallel()
	for name, keys := range map[string]topology.Keys{"loopback": nil, "TLS": {"credentials_directory": "credentials"}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startMixedCluster(t, keys)
			depot, generations := c.Subscribers[1], c.listGenerations()
			c.prepareTransaction(t, "across")
			c.upgradeDaemon(t, c.subscriber.Applier)
			c.requireTrueCommands()
			c.waitForOutput("relay2 is of another release (protocol v3; this command has v4), and serves only that release's appliers: depot\n", "status")
			c.waitForOutput("relay relay2: it is of another release", "check")

			// The previous relay has run through the publisher's migrations, and also starts after them.
			if log := c.Relays[1].ReadLog(); strings.Contains(log, "SQLSTATE 42") || strings.Contains(log, "level=ERROR") {
				t.Fatalf("expected no error of the previous relay, actual log:\n%s", log)
			}
			c.Relays[1].Kill()
			c.Publisher.MustExec(t, "COMMIT PREPARED 'across'")
			c.Publisher.MustExec(t, "ALTER TABLE orders ADD weight int DEFAULT 1")
			c.waitForOutput("the applier has protocol v3, and no reachable relay is of its release", "status")
			c.forEachBinary(func() {
				c.MustRunCommand(t, "wait", "warehouse", "--timeout", "1m")
				if result, err := c.RunCommand(t.Context(), "wait", "--timeout", "300ms"); err != nil || result.ExitCode == 0 {
					t.Fatalf("wait without the depot's relay: expected a failure, actual %+v, error %v", result, err)
				}
			})
			topology.RequireNoError(t, c.Relays[1].Start())
			c.requireTrueCommands()
			c.forEachBinary(func() { c.MustRunCommand(t, "verify", "depot") })

			// Each release reads the progress that the other has stored.
			lsn, err := c.MarkPosition(t.Context())
			topology.RequireNoError(t, errors.Join(err, c.WaitUntilApplied(t.Context())))
			topology.RequireNoError(t, topology.WaitUntil(t.Context(), func(context.Context) error {
				if count := c.Publisher.MustQueryText(t, "SELECT count(*) FROM pgfanout.slots WHERE restart_lsn >= $1::text::pg_lsn", lsn.String()); count != "2" {
					return fmt.Errorf("expected 2 slots at %s, actual %s", lsn, count)
				}
				return nil
			}))
			if actual := depot.MustQueryText(t, "SELECT format_version FROM pgfanout.subscriptions"); actual != "4" {
				t.Fatalf("the commands have migrated the depot: expected format 4, actual %s", actual)
			}

			c.upgradeDaemon(t, depot.Applier)
			c.waitForOutput("release's appliers: none", "status")
			c.upgradeDaemon(t, c.Relays[1].Daemon)
			c.Relays[0].Kill()
			c.Publisher.MustExec(t, c.buildChangeSQL())
			c.RequireConverged(t)
			topology.RequireNoError(t, c.Relays[0].Start())
			c.requireEqualWithoutCopy(t)
			if actual := c.listGenerations(); actual != generations {
				t.Fatalf("slots: expected %s, actual %s", generations, actual)
			}
		})
	}
}

// A command that migrated the subscriber's state would stop the depot until its upgrade.
func TestCommandsRefuseRunningApplierOfPreviousRelease(t *testing.T) {
	t.Parallel()
	c := startMixedCluster(t, nil)
	depot, generations := c.Subscribers[1], c.listGenerations()
	c.upgradeDaemon(t, c.subscriber.Applier)
	const insertSQL = "INSERT INTO orders VALUES (-1, 'new', '{a,b}', '')"
	depot.MustExec(t, insertSQL)
	c.Publisher.MustExec(t, insertSQL)
	lsn := c.RequireState(t, "depot", "conflict").ErrorLSN.String()
	for _, arguments := range [][]string{{"skip", "depot", "--lsn", lsn}, {"resync", "depot"}, {"resync", "depot", "--table", "orders"}, {"repair", "depot"}, {"promote", "depot"}} {
		result, err := c.RunCommand(t.Context(), arguments...)
		if err != nil || result.ExitCode == 0 || !strings.Contains(result.Stderr, "the applier of depot is of another release") {
			t.Fatalf("%q: expected a refusal, actual %+v, error %v", arguments, result, err)
		}
	}
	if actual := c.listGenerations(); actual != generations {
		t.Fatalf("slots: expected %s, actual %s", generations, actual)
	}
	c.Binary = c.previousBinary
	c.MustRunCommand(t, "skip", "depot", "--lsn", lsn)
	c.Binary = c.currentBinary
	c.MustRunCommand(t, "resync", "warehouse")
	c.RequireConverged(t)
}

// The new relay has only what it has copied from the previous release, including an open and a prepared transaction.
func TestEmptyRelayCopiesPreviousRelease(t *testing.T) {
	t.Parallel()
	c := startMixedCluster(t, nil)
	relay := c.Relays[0]
	c.prepareTransaction(t, "pending")
	c.RequireConverged(t)
	c.subscriber.Applier.Kill()
	relay.Kill()
	for range 10 {
		c.Publisher.MustExec(t, c.buildChangeSQL())
	}
	openTransaction := c.Publisher.ConnectForTest(t)
	_, err := openTransaction.Exec(t.Context(), "BEGIN; "+c.buildChangeSQL())
	topology.RequireNoError(t, errors.Join(err, os.RemoveAll(relay.DataDirectory), relay.Start()))
	c.waitUntilWALReleased(t)
	c.upgradeDaemon(t, c.subscriber.Applier)
	_, err = openTransaction.Exec(t.Context(), "COMMIT")
	topology.RequireNoError(t, err)
	c.Publisher.MustExec(t, "COMMIT PREPARED 'pending'")
	c.requireEqualWithoutCopy(t)
	if !strings.Contains(relay.ReadLog(), "copied the data of a peer") {
		t.Fatal("expected a copy of the peer")
	}
}

// Release 0.4.0 starts a new change log by itself if every peer states that it cannot continue.
func TestPreviousRelayLosesNoSlotBesideUpgradedPeer(t *testing.T) {
	t.Parallel()
	c := startMixedCluster(t, nil)
	generations := c.listGenerations()
	upgraded, previous := c.Relays[0], c.Relays[1]
	c.requireHealthy(t)
	upgraded.Kill()
	previous.Kill()
	volume := upgraded.DataDirectory + ".volume"
	topology.RequireNoError(t, errors.Join(os.Rename(upgraded.DataDirectory, volume), os.RemoveAll(previous.DataDirectory), upgraded.Start(), previous.Start()))
	c.waitForOutput("nothing is discarded yet", "status")
	c.waitForOutput("relay2 is rebuilding: waiting for another relay: relay relay1 is stalled", "status")
	upgraded.Kill()
	topology.RequireNoError(t, errors.Join(os.RemoveAll(upgraded.DataDirectory), os.Rename(volume, upgraded.DataDirectory), upgraded.Start()))
	c.waitForOutput("relay2 is rebuilding: waiting for another relay: relay relay1 is streaming", "status")
	c.upgradeDaemon(t, c.Subscribers[1].Applier)
	c.upgradeDaemons(t)
	c.requireEqualWithoutCopy(t)
	if actual := c.listGenerations(); actual != generations {
		t.Fatalf("slots: expected %s, actual %s", generations, actual)
	}
}

// A relay that is behind a peer sends its appliers there, which a peer of another release would refuse.
func TestRelayBehindOtherReleaseKeepsItsAppliers(t *testing.T) {
	t.Parallel()
	c := startMixedCluster(t, nil)
	c.upgradeDaemon(t, c.subscriber.Applier)
	c.requireTrueCommands()
	for index, relay := range c.Relays {
		subscriber := c.Subscribers[index]
		topology.RequireNoError(t, subscriber.Applier.Stop(t.Context()))
		c.Publisher.MustExec(t, c.buildChangeSQL())
		backlogSQL := fmt.Sprintf("SELECT count(*) FROM orders WHERE id = %d", c.lastID)
		c.waitUntilWALReleased(t)

		arguments, path := slices.Clone(relay.Options.Arguments), c.ConfigPath+"."+relay.Name
		address, err := c.ReserveAddress()
		topology.RequireNoError(t, err)
		host, port, _ := strings.Cut(address, ":")
		c.Keys["publisher"] = topology.Keys{"dsn": c.Publisher.GetDSN() + " host=" + host + " port=" + port} // nothing listens there
		topology.RequireNoError(t, c.WriteConfigTo(path))
		delete(c.Keys, "publisher")
		relay.Options.Arguments[len(arguments)-1] = path
		topology.RequireNoError(t, errors.Join(relay.Stop(t.Context()), relay.Start()))
		for range 3 { // the peer now leads, over several polls
			c.Publisher.MustExec(t, c.buildChangeSQL())
			c.MustRunCommand(t, "wait", c.Subscribers[1-index].Name, "--timeout", "1m")
		}
		topology.RequireNoError(t, subscriber.Applier.Start())
		topology.RequireNoError(t, topology.WaitUntil(t.Context(), func(context.Context) error {
			if subscriber.MustQueryText(t, backlogSQL) != "1" {
				return fmt.Errorf("%s lacks the backlog of %s", subscriber.Name, relay.Name)
			}
			return nil
		}))
		if log := relay.ReadLog(); strings.Contains(log, "has fallen behind") {
			t.Fatalf("expected no refusal, actual log:\n%s", log)
		}
		relay.Options.Arguments = arguments
		topology.RequireNoError(t, errors.Join(relay.Stop(t.Context()), relay.Start()))
		c.requireTrueCommands()
	}
}
