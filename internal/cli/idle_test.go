package cli_test

import (
	"context"
	"fmt"
	"math"
	"testing"

	"pgfanout/internal/config"
	"pgfanout/internal/protocol"
	"pgfanout/internal/protocol/credential"
	"pgfanout/testbed/pgserver"
	"pgfanout/testbed/topology"
)

// idleFixture has one relay, and one subscription whose table has a sequence.
type idleFixture struct {
	*topology.Topology
	t      *testing.T
	client *protocol.Client
}

func startIdleFixture(t *testing.T) *idleFixture {
	t.Parallel()
	top := topology.StartForTest(t, newOptions("CREATE TABLE item (id serial PRIMARY KEY)"))
	top.Publisher.MustExec(t, "INSERT INTO item DEFAULT VALUES")
	top.RequireConverged(t)
	client, err := protocol.NewClient(&config.Config{}, &config.Relay{Name: top.Relays[0].Name, Address: top.Relays[0].Address}, credential.Identity{})
	topology.RequireNoError(t, err)
	t.Cleanup(client.Close)
	f := &idleFixture{Topology: top, t: t, client: client}
	f.waitForReport(true)
	return f
}

func (f *idleFixture) waitForReport(expectedIsIdle bool) {
	f.t.Helper()
	topology.RequireNoError(f.t, topology.WaitUntil(f.t.Context(), func(ctx context.Context) error {
		status, err := f.client.GetStatus(ctx)
		if err == nil && (status.Slots[0].Report.IsIdle != expectedIsIdle || status.Slots[0].State != protocol.StateStreaming) {
			return fmt.Errorf("expected a streaming slot with IsIdle = %t, actual %+v", expectedIsIdle, status.Slots[0].Report)
		}
		return err
	}))
}

func TestIdleApplierRunsOnlyItsProbe(t *testing.T) {
	f := startIdleFixture(t)
	subscriber := f.Subscribers[0]
	// The probe has run twice since any other connection's last query, and no other query has followed it.
	waitForValue(t, subscriber.Database, `SELECT max(query_start) FILTER (WHERE is_probe) - max(query_start) FILTER (WHERE NOT is_probe) > interval '5 s'
		FROM pg_stat_activity, LATERAL (SELECT query LIKE 'SELECT pg_catalog.pg_current_snapshot()::text,%') flags (is_probe)
		WHERE application_name = 'pgfanout apply replica'`, "true")

	f.Publisher.MustExec(t, "SELECT nextval('item_id_seq')") // the first call has logged 32 values
	waitForValue(t, subscriber.Database, "SELECT last_value FROM item_id_seq", "2")

	f.waitForReport(true)
	topology.RequireNoError(t, f.client.WakeAppliers(t.Context(), []string{"replica"}))
	f.waitForReport(false)

	f.waitForReport(true)
	subscriber.MustExec(t, "TRUNCATE item")
	f.RequireState(t, "replica", "blocked")
}

func TestIdleApplierNoticesFailuresAndItsSuccessor(t *testing.T) {
	f := startIdleFixture(t)
	subscriber := f.Subscribers[0]
	requireCommand(t, f.Topology, "wait --timeout 2m", 0)

	f.waitForReport(true)
	locker := subscriber.ConnectForTest(t)
	pgserver.MustExec(t, locker, "BEGIN; LOCK item")
	f.Publisher.MustExec(t, "INSERT INTO item DEFAULT VALUES")
	f.RequireState(t, "replica", "blocked")
	pgserver.MustExec(t, locker, "ROLLBACK")

	f.waitForReport(true)
	subscriber.Server.Pause()
	f.RequireState(t, "replica", "disconnected")
	subscriber.Server.Resume()

	f.waitForReport(true)
	_, err := f.client.RecordPrimary(t.Context(), protocol.PrimaryRequest{SlotRequest: protocol.SlotRequest{Subscription: "replica"}, Epoch: math.MaxInt64})
	topology.RequireNoError(t, err)
	if exitCode, err := subscriber.Applier.Wait(t.Context()); err != nil || exitCode != 4 {
		t.Errorf("expected exit code 4, actual %d and error %v", exitCode, err)
	}
}
