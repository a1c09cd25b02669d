package relay_test

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"pgfanout/testbed/topology"
)

func TestGIDOfLostPrepareIsReusedAtOnce(t *testing.T) {
	t.Parallel()
	options := newItemOptions("two_phase", "one_phase")
	options.Subscriptions[1].Keys = topology.Keys{"two_phase": false}
	top := topology.StartForTest(t, options)
	server := top.Publisher.Server
	top.Publisher.MustExec(t, "BEGIN; INSERT INTO item VALUES (1); PREPARE TRANSACTION 'payment'")
	top.RequireConverged(t)
	top.Subscribers[0].RequirePreparedGIDs(t, "payment")
	requireNoError(t, server.Stop(t.Context()))
	stateFiles, err := filepath.Glob(filepath.Join(server.DataDirectory, "pg_twophase", "*"))
	requireNoError(t, err)
	requireNoError(t, errors.Join(os.Remove(stateFiles[0]), server.Start(t.Context())))
	top.Publisher.MustExec(t, "BEGIN; INSERT INTO item VALUES (2); PREPARE TRANSACTION 'payment'")
	top.RequireConverged(t)

	// The new streams read the second Prepare entry by its LSN.
	top.Relays[0].Kill()
	requireNoError(t, top.Relays[0].Start())
	top.Publisher.MustExec(t, "COMMIT PREPARED 'payment'")
	top.RequireConverged(t)
	top.Subscribers[0].RequirePreparedGIDs(t)
	requireFirstGeneration(t, top, top.Subscribers...)
}

func TestCommitOfRestoredPrepareCopiesItsTables(t *testing.T) {
	t.Parallel()
	options := newItemOptions("two_phase", "one_phase")
	options.Subscriptions[1].Keys = topology.Keys{"two_phase": false}
	top := topology.StartForTest(t, options)
	server := top.Publisher.Server
	top.Publisher.MustExec(t, "INSERT INTO item VALUES (1)")
	top.Publisher.MustExec(t, "BEGIN; UPDATE item SET id = 2; PREPARE TRANSACTION 'payment'")
	top.Subscribers[0].RequirePreparedGIDs(t, "payment")
	requireNoError(t, server.Stop(t.Context()))
	stateFiles, err := filepath.Glob(filepath.Join(server.DataDirectory, "pg_twophase", "*"))
	requireNoError(t, err)
	hiddenPath := filepath.Join(server.DataDirectory, "hidden")
	requireNoError(t, errors.Join(os.Rename(stateFiles[0], hiddenPath), server.Start(t.Context())))
	top.Publisher.MustExec(t, "CHECKPOINT")
	top.Subscribers[0].RequirePreparedGIDs(t)
	requireNoError(t, errors.Join(server.Stop(t.Context()), os.Rename(hiddenPath, stateFiles[0]), server.Start(t.Context())))
	top.Relays[0].Kill()
	requireNoError(t, top.Relays[0].Start())
	top.Publisher.MustExec(t, "COMMIT PREPARED 'payment'")
	top.RequireConverged(t)
	requireFirstGeneration(t, top, top.Subscribers...)
}

func TestCommitOfPrepareThatWasHiddenAtTheFirstStartLosesSlots(t *testing.T) {
	t.Parallel()
	top := topology.CreateForTest(t, newItemOptions("copy"))
	server := top.Publisher.Server
	top.Publisher.MustExec(t, "BEGIN; INSERT INTO item VALUES (1); PREPARE TRANSACTION 'hidden'")
	requireNoError(t, server.Stop(t.Context()))
	stateFiles, err := filepath.Glob(filepath.Join(server.DataDirectory, "pg_twophase", "*"))
	requireNoError(t, err)
	hiddenPath := filepath.Join(server.DataDirectory, "hidden")
	requireNoError(t, errors.Join(os.Rename(stateFiles[0], hiddenPath), server.Start(t.Context()), top.StartDaemons(t.Context())))
	top.RequireConverged(t)
	requireNoError(t, errors.Join(server.Stop(t.Context()), os.Rename(hiddenPath, stateFiles[0]), server.Start(t.Context())))
	top.Publisher.MustExec(t, "COMMIT PREPARED 'hidden'")
	requireContains(t, top.RequireState(t, "copy", "lost").Error, "a crash had hidden it")
}
