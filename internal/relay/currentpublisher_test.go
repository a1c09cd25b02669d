package relay_test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strings"
	"testing"

	"pgfanout/testbed/topology"
)

func requireWaitFails(t *testing.T, top *topology.Topology, arguments ...string) {
	t.Helper()
	if result, err := top.RunCommand(t.Context(), append([]string{"wait", "--timeout", "3s"}, arguments...)...); err != nil || result.ExitCode == 0 {
		t.Fatalf("wait %q: expected a nonzero exit code, actual %+v, error %v", arguments, result, err)
	}
}

func TestReplacedDatabaseStallsRelay(t *testing.T) {
	t.Parallel()
	options := newItemOptions("copy")
	top := topology.StartForTest(t, options)
	relay := top.Relays[0]
	topology.Database{Server: top.Publisher.Server, DatabaseName: "postgres"}.MustExec(t, "DROP DATABASE "+top.Publisher.DatabaseName+" (FORCE)")
	_, err := topology.CreateDatabase(t.Context(), top.Publisher.Server, top.Publisher.DatabaseName, itemSchema+";"+options.PublisherSQL)
	requireNoError(t, err)
	insertItems(t, top.Publisher, 1)
	requireWaitFails(t, top)
	waitForError(t, relay, "or empty "+relay.DataDirectory)

	relay.Kill()
	top.Subscribers[0].Applier.Kill()
	requireNoError(t, errors.Join(os.RemoveAll(relay.DataDirectory), relay.Start()))
	waitForCheckpoint(t, top, relay)
	resyncSubscriber(t, top, top.Subscribers[0])
	requireNoError(t, topology.WaitUntil(t.Context(), func(ctx context.Context) error {
		names, err := topology.QueryValue[[]string](ctx, top.Publisher.GetDSN(), "SELECT array_agg(slot_name::text) FROM pg_replication_slots WHERE NOT temporary")
		if err == nil && len(names) != 1 {
			err = fmt.Errorf("expected only the slot of the new database, actual %q", names)
		}
		return err
	}))
}

// writeCommandConfig returns the path of a copy of the configuration that has another publisher.dsn.
func writeCommandConfig(t *testing.T, top *topology.Topology, currentDSN, dsn string) string {
	t.Helper()
	text, err := os.ReadFile(top.ConfigPath)
	requireContains(t, string(text), currentDSN)
	path := top.ConfigPath + ".command"
	requireNoError(t, errors.Join(err, os.WriteFile(path, []byte(strings.Replace(string(text), currentDSN, dsn, 1)), 0o600)))
	return path
}

func TestWaitRequiresCurrentPrimary(t *testing.T) {
	t.Parallel()
	top := topology.CreateForTest(t, newItemOptions("copy"))
	standby := startStandby(t, top)
	former := top.Publisher
	formerConfig := writeCommandConfig(t, top, getFailoverDSN(top, standby.Server), former.GetDSN())
	requireNoError(t, top.StartDaemons(t.Context()))
	waitForCheckpoint(t, top, top.Relays[0])
	requireNoError(t, former.Server.Stop(t.Context()))
	top.MustRunCommand(t, "wait", "--lsn", "0/1", "--timeout", "1m")
	// The relay cannot tell an unreachable standby from a promoted one.
	requireNoError(t, standby.Server.Stop(t.Context()))
	requireWaitFails(t, top, "--lsn", "0/1")

	requireNoError(t, standby.Server.Start(t.Context()))
	promoteStandby(t, top, standby)
	top.MustRunCommand(t, "wait", "--timeout", "1m")
	requireNoError(t, former.Server.Start(t.Context()))
	top.ConfigPath = formerConfig
	requireWaitFails(t, top)
}
