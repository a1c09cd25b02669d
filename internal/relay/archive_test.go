package relay_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"

	"pgfanout/internal/protocol"
	"pgfanout/testbed/pgserver"
	"pgfanout/testbed/topology"
)

const testSegmentSize = 1 << 20

// archiveFixture is a topology whose publisher archives its WAL.
type archiveFixture struct {
	*topology.Topology
	t       *testing.T
	archive pgserver.Archive
}

func createArchive(t *testing.T) pgserver.Archive {
	t.Helper()
	archive, err := pgserver.CreateArchive()
	requireNoError(t, err)
	t.Cleanup(func() { requireNoError(t, os.RemoveAll(archive.Directory)) })
	return archive
}

func startArchiveFixture(t *testing.T, version int, tracksCommits bool, relayCount int) *archiveFixture {
	t.Helper()
	pgserver.AcquirePermit(t)
	f := &archiveFixture{t: t, archive: createArchive(t)}
	options := newItemOptions("copy")
	options.RelayCount = relayCount
	options.RelayKeys["restore_command"] = f.archive.GetRestoreCommand()
	options.PublisherOptions = pgserver.Options{Version: version, InitdbArguments: []string{"--wal-segsize=1"}, Settings: map[string]string{
		"archive_mode": "on", "archive_command": f.archive.GetArchiveCommand(), "track_commit_timestamp": fmt.Sprint(tracksCommits),
		"wal_keep_size": "0", "autovacuum": "off",
	}}
	f.Topology = topology.StartForTest(t, options)
	return f
}

func (f *archiveFixture) killRelays() {
	waitForConfirmation(f.t, f.Topology, f.Subscribers[0])
	waitForCheckpoint(f.t, f.Topology, f.Relays...)
	for _, relay := range f.Relays {
		relay.Kill()
	}
}

func (f *archiveFixture) startRelays() {
	for _, relay := range f.Relays {
		requireNoError(f.t, relay.Start())
	}
}

func (f *archiveFixture) setRelayKey(name string, value any) {
	for _, relay := range f.Relays {
		if relay.Keys[name] = value; value == nil {
			delete(relay.Keys, name)
		}
	}
	requireNoError(f.t, f.WriteConfig())
}

// trustArchive confirms all of the publisher's present WAL.
func (f *archiveFixture) trustArchive() {
	f.setRelayKey("trusted_archive_lsn", f.Publisher.MustQueryText(f.t, "pg_current_wal_lsn()"))
}

func removeWAL(t *testing.T, database topology.Database) (lastName string) {
	t.Helper()
	name, err := database.Server.RemoveWAL(t.Context())
	requireNoError(t, err)
	return name
}

// writeSegment commits one row with the given payload, ends the segment and returns its name.
func writeSegment(t *testing.T, database topology.Database, payload string) string {
	t.Helper()
	database.MustExec(t, "INSERT INTO item (payload) VALUES ($1)", payload)
	return database.MustQueryText(t, "pg_walfile_name(pg_switch_wal())")
}

// fillSegment commits one row, fills the segment without a switch record and returns its name.
func fillSegment(t *testing.T, database topology.Database) string {
	t.Helper()
	database.MustExec(t, "INSERT INTO item DEFAULT VALUES")
	name := database.MustQueryText(t, "pg_walfile_name(pg_current_wal_insert_lsn())")
	database.MustExec(t, "SELECT pg_logical_emit_message(true, 'test', repeat('x', $1))", testSegmentSize)
	return name
}

