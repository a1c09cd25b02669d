package relay_test

import (
	"fmt"
	"strings"
	"testing"

	"pgfanout/internal/protocol"
	"pgfanout/testbed/topology"
)

// setStandbyWait sets wait_for_standbys, or removes it if value is empty.
func setStandbyWait(t testing.TB, top *topology.Topology, value string) {
	t.Helper()
	keys := top.Keys["publisher"].(topology.Keys)
	if keys["wait_for_standbys"] = value; value == "" {
		delete(keys, "wait_for_standbys")
	}
	requireNoError(t, top.WriteConfig())
}

func waitForStandbyWarning(t *testing.T, relay *topology.Relay, expected string) {
	t.Helper()
	waitForStatus(t, relay, fmt.Sprintf("the standby warning %q", expected), func(status *protocol.Status) bool {
		actual := status.Relay.StandbyWarning
		return status.Relay.State == protocol.RelayStreaming && strings.Contains(actual, expected) && (expected == "") == (actual == "")
	})
}

// useSynchronizedSlot makes the standby stream through a slot of synchronized_standby_slots.
func useSynchronizedSlot(t *testing.T, top *topology.Topology, standby topology.Database) {
	t.Helper()
	top.Publisher.MustExec(t, "SELECT pg_create_physical_replication_slot('standby_slot', true)")
	alterSystem(t, standby, "primary_slot_name", "standby_slot")
	alterSystem(t, top.Publisher, "synchronized_standby_slots", "Standby_Slot")
	waitForQuery(t, top.Publisher, "true", "SELECT active FROM pg_replication_slots WHERE slot_name = 'standby_slot'")
}

func TestAsynchronousFailoverErasesNothingApplied(t *testing.T) {
	t.Parallel()
	for _, mode := range []string{"default", "named", "synchronized_standby_slots"} {
		t.Run(mode, func(t *testing.T) {
			t.Parallel()
			options := newItemOptions("copy")
			options.PublisherOptions.Version = map[string]int{"default": 15, "named": 16, "synchronized_standby_slots": 17}[mode]
			// The role is no member of pg_read_all_stats.
			options.PublisherSQL += "; CREATE ROLE relay LOGIN REPLICATION IN ROLE pg_read_all_data; CREATE SCHEMA pgfanout AUTHORIZATION relay"
			top := topology.CreateForTest(t, options)
			standby := startStandby(t, top)
			setPublisherDSN(t, top, getFailoverDSN(top, standby.Server)+" user=relay")
			expectedCause := "wait_for_standbys (" + standby.Server.GetAddress() + " is at"
			switch mode {
			case "named":
				setStandbyWait(t, top, fmt.Sprintf(`ANY 1 (%s, "%s")`, top.Publisher.Server.GetAddress(), standby.Server.GetAddress()))
			case "synchronized_standby_slots":
				setStandbyWait(t, top, "none")
				useSynchronizedSlot(t, top, standby)
				expectedCause = "synchronized_standby_slots (slot standby_slot is at"
			}
			requireNoError(t, top.StartDaemons(t.Context()))
			top.Publisher.MustExec(t, "BEGIN; INSERT INTO item DEFAULT VALUES; PREPARE TRANSACTION 'pending'")
			insertItems(t, top.Publisher, 5)
			top.RequireConverged(t)

			disconnectStandby(t, top, standby)
			top.Publisher.MustExec(t, "COMMIT PREPARED 'pending'")
			top.Publisher.MustExec(t, "INSERT INTO item VALUES (-1, 'erased')")
			waitForError(t, top.Relays[0], expectedCause)
			top.Publisher.Server.Kill()
			waitForError(t, top.Relays[0], "connection refused")
			promoteStandby(t, top, standby)

			insertItems(t, top.Publisher, 1)
			top.RequireConverged(t)
			top.Subscribers[0].RequirePreparedGIDs(t, "pending")
			requireFirstGeneration(t, top, top.Subscribers...)
			if mode != "synchronized_standby_slots" {
				waitForStandbyWarning(t, top.Relays[0], "none was running as a standby")
			}
		})
	}
}

func TestStoppedStandbyDelaysSubscribersOnce(t *testing.T) {
	t.Parallel()
	top := topology.CreateForTest(t, newItemOptions("copy"))
	standby := startStandby(t, top)
	relay := top.Relays[0]
	requireNoError(t, top.StartDaemons(t.Context()))
	top.RequireConverged(t)
	requireNoError(t, standby.Server.Stop(t.Context()))
	insertItems(t, top.Publisher, 1)
	top.RequireConverged(t)
	waitForStandbyWarning(t, relay, "they were behind for 8s")
	requireContains(t, top.MustRunCommand(t, "status"), "does not wait for the standbys of wait_for_standbys ("+standby.Server.GetAddress())

	// Neither a new connection to the primary nor a new process waits again.
	top.Publisher.MustExec(t, "SELECT pg_terminate_backend(pid) FROM pg_stat_replication")
	insertItems(t, top.Publisher, 1)
	top.RequireConverged(t)
	requireNoError(t, top.Publisher.Server.Restart(t.Context()))
	insertItems(t, top.Publisher, 1)
	top.RequireConverged(t)
	relay.Kill()
	requireNoError(t, relay.Start())
	insertItems(t, top.Publisher, 1)
	top.RequireConverged(t)
	if count := strings.Count(relay.ReadLog(), "withholding WAL"); count != 1 {
		t.Fatalf("expected 1 stall, actual %d", count)
	}

	requireNoError(t, standby.Server.Start(t.Context()))
	waitForStandbyWarning(t, relay, "")
	disconnectStandby(t, top, standby)
	insertItems(t, top.Publisher, 1)
	waitForError(t, relay, "the relay continues without them after 8s")
}

