package relay_test

import (
	"errors"
	"fmt"
	"os"
	"testing"

	"pgfanout/internal/apply/store"
	"pgfanout/internal/protocol"
	"pgfanout/testbed/pgserver"
	"pgfanout/testbed/topology"
)

// startStandbys starts standbys of database, and returns them with a DSN that lists database first.
func startStandbys(t *testing.T, database topology.Database, count int) (standbys []topology.Database, dsn string) {
	t.Helper()
	hosts := database.Server.Host
	ports := fmt.Sprint(database.Server.Port)
	for index := range count {
		server, err := database.Server.StartStandby(t.Context(), fmt.Sprint("standby", index), pgserver.Options{})
		requireNoError(t, err)
		server.CloseAfterTest(t)
		standbys = append(standbys, topology.Database{Server: server, DatabaseName: database.DatabaseName})
		hosts += "," + server.Host
		ports += fmt.Sprint(",", server.Port)
	}
	return standbys, fmt.Sprintf("%s host=%s port=%s", database.GetDSN(), hosts, ports)
}

// newHistoryOptions describes a subscription "items" to the table item, and "extras" to the table extra.
func newHistoryOptions() topology.Options {
	options := newItemOptions("items")
	options.PublisherSQL += "; CREATE PUBLICATION extras FOR TABLE extra"
	options.Subscriptions = append(options.Subscriptions, topology.Subscription{Name: "extras", Publications: []string{"extras"}})
	options.RelayKeys = nil
	options.PublisherOptions.Settings = map[string]string{"wal_keep_size": "256MB"}
	return options
}

// requireOnlyItemsLost checks the subscriptions after changes of the table item were erased.
func requireOnlyItemsLost(t *testing.T, top *topology.Topology) {
	t.Helper()
	items := top.GetSubscriber("items")
	extras := top.GetSubscriber("extras")
	requireLost(t, top, items, "erased")
	top.RequireConverged(t, extras)
	requireFirstGeneration(t, top, extras)
	resyncSubscriber(t, top, items)
}

// Both standbys become timeline 2. The second one's WAL passes the subscribers' positions while the relay is
// down, and has a change of the table extra below them.
func TestPromotionsToOneTimeline(t *testing.T) {
	t.Parallel()
	for name, hasEqualHistories := range map[string]bool{"equal history files": true, "different forks": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			top := topology.CreateForTest(t, newHistoryOptions())
			standbys, dsn := startStandbys(t, top.Publisher, 2)
			setPublisherDSN(t, top, dsn)
			setStandbyWait(t, top, "none")
			requireNoError(t, top.StartDaemons(t.Context()))
			waitForCheckpoint(t, top, top.Relays[0])
			if !hasEqualHistories {
				disconnectStandby(t, top, standbys[1])
			}
			requireNoError(t, top.Publisher.Server.Stop(t.Context()))
			promoteStandby(t, top, standbys[0])
			insertItems(t, top.Publisher, 5)
			top.RequireConverged(t)
			waitForCheckpoint(t, top, top.Relays[0])

			top.Relays[0].Kill()
			top.Publisher.Server.Kill()
			promoteStandby(t, top, standbys[1])
			top.Publisher.MustExec(t, "INSERT INTO extra VALUES (1)")
			insertItems(t, top.Publisher, 20)
			requireNoError(t, top.Relays[0].Start())
			requireOnlyItemsLost(t, top)
		})
	}
}