// requireStall waits for the cause in the output of status, and checks that nothing has been lost or delivered from a clone.
func (f *archiveFixture) requireStall(expectedCause string) (cause string) {
	f.t.Helper()
	waitUntil(f.t, func(ctx context.Context) error {
		status, err := f.GetStatus(ctx)
		if err != nil {
			return err
		}
		if actual := f.Subscribers[0].MustQueryText(f.t, "SELECT count(*) FROM item WHERE payload = 'foreign'"); actual != "0" {
			f.t.Fatalf("expected no row of the clone, actual %s", actual)
		}
		subscription := status.Subscriptions[0]
		if cause = subscription.Error; subscription.State != "disconnected" || !strings.Contains(cause, "is stalled") || !strings.Contains(cause, expectedCause) {
			return fmt.Errorf("expected a stall with %q, actual %+v", expectedCause, status)
		}
		return nil
	})
	requireFirstGeneration(f.t, f.Topology, f.Subscribers...)
	return cause
}

func (f *archiveFixture) requireRecovery() {
	f.t.Helper()
	f.RequireConverged(f.t)
	waitForCheckpoint(f.t, f.Topology, f.Relays...)
	requireFirstGeneration(f.t, f.Topology, f.Subscribers...)
}

// The transactions and a record span segments, and there are more segments than the relay keeps on disk.
func TestRelaysContinueFromArchive(t *testing.T) {
	t.Parallel()
	pgserver.RunForEachVersion(t, func(t *testing.T, version int) {
		f := startArchiveFixture(t, version, version%2 == 1, 2)
		f.Publisher.MustExec(t, "BEGIN; INSERT INTO item DEFAULT VALUES; PREPARE TRANSACTION 'before'")
		f.killRelays()
		insertItems(t, f.Publisher, 20)
		f.Publisher.MustExec(t, "COMMIT PREPARED 'before'")
		f.Publisher.MustExec(t, "ALTER TABLE item ADD weight int DEFAULT 1; INSERT INTO item (payload) SELECT md5(n::text) FROM generate_series(1, 40000) n")
		f.Publisher.MustExec(t, "SELECT pg_logical_emit_message(true, 'test', repeat('x', 3000000))")
		f.Publisher.MustExec(t, "BEGIN; INSERT INTO item DEFAULT VALUES; PREPARE TRANSACTION 'during'")
		removeWAL(t, f.Publisher)
		f.startRelays()
		f.Subscribers[0].RequirePreparedGIDs(t, "during")
		f.Publisher.MustExec(t, "COMMIT PREPARED 'during'")
		f.requireRecovery()
		for _, relay := range f.Relays {
			if log := relay.ReadLog(); strings.Contains(log, "the archive cannot replace") {
				t.Errorf("expected no failure of the archive, actual log:\n%s", log)
			}
		}
	})
}

func TestPausedRelayContinuesFromArchive(t *testing.T) {
	t.Parallel()
	f := startArchiveFixture(t, 0, false, 1)
	waitForCheckpoint(t, f.Topology, f.Relays...)
	f.Relays[0].Pause()
	f.Publisher.MustExec(t, "SELECT pg_logical_emit_message(true, 'test', repeat('x', 40000000))") // it exceeds the sockets' buffers
	insertItems(t, f.Publisher, 5)
	removeWAL(t, f.Publisher)
	f.Relays[0].Resume()
	f.requireRecovery()
}

func TestDamagedArchiveStallsUntilRepaired(t *testing.T) {
	t.Parallel()
	f := startArchiveFixture(t, 0, false, 1)
	f.killRelays()
	insertItems(t, f.Publisher, 15)
	name := f.Publisher.MustQueryText(t, "pg_walfile_name(pg_current_wal_insert_lsn())")
	insertItems(t, f.Publisher, 15)
	lastName := removeWAL(t, f.Publisher)
	path := f.archive.GetPath(name)
	original, err := os.ReadFile(path)
	requireNoError(t, err)
	other, err := os.ReadFile(f.archive.GetPath(lastName))
	requireNoError(t, err)

	requireNoError(t, os.Remove(path))
	f.startRelays()
	f.requireStall("restore_command has failed for segment " + name + ": exit status 1")
	requireContains(t, f.Relays[0].ReadLog(), "No such file")
	for _, damage := range []struct {
		data          []byte
		expectedCause string
	}{
		{original[:testSegmentSize/2], "expected a file of 1048576 bytes, actual 524288"},
		{append(bytes.Clone(original[:testSegmentSize/2]), make([]byte, testSegmentSize/2)...), "has magic number 0x0"},
		{other, "archived segment " + name + " does not continue the WAL before it"},
	} {
		requireNoError(t, os.WriteFile(path, damage.data, 0o644))
		f.requireStall(damage.expectedCause)
	}
	requireNoError(t, os.WriteFile(path, original, 0o644))
	f.requireRecovery()
}

