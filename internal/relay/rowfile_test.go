package relay_test

import (
	"os"
	"testing"

	"pgfanout/internal/protocol"
	"pgfanout/testbed/pgserver"
	"pgfanout/testbed/topology"
)

// largeInsertSQL writes enough for a row file and a preview.
const largeInsertSQL = "INSERT INTO item (payload) SELECT repeat(md5(random()::text), 3200) FROM generate_series(1, 200)"

// The checkpoint before the fork has a part of a row file that the erased commit has linked into the log.
func TestFailoverErasesCommitOfRowFile(t *testing.T) {
	t.Parallel()
	top := topology.CreateForTest(t, newItemOptions("copy"))
	standby := startStandby(t, top)
	setStandbyWait(t, top, "none")
	requireNoError(t, top.StartDaemons(t.Context()))
	stopApplier(t, top, top.Subscribers[0])
	kept, erased := top.Publisher.ConnectForTest(t), top.Publisher.ConnectForTest(t)
	pgserver.MustExec(t, kept, "BEGIN; "+largeInsertSQL)
	pgserver.MustExec(t, erased, "BEGIN; "+largeInsertSQL)
	waitForCheckpoint(t, top, top.Relays...)
	pgserver.MustExec(t, kept, largeInsertSQL+"; COMMIT")
	disconnectStandby(t, top, standby)
	pgserver.MustExec(t, erased, largeInsertSQL+"; COMMIT")
	waitForCheckpoint(t, top, top.Relays...)
	top.Publisher.Server.Kill()
	promoteStandby(t, top, standby)
	top.Publisher.MustExec(t, largeInsertSQL)
	waitForCheckpoint(t, top, top.Relays...)
	waitForStatus(t, top.Relays[0], "timeline 2", func(status *protocol.Status) bool { return status.Relay.Timeline == 2 })
	requireNoError(t, top.Subscribers[0].Applier.Start())
	top.RequireConverged(t)
	requireFirstGeneration(t, top, top.Subscribers...)
}

func TestRowFilesAreCopiedFromPeer(t *testing.T) {
	t.Parallel()
	top := startTwoRelays(t, newItemOptions("copy"))
	rebuilt := top.Relays[0]
	stopApplier(t, top, top.Subscribers[0])
	open := top.Publisher.ConnectForTest(t)
	pgserver.MustExec(t, open, "BEGIN; "+largeInsertSQL)
	top.Publisher.MustExec(t, "BEGIN; "+largeInsertSQL+"; INSERT INTO extra SELECT generate_series(1, 1000); PREPARE TRANSACTION 'pending'")
	waitForCheckpoint(t, top, top.Relays...)
	rebuilt.Kill()
	requireNoError(t, os.RemoveAll(rebuilt.DataDirectory))
	requireNoError(t, os.Truncate(rebuilt.Options.LogPath, 0))
	requireNoError(t, rebuilt.Start())
	waitForLog(t, rebuilt, "copied the data of a peer")
	top.Relays[1].Kill()
	pgserver.MustExec(t, open, largeInsertSQL+"; ALTER PUBLICATION items ADD TABLE extra; COMMIT")
	requireNoError(t, top.Subscribers[0].Applier.Start())
	top.RequireConverged(t)
	top.Publisher.MustExec(t, "COMMIT PREPARED 'pending'")
	top.RequireConverged(t)
	requireFirstGeneration(t, top, top.Subscribers...)
}
