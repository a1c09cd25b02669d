package relay_test

import (
	"path/filepath"
	"slices"
	"testing"

	"pgfanout/testbed/topology"
)

func newSwitchOptions() topology.Options {
	options := newItemOptions("copy")
	options.PublisherSQL += "; CREATE PUBLICATION extras FOR TABLE extra; INSERT INTO extra (id) SELECT count(*) FROM extra"
	return options
}

func setPublications(t *testing.T, top *topology.Topology, publications ...string) {
	t.Helper()
	top.Subscribers[0].Publications = publications
	requireNoError(t, top.WriteConfig())
	top.MustRunCommand(t, "wait", "--timeout", "1m")
}

// The backup precedes both switches, and the other relay reads them from the slot.
func TestRestoredSubscriberRepeatsSwitches(t *testing.T) {
	t.Parallel()
	options := newSwitchOptions()
	options.RelayCount = 2
	options.Subscriptions = append(options.Subscriptions, topology.Subscription{Name: "retaining", Publications: []string{"items"}})
	top := topology.StartForTest(t, options)
	subscriber := top.Subscribers[0]
	stopApplier(t, top, top.Subscribers[1])
	top.RequireConverged(t, subscriber)
	path, err := subscriber.Server.Backup(t.Context(), "before")
	requireNoError(t, err)
	for _, publications := range [][]string{{"items", "extras"}, {"extras"}} {
		insertItems(t, top.Publisher, 1)
		top.RequireConverged(t, subscriber)
		subscriber.Publications = publications
		requireNoError(t, top.WriteConfig())
		top.MustRunCommand(t, "wait", "copy", "--timeout", "1m")
	}
	insertItems(t, top.Publisher, 1)
	for _, relay := range top.Relays {
		relay.Kill()
		requireNoError(t, subscriber.Server.Restore(t.Context(), path))
		top.Publisher.MustExec(t, "INSERT INTO extra (id) SELECT count(*) FROM extra")
		waitForQuery(t, subscriber.Database, top.Publisher.MustQueryText(t, "SELECT count(*) FROM extra"), "SELECT count(*) FROM extra")
		requireNoError(t, relay.Start())
		top.RequireConverged(t, subscriber)
		waitForQuery(t, subscriber.Database, "2000", "SELECT count(*) FROM item")
		waitForCheckpoint(t, top, top.Relays...)
	}
}

func TestSwitchAwaitsFileOfApplier(t *testing.T) {
	t.Parallel()
	top := topology.CreateForTest(t, newSwitchOptions())
	subscriber := top.Subscribers[0]
	applierPath := filepath.Join(top.Directory, "applier.toml")
	requireNoError(t, top.WriteConfigTo(applierPath))
	arguments := subscriber.Applier.Options.Arguments
	arguments[slices.Index(arguments, top.ConfigPath)] = applierPath
	requireNoError(t, top.StartDaemons(t.Context()))
	top.RequireConverged(t)

	subscriber.Publications = []string{"extras"}
	requireNoError(t, top.WriteConfig())
	requireContains(t, top.RequireState(t, "copy", "blocked").Error, `the applier's file has ["items"]`)
	waitForQuery(t, top.Publisher, "{items}", "SELECT publications FROM pgfanout.slots")
	requireNoError(t, top.WriteConfigTo(applierPath))
	top.MustRunCommand(t, "wait", "--timeout", "1m")
	top.RequireConverged(t)
}

// The subscriber has no erased commit, but it has retired a table that the slot has again.
func TestErasedSwitchLosesSlot(t *testing.T) {
	t.Parallel()
	options := newSwitchOptions()
	options.Subscriptions[0].Publications = []string{"items", "extras"}
	top := topology.CreateForTest(t, options)
	standby := startStandby(t, top)
	setStandbyWait(t, top, "none")
	requireNoError(t, top.StartDaemons(t.Context()))
	top.RequireConverged(t)
	waitForCheckpoint(t, top, top.Relays...)
	disconnectStandby(t, top, standby)
	setPublications(t, top, "items")
	top.Publisher.Server.Kill()
	promoteStandby(t, top, standby)
	requireLost(t, top, top.Subscribers[0], "different changes of publications")
	resyncSubscriber(t, top, top.Subscribers[0])
}

func TestRewindAfterSwitch(t *testing.T) {
	t.Parallel()
	f := startRewindFixture(t, 1, false)
	setPublications(t, f.Topology, "whole")
	f.eraseCommits("UPDATE shipment SET weight = 1 WHERE id = 1", "INSERT INTO archive VALUES (3)")
	requireContains(t, f.MustRunCommand(t, "resync", "whole", "--rewind"), "erased commits: 1;")
	f.finishRewind()
	f.RequireConverged(t)
}