// A clone runs the same statements as the publisher with other values, so that its segments end at the same positions.
func TestSegmentsOfCloneDeliverNoRow(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		tracksCommits bool
		firstIndex    int // of the clone's segments that replace the publisher's
		isLonger      bool
		expectedCause string
	}{
		"restart":             {expectedCause: "cannot be distinguished from a clone's"},
		"no start":            {firstIndex: 2, expectedCause: "has ended a segment early"},
		"other end":           {isLonger: true, expectedCause: "so that is another server's"},
		"timestamp":           {tracksCommits: true, expectedCause: "is a clone's: it commits transaction"},
		"timestamp, no start": {tracksCommits: true, firstIndex: 2, expectedCause: "is a clone's: it commits transaction"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := startArchiveFixture(t, 0, test.tracksCommits, 1)
			f.killRelays()
			cloneArchive := createArchive(t)
			server, err := f.Publisher.Server.Clone(t.Context(), pgserver.Options{Settings: map[string]string{"archive_command": cloneArchive.GetArchiveCommand()}})
			requireNoError(t, err)
			server.CloseAfterTest(t)
			clone := topology.Database{Server: server, DatabaseName: f.Publisher.DatabaseName}
			var names []string
			for range 4 {
				if name := writeSegment(t, f.Publisher, "genuine"); name == writeSegment(t, clone, "foreign") {
					names = append(names, name)
				} else {
					t.Fatalf("expected segment %s on both servers", name)
				}
			}
			if test.isLonger {
				clone.MustExec(t, "INSERT INTO item (payload) VALUES ('foreign')")
			}
			if name := removeWAL(t, f.Publisher); name == removeWAL(t, clone) && test.isLonger {
				names = append(names, name)
			}
			exchangeSegments := func() {
				for _, name := range names[test.firstIndex:] {
					first, second := f.archive.GetPath(name), cloneArchive.GetPath(name)
					requireNoError(t, errors.Join(os.Rename(first, first+".old"), os.Rename(second, first), os.Rename(first+".old", second)))
				}
			}
			exchangeSegments()
			f.startRelays()
			f.requireStall(test.expectedCause)
			exchangeSegments()
			if !test.tracksCommits { // the publisher's own segments end early too
				f.trustArchive()
			}
			f.requireRecovery()
		})
	}
}

var trustedLSNPattern = regexp.MustCompile(`trusted_archive_lsn = "(.*?)"`)

func TestArchiveAcrossRestartAndPromotion(t *testing.T) {
	t.Parallel()
	for name, tracksCommits := range map[string]bool{"timestamps": true, "confirmation": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := startArchiveFixture(t, 0, tracksCommits, 1)
			f.killRelays()
			insertItems(t, f.Publisher, 10)
			requireNoError(t, f.Publisher.Server.Restart(t.Context()))
			standby, err := f.Publisher.Server.StartStandby(t.Context(), "standby", pgserver.Options{})
			requireNoError(t, err)
			standby.CloseAfterTest(t)
			insertItems(t, f.Publisher, 10)
			requireNoError(t, errors.Join(f.Publisher.Server.Stop(t.Context()), standby.Promote(t.Context())))
			f.Publisher.Server = standby
			requireNoError(t, f.WriteConfig())
			insertItems(t, f.Publisher, 10)
			removeWAL(t, f.Publisher)
			f.startRelays()
			if !tracksCommits {
				cause := f.requireStall("cannot be distinguished from a clone's")
				requireContains(t, cause, "(last at "+f.Publisher.MustQueryText(t, "to_char(pg_postmaster_start_time() AT TIME ZONE 'UTC', 'YYYY-')"))
				f.setRelayKey("trusted_archive_lsn", trustedLSNPattern.FindStringSubmatch(cause)[1])
			}
			f.requireRecovery()
		})
	}
}