func TestNamedStandbyCannotInvalidateRelaySlot(t *testing.T) {
	t.Parallel()
	options := newItemOptions("copy")
	options.PublisherOptions.Settings = map[string]string{"max_slot_wal_keep_size": "128MB", "wal_keep_size": "0"}
	top := topology.CreateForTest(t, options)
	standby := startStandby(t, top)
	setStandbyWait(t, top, standby.Server.GetAddress())
	requireNoError(t, top.StartDaemons(t.Context()))
	top.RequireConverged(t)
	standby.Server.Kill()
	insertItems(t, top.Publisher, 1)
	waitForError(t, top.Relays[0], "start the standby, or remove it from that setting")
	// The setting has no timeout, also in a process that has never reached the standby.
	top.Relays[0].Kill()
	requireNoError(t, top.Relays[0].Start())
	waitForError(t, top.Relays[0], "start the standby, or remove it from that setting")
	start := markPosition(t, top)
	for markPosition(t, top)-start < 80<<20 {
		top.Publisher.MustExec(t, "SELECT pg_switch_wal()")
	}
	waitForStandbyWarning(t, top.Relays[0], "half of max_slot_wal_keep_size")
	for markPosition(t, top)-start < 176<<20 {
		waitForCheckpoint(t, top, top.Relays[0])
		top.Publisher.MustExec(t, "SELECT pg_switch_wal(); CHECKPOINT")
	}
	top.RequireConverged(t)
	requireFirstGeneration(t, top, top.Subscribers...)
}

// The publisher's LSN exceeds half of max_slot_wal_keep_size, as it does on any server after some use.
func TestReconnectionKeepsWithholdingWAL(t *testing.T) {
	t.Parallel()
	options := newItemOptions("copy")
	options.PublisherOptions.Settings = map[string]string{"max_slot_wal_keep_size": "128MB", "synchronous_commit": "local"}
	top := topology.CreateForTest(t, options)
	for markPosition(t, top) < 64<<20 {
		top.Publisher.MustExec(t, "SELECT pg_switch_wal()")
	}
	standby := startStandby(t, top)
	setStandbyWait(t, top, "none")
	requireSynchronous(t, top)
	relay := top.Relays[0]
	requireNoError(t, top.StartDaemons(t.Context()))
	top.RequireConverged(t)
	disconnectStandby(t, top, standby)
	top.Publisher.MustExec(t, "INSERT INTO item VALUES (-1, 'erased')")
	waitForError(t, relay, "have not flushed")

	top.Publisher.MustExec(t, "SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE query LIKE '%pg_stat_get_wal_senders%' AND pid <> pg_backend_pid()")
	waitForStatus(t, relay, "a second stall or a suspension", func(status *protocol.Status) bool {
		return strings.Count(relay.ReadLog(), "withholding WAL") > 1 || status.Relay.StandbyWarning != ""
	})
	top.Publisher.Server.Kill()
	if log := relay.ReadLog(); strings.Contains(log, "not waiting for the publisher's standbys") {
		t.Fatalf("expected no suspension, actual log:\n%s", log)
	}
	promoteStandby(t, top, standby)
	top.RequireConverged(t)
	requireFirstGeneration(t, top, top.Subscribers...)
}

func TestNamingOnlyThePrimaryIsReported(t *testing.T) {
	t.Parallel()
	top := topology.CreateForTest(t, newItemOptions("copy"))
	startStandby(t, top)
	setStandbyWait(t, top, top.Publisher.Server.GetAddress())
	requireNoError(t, top.StartDaemons(t.Context()))
	top.RequireConverged(t)
	requireContains(t, top.MustRunCommand(t, "check"), "wait_for_standbys does not name it")
	waitForStandbyWarning(t, top.Relays[0], "(it names only the primary)")
}

func TestCheckReportsStandbyWaits(t *testing.T) {
	t.Parallel()
	options := newItemOptions("copy")
	options.PublisherOptions.Version = 17
	top := topology.CreateForTest(t, options)
	standby := startStandby(t, top)
	requireFinding := func(expectedExitCode int, expected string) {
		t.Helper()
		result, err := top.RunCommand(t.Context(), "check")
		requireNoError(t, err)
		requireContains(t, result.Stdout+result.Stderr, expected)
		if result.ExitCode != expectedExitCode {
			t.Fatalf("exit code of check: expected %d, actual %d\n%s", expectedExitCode, result.ExitCode, result.Stdout)
		}
	}
	setStandbyWait(t, top, "none")
	requireFinding(0, "its promotion can lose every subscription")
	setStandbyWait(t, top, "db9")
	requireFinding(7, `names "db9", which is no host of dsn`)
	setStandbyWait(t, top, "")
	useSynchronizedSlot(t, top, standby)
	disconnectStandby(t, top, standby)
	waitForQuery(t, top.Publisher, "0", "SELECT count(*) FROM pg_replication_slots WHERE active")
	requireFinding(0, "it streams no WAL")
	requireFinding(0, "no standby uses slot standby_slot")
	top.Publisher.MustExec(t, "SELECT pg_drop_replication_slot('standby_slot')")
	requireFinding(7, "slot standby_slot of synchronized_standby_slots is missing")
	ownSlot := top.Publisher.MustQueryText(t, "SELECT $1 || '_' || oid FROM pg_database WHERE datname = current_database()", "pgfanout_"+top.Relays[0].Name)
	top.Publisher.MustExec(t, "SELECT pg_create_physical_replication_slot('"+ownSlot+"', true)")
	alterSystem(t, top.Publisher, "synchronized_standby_slots", ownSlot)
	waitForQuery(t, top.Publisher, ownSlot, "current_setting('synchronized_standby_slots')")
	requireFinding(7, "would wait for itself")
}