func TestRestoreOfPublisherAndRelay(t *testing.T) {
	t.Parallel()
	for name, transactionCount := range map[string]int{"WAL ends below the positions": 0, "WAL has passed the positions": 20} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			top := topology.StartForTest(t, newHistoryOptions())
			server := top.Publisher.Server
			relay := top.Relays[0]
			requireNoError(t, errors.Join(relay.Stop(t.Context()), server.Stop(t.Context())))
			backupPath, err := server.Backup(t.Context(), "old")
			requireNoError(t, errors.Join(err, os.CopyFS(relay.DataDirectory+".old", os.DirFS(relay.DataDirectory))))
			requireNoError(t, errors.Join(server.Start(t.Context()), relay.Start()))
			insertItems(t, top.Publisher, 5)
			if transactionCount > 0 {
				// The subscriber's anchor then comes from a Copy entry.
				top.RequireConverged(t)
				top.MustRunCommand(t, "resync", "items", "--table", "public.item")
				top.MustRunCommand(t, "wait")
			}
			top.RequireConverged(t)

			relay.Kill()
			requireNoError(t, errors.Join(os.RemoveAll(relay.DataDirectory), os.Rename(relay.DataDirectory+".old", relay.DataDirectory)))
			requireNoError(t, server.Restore(t.Context(), backupPath))
			top.Publisher.MustExec(t, "INSERT INTO extra VALUES (1)")
			insertItems(t, top.Publisher, transactionCount)
			requireNoError(t, relay.Start())
			requireOnlyItemsLost(t, top)
		})
	}
}

func TestFailbackToFormerPrimaryNeedsResync(t *testing.T) {
	t.Parallel()
	options := newHistoryOptions()
	options.RelayCount = 2
	top := topology.CreateForTest(t, options)
	former := top.Publisher
	successor := startStandby(t, top)
	setStandbyWait(t, top, "none")
	items := top.GetSubscriber("items")
	extras := top.GetSubscriber("extras")
	requireNoError(t, top.StartDaemons(t.Context()))
	waitForCheckpoint(t, top, top.Relays...)
	requireNoError(t, former.Server.Stop(t.Context()))
	promoteStandby(t, top, successor)
	insertItems(t, successor, 5)
	waitForCheckpoint(t, top, top.Relays...)
	top.RequireConverged(t)

	// Nothing is discarded until resync.
	successor.Server.Kill()
	requireNoError(t, former.Server.Start(t.Context()))
	requireContains(t, top.RequireState(t, items.Name, "lost").Error, "former primary")
	requireNoError(t, successor.Server.Start(t.Context()))
	insertItems(t, successor, 1)
	top.RequireConverged(t)

	successor.Server.Kill()
	top.Publisher = former
	former.MustExec(t, "INSERT INTO extra VALUES (1); INSERT INTO item VALUES (-1)")
	waitForStatus(t, top.Relays[0], "a lost slot", func(status *protocol.Status) bool { return status.Slots[0].State == protocol.StateLost })
	resyncSubscriber(t, top, items)
	top.RequireConverged(t, extras)
	requireFirstGeneration(t, top, extras)
	waitForCheckpoint(t, top, top.Relays...)
}

func TestFailoverThatErasesResyncLosesSlot(t *testing.T) {
	t.Parallel()
	top := topology.CreateForTest(t, newItemOptions("copy"))
	standby := startStandby(t, top)
	setStandbyWait(t, top, "none")
	subscriber := top.Subscribers[0]
	requireNoError(t, top.StartDaemons(t.Context()))
	waitForConfirmation(t, top, subscriber)
	disconnectStandby(t, top, standby)
	resyncSubscriber(t, top, subscriber)
	top.Publisher.Server.Kill()
	promoteStandby(t, top, standby)
	requireLost(t, top, subscriber, "generation")
	resyncSubscriber(t, top, subscriber)
}

// With archive_mode = on, each promotion renames the previous timeline's last segment.
func TestRelayFollowsTwoPromotionsInOneSegment(t *testing.T) {
	t.Parallel()
	options := newItemOptions("copy")
	options.PublisherOptions.Settings = map[string]string{"archive_mode": "on", "archive_command": "true"}
	top := topology.StartForTest(t, options)
	server := top.Publisher.Server
	waitForCheckpoint(t, top, top.Relays[0])
	top.Relays[0].Kill()
	for range 2 {
		insertItems(t, top.Publisher, 1)
		server.Kill()
		requireNoError(t, os.WriteFile(server.DataDirectory+"/standby.signal", nil, 0o644))
		requireNoError(t, errors.Join(server.Start(t.Context()), server.Promote(t.Context())))
	}
	requireNoError(t, top.Relays[0].Start())
	top.RequireConverged(t)
	requireFirstGeneration(t, top, top.Subscribers...)
}