// Each segment ends with a switch record, as under archive_timeout.
func TestSwitchedSegmentsNeedTimestampsOrConfirmation(t *testing.T) {
	t.Parallel()
	for name, tracksCommits := range map[string]bool{"timestamps": true, "confirmation": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := startArchiveFixture(t, 0, tracksCommits, 1)
			f.killRelays()
			for range 3 {
				writeSegment(t, f.Publisher, "genuine")
			}
			f.Publisher.MustExec(t, "SELECT pg_logical_emit_message(false, 'test', ''), pg_switch_wal()") // a segment without a commit
			removeWAL(t, f.Publisher)
			f.startRelays()
			if !tracksCommits {
				f.setRelayKey("trusted_archive_lsn", trustedLSNPattern.FindStringSubmatch(f.requireStall("has ended a segment early"))[1])
			}
			f.requireRecovery()
		})
	}
}

// The archive continues the relay's data without a restart, and only the publisher's start time shows that it may be obsolete.
func TestArchiveOfRestartedPublisherNeedsEvidence(t *testing.T) {
	t.Parallel()
	f := startArchiveFixture(t, 0, false, 1)
	f.killRelays()
	fillSegment(t, f.Publisher)
	removeWAL(t, f.Publisher)
	f.Publisher.MustExec(t, "SELECT pg_create_physical_replication_slot('retained', true)")
	requireNoError(t, f.Publisher.Server.Restart(t.Context()))
	f.startRelays()
	f.setRelayKey("trusted_archive_lsn", trustedLSNPattern.FindStringSubmatch(f.requireStall("cannot be distinguished"))[1])
	f.requireRecovery()
}

func TestSegmentThatChangesAfterItsScanIsRefused(t *testing.T) {
	t.Parallel()
	f := startArchiveFixture(t, 0, false, 1)
	f.killRelays()
	var name string
	for range 8 {
		name = writeSegment(t, f.Publisher, "genuine")
	}
	removeWAL(t, f.Publisher)
	f.setRelayKey("restore_command", fmt.Sprintf("%s && if [ %%f = %s ]; then printf $$ | dd of=%%p bs=1 seek=900000 conv=notrunc; fi", f.archive.GetRestoreCommand(), name))
	f.trustArchive()
	f.startRelays()
	f.requireStall("archived segment " + name + " has changed since it was verified")
}

