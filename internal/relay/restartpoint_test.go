package relay_test

import (
	"strconv"
	"syscall"
	"testing"

	"pgfanout/testbed/pgserver"
	"pgfanout/testbed/topology"
)

// pauseCheckpointer prevents restartpoints, and the checkpoint that follows a promotion. On a busy
// standby, a spread restartpoint delays that checkpoint for minutes.
func pauseCheckpointer(t *testing.T, standby topology.Database) {
	t.Helper()
	pid, err := strconv.Atoi(standby.MustQueryText(t, "SELECT pid FROM pg_stat_activity WHERE backend_type = 'checkpointer'"))
	requireNoError(t, err)
	requireNoError(t, syscall.Kill(pid, syscall.SIGSTOP))
	t.Cleanup(func() { requireNoError(t, syscall.Kill(pid, syscall.SIGCONT)) })
}

// createWideTypes creates the types wide1, wide2 and so on. Each fills about 25 pages of pg_attribute.
func createWideTypes(t *testing.T, top *topology.Topology, typeCount int) {
	t.Helper()
	top.Publisher.MustExec(t, `DO $$ BEGIN FOR number IN 1..`+strconv.Itoa(typeCount)+` LOOP EXECUTE format('CREATE TYPE wide%s AS (%s)', number,
		(SELECT string_agg(format('c%s int', g), ', ') FROM generate_series(1, 1500) g)); END LOOP; END $$`)
}

// requireDDLAfterFailover changes a catalog page that describes only the type wide1. The standby
// must be synchronous, or the subscriber could pass WAL that the failover erases.
func requireDDLAfterFailover(t *testing.T, top *topology.Topology, standby topology.Database) {
	t.Helper()
	waitForCheckpoint(t, top, top.Relays...)
	disconnectStandby(t, top, standby)
	top.Publisher.Server.Kill()
	promoteStandby(t, top, standby)
	top.Publisher.MustExec(t, "ALTER TYPE wide1 RENAME ATTRIBUTE c750 TO renamed")
	insertItems(t, top.Publisher, 1)
	top.RequireConverged(t)
	requireFirstGeneration(t, top, top.Subscribers...)
}

// The relay's role cannot run CHECKPOINT, and the standby completes no restartpoint by itself.
func TestFailoverNeedsPageFromBeforeFirstStart(t *testing.T) {
	t.Parallel()
	pgserver.RunForEachVersion(t, func(t *testing.T, version int) {
		options := newItemOptions("copy")
		options.PublisherOptions.Version = version
		options.PublisherSQL += `; CREATE ROLE relay LOGIN REPLICATION IN ROLE pg_read_all_data, pg_read_all_stats;
			CREATE SCHEMA pgfanout AUTHORIZATION relay`
		top := topology.CreateForTest(t, options)
		standby := startStandby(t, top)
		setPublisherDSN(t, top, getFailoverDSN(top, standby.Server)+" user=relay")
		requireSynchronous(t, top)
		pauseCheckpointer(t, standby)
		createWideTypes(t, top, 1)
		recycleWAL(t, top) // only the standby retains the images
		requireNoError(t, top.StartDaemons(t.Context()))
		requireDDLAfterFailover(t, top, standby)
	})
}

// With wal_log_hints, a standby advances a page's LSN at a visibility record that has no image.
func TestFailoverToStandbyThatLogsHints(t *testing.T) {
	t.Parallel()
	options := newItemOptions("copy")
	options.PublisherOptions.Version = 17 // without checksums
	top := topology.CreateForTest(t, options)
	createWideTypes(t, top, 1)
	standby := startStandby(t, top)
	standby.Server.SetSetting("wal_log_hints", "on")
	requireNoError(t, standby.Server.Restart(t.Context()))
	requireSynchronous(t, top)
	requireNoError(t, top.StartDaemons(t.Context()))
	pauseCheckpointer(t, standby)
	top.Publisher.MustExec(t, "VACUUM pg_attribute")
	insertItems(t, top.Publisher, 1)
	requireDDLAfterFailover(t, top, standby)
}

func TestFailoverNeedsPageFromBeforeCheckpoint(t *testing.T) {
	t.Parallel()
	top := topology.CreateForTest(t, newItemOptions("copy"))
	standby := startStandby(t, top)
	requireSynchronous(t, top)
	requireNoError(t, top.StartDaemons(t.Context()))
	pauseCheckpointer(t, standby)
	// These fill more pages of pg_attribute than the mirror retains without a standby.
	createWideTypes(t, top, 120)
	top.Publisher.MustExec(t, "CHECKPOINT")
	requireDDLAfterFailover(t, top, standby)
}