func TestPhysicalSlotAdvancesWithoutLimit(t *testing.T) {
	t.Parallel()
	top := topology.StartForTest(t, newItemOptions())
	waitForCheckpoint(t, top, top.Relays[0])
	alterSystem(t, top.Publisher, "max_slot_wal_keep_size", "-1")
	waitForLog(t, top.Relays[0], "max_slot_wal_keep_size = -1")
	lsn := markPosition(t, top)
	markPosition(t, top)
	waitForQuery(t, top.Publisher, "true", fmt.Sprintf("SELECT restart_lsn >= '%s' FROM pg_replication_slots", lsn))
}

// The relay decodes nothing while the synchronous standby is missing, so its checkpoint stays.
func TestPhysicalSlotOfWaitingRelayIsNotIdle(t *testing.T) {
	t.Parallel()
	options := newItemOptions()
	options.PublisherOptions = pgserver.Options{Version: 18, Settings: map[string]string{"idle_replication_slot_timeout": "1h"}}
	top := topology.StartForTest(t, options)
	waitForCheckpoint(t, top, top.Relays[0])
	requireContains(t, top.MustRunCommand(t, "check"), "idle_replication_slot_timeout")
	alterSystem(t, top.Publisher, "synchronous_standby_names", "missing")
	deadline := top.Publisher.MustQueryText(t, "SELECT now() + interval '3s'")
	waitForQuery(t, top.Publisher, "true", "SELECT inactive_since > '"+deadline+"' FROM pg_replication_slots")
}

// The relay's log passes the subscriber's position, but its copy of the slots has an earlier slot of that name.
func TestOutdatedSlotCopyProvesNoLoss(t *testing.T) {
	t.Parallel()
	top := topology.StartForTest(t, newItemOptions("copy"))
	relay := top.Relays[0]
	subscriber := top.Subscribers[0]
	resyncSubscriber(t, top, subscriber)
	outdated, err := os.ReadFile(relay.DataDirectory + "/slots")
	requireNoError(t, err)
	stopApplier(t, top, subscriber)
	top.MustRunCommand(t, "drop", subscriber.Name)
	resyncSubscriber(t, top, subscriber)
	stopApplier(t, top, subscriber)
	requireNoError(t, errors.Join(relay.Stop(t.Context()), top.Publisher.Server.Stop(t.Context())))
	requireNoError(t, os.WriteFile(relay.DataDirectory+"/slots", outdated, 0o600))

	requireNoError(t, errors.Join(relay.Start(), subscriber.Applier.Start()))
	waitForLog(t, relay, "subscription copy: publisher")
	requireNoError(t, top.Publisher.Server.Start(t.Context()))
	insertItems(t, top.Publisher, 1)
	top.RequireConverged(t)
}

// The stream omits a change while its table awaits a copy. A later stream must not take that change for one of
// another history.
func TestTableCopyAtPositionMovesAnchor(t *testing.T) {
	t.Parallel()
	top := topology.StartForTest(t, newItemOptions("copy"))
	subscriber := top.Subscribers[0]
	stopApplier(t, top, subscriber)
	top.MustRunCommand(t, "resync", subscriber.Name, "--table", "public.item")
	top.Publisher.MustExec(t, "INSERT INTO item DEFAULT VALUES")
	requireNoError(t, subscriber.Applier.Start())
	top.RequireConverged(t)

	subscriberStore, err := store.Find(t.Context(), subscriber.ConnectForTest(t), subscriber.Name)
	requireNoError(t, err)
	state, _, err := subscriberStore.ReadState(t.Context())
	requireNoError(t, err)
	expected := top.Publisher.MustQueryText(t, "SELECT xmin FROM item")
	actual := fmt.Sprint(state.Position.Anchor.XID)
	if actual != expected {
		t.Fatalf("XID of the anchor: expected %s, actual %s", expected, actual)
	}
}