// The command blocks at the second restore of a segment, when the scan has already reached the publisher's WAL.
func TestPublisherRemovesMoreWALWhileRelayRestores(t *testing.T) {
	t.Parallel()
	f := startArchiveFixture(t, 0, false, 1)
	f.killRelays()
	var name string
	for range 8 {
		name = fillSegment(t, f.Publisher)
	}
	removeWAL(t, f.Publisher)
	directory := t.TempDir()
	f.setRelayKey("restore_command", fmt.Sprintf("cd %s; if [ %%f = %s ] && ! mkdir scanned; then echo $$ > pid; until [ -e resumed ]; do sleep 0.05; done; fi; %s",
		directory, name, f.archive.GetRestoreCommand()))
	waitForBlock := func() (pid int) {
		f.startRelays()
		waitUntil(t, func(ctx context.Context) error {
			result, err := f.RunCommand(ctx, "status")
			if expected := "relay1 is restoring: the publisher has removed WAL that the relay needs, so it is decoding archived segment " + name; !strings.Contains(result.Stdout, expected) {
				return errors.Join(err, fmt.Errorf("expected %q, actual %+v", expected, result))
			}
			text, _ := os.ReadFile(directory + "/pid") // Sscan fails until the file is complete
			_, err = fmt.Sscan(string(text), &pid)
			return err
		})
		return pid
	}
	pid := waitForBlock()
	requireNoError(t, f.Relays[0].Stop(t.Context()))
	if err := syscall.Kill(pid, 0); !errors.Is(err, syscall.ESRCH) {
		t.Fatalf("process %d of restore_command: expected its end with the relay, actual %v", pid, err)
	}

	for range 8 {
		fillSegment(t, f.Publisher)
	}
	previousName := name
	name = fillSegment(t, f.Publisher)
	removeWAL(t, f.Publisher)
	requireNoError(t, errors.Join(os.Remove(directory+"/scanned"), os.Remove(directory+"/pid")))
	f.setRelayKey("restore_command", strings.Replace(f.Relays[0].Keys["restore_command"].(string), previousName, name, 1))
	waitForBlock()
	insertItems(t, f.Publisher, 10)
	removeWAL(t, f.Publisher)
	requireNoError(t, os.WriteFile(directory+"/resumed", nil, 0o600))
	f.requireRecovery()
}

func TestRestoreCommandAddedAfterOutageSavesSlots(t *testing.T) {
	t.Parallel()
	f := startArchiveFixture(t, 0, false, 2)
	f.killRelays()
	f.setRelayKey("restore_command", nil)
	insertItems(t, f.Publisher, 10)
	removeWAL(t, f.Publisher)
	f.startRelays()
	requireContains(t, f.RequireState(t, "copy", "lost").Error, "nothing is discarded yet, so give a relay a restore_command")
	requireContains(t, f.MustRunCommand(t, "check"), "no relay has a restore_command")
	f.Relays[1].Keys["restore_command"] = f.archive.GetRestoreCommand()
	requireNoError(t, f.WriteConfig())
	f.RequireState(t, "copy", "streaming")
	f.requireRecovery()
	requireContains(t, f.Relays[0].ReadLog(), "copied the data of a peer")
}

func TestResyncDuringOutageOfArchiveKeepsOtherSlots(t *testing.T) {
	t.Parallel()
	f := startArchiveFixture(t, 0, false, 1)
	other, err := f.AddSubscriber(t.Context(), topology.Subscription{Name: "other", Publications: []string{"items"}})
	requireNoError(t, errors.Join(err, other.Applier.Start(), f.WaitUntilApplied(t.Context())))
	f.killRelays()
	insertItems(t, f.Publisher, 10)
	removeWAL(t, f.Publisher)
	requireNoError(t, os.Rename(f.archive.Directory, f.archive.Directory+".offline"))
	f.startRelays()
	f.requireStall("restore_command has failed")
	f.MustRunCommand(t, "resync", "other")
	requireNoError(t, errors.Join(os.Rename(f.archive.Directory+".offline", f.archive.Directory), other.Applier.Start()))
	f.RequireConverged(t)
	requireFirstGeneration(t, f.Topology, f.Subscribers[0])
}

func TestBrokenRestoreCommandIsReportedBeforeOutage(t *testing.T) {
	t.Parallel()
	f := startArchiveFixture(t, 0, false, 1)
	name := writeSegment(t, f.Publisher, "genuine")
	waitForQuery(t, f.Publisher, name, "SELECT last_archived_wal FROM pg_stat_archiver")
	requireContains(t, f.MustRunCommand(t, "check"), "track_commit_timestamp is off")
	address, err := f.ReserveAddress()
	requireNoError(t, err)
	f.Relays[0].Keys["metrics_address"] = address
	for command, expected := range map[string]string{
		"PASSWORD=secret cp /nonexistent/%f %p":             "restore_command has failed for segment " + name + ": exit status 1",
		"PASSWORD=secret true %f %p":                        "without creating the file",
		"PASSWORD=secret head -c 1M /dev/zero > %p # %f %%": "is not the publisher's",
	} {
		requireNoError(t, f.Relays[0].Stop(t.Context()))
		f.setRelayKey("restore_command", command)
		f.startRelays()
		waitForStatus(t, f.Relays[0], expected, func(status *protocol.Status) bool { return strings.Contains(status.Relay.ArchiveError, expected) })
		result, err := f.RunCommand(t.Context(), "check")
		if err != nil || result.ExitCode == 0 {
			t.Fatalf("expected check to fail, actual %+v, error %v", result, err)
		}
		requireContains(t, result.Stdout, expected)
		status, err := f.RunCommand(t.Context(), "status")
		requireNoError(t, err)
		requireContains(t, status.Stdout, "relay1 cannot read the archive")
		requireContains(t, readRelayMetrics(t, address), "pgfanout_relay_archive_failing 1")
		if output := result.Stdout + status.Stdout + f.Relays[0].ReadLog(); strings.Contains(output, "secret") {
			t.Fatalf("the output quotes restore_command:\n%s", output)
		}
	}
}

func TestRelayContinuesFromPgBackRest(t *testing.T) {
	t.Parallel()
	f := startArchiveFixture(t, 15, true, 1) // the oldest pgBackRest of a supported distribution knows no later version
	binary, libraryPath, err := topology.FindProgram("pgbackrest")
	requireNoError(t, err)
	directory := t.TempDir()
	// As in the runbook, pg1-path has only a copy of pg_control.
	control, err := os.ReadFile(filepath.Join(f.Publisher.Server.DataDirectory, "global", "pg_control"))
	requireNoError(t, errors.Join(err, os.MkdirAll(directory+"/publisher/global", 0o700), os.WriteFile(directory+"/publisher/global/pg_control", control, 0o600)))
	settings := fmt.Sprintf("[global]\nrepo1-path=%s/repository\nlock-path=%[1]s\nlog-level-file=off\nrepo1-cipher-type=aes-256-cbc\nrepo1-cipher-pass=test\n[main]\npg1-path=%[1]s/publisher\n", directory)
	requireNoError(t, os.WriteFile(directory+"/pgbackrest.conf", []byte(settings), 0o600))
	program := fmt.Sprintf("LD_LIBRARY_PATH=%s %s --config=%s/pgbackrest.conf --stanza=main", libraryPath, binary, directory)
	runProgram := func(arguments string) {
		if output, err := exec.CommandContext(t.Context(), "sh", "-c", program+" "+arguments).CombinedOutput(); err != nil {
			t.Fatalf("pgbackrest %s: %v\n%s", arguments, err, output)
		}
	}
	runProgram("stanza-create --no-online")

	f.killRelays()
	f.setRelayKey("restore_command", program+` archive-get %f "%p"`)
	insertItems(t, f.Publisher, 15)
	missingName := f.Publisher.MustQueryText(t, "pg_walfile_name(pg_current_wal_insert_lsn())")
	insertItems(t, f.Publisher, 15)
	removeWAL(t, f.Publisher)
	paths, err := filepath.Glob(f.archive.GetPath(strings.Repeat("?", len(missingName))))
	requireNoError(t, err)
	for _, path := range paths {
		if filepath.Base(path) != missingName {
			runProgram("archive-push " + path)
		}
	}
	f.startRelays()
	f.requireStall("restore_command has failed for segment " + missingName)
	runProgram("archive-push " + f.archive.GetPath(missingName))
	f.requireRecovery()
}

func readRelayMetrics(t *testing.T, address string) string {
	t.Helper()
	response, err := http.Get("http://" + address + "/metrics")
	requireNoError(t, err)
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	requireNoError(t, err)
	return string(text)
}
