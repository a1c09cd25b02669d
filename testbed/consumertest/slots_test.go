package consumertest

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"
	"syscall"
	"testing"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/protocol"
	"pgfanout/testbed/oracle"
	"pgfanout/testbed/pgserver"
	"pgfanout/testbed/topology"
)

func (f *fixture) requireRefusal(client *oracle.Client, command, expectedCode, expectedText string) {
	f.t.Helper()
	_, err := client.RunCommand(f.ctx, command)
	requireErrorCode(f.t, err, expectedCode, expectedText)
}

func TestRelaysShareSlots(t *testing.T) {
	t.Parallel()
	f := createFixture(t, topology.Options{RelayCount: 2})
	f.consumer.Keys["max_slots"] = 2
	f.startRelays()
	first, second := f.Relays[0], f.Relays[1]
	f.createSlot("items")
	temporary := f.connectClient(first)
	f.runCommand(temporary, "CREATE_REPLICATION_SLOT scratch TEMPORARY LOGICAL pgoutput")
	f.Publisher.MustExec(t, "INSERT INTO item VALUES (1)")
	holder := f.startStream("items", 0, textOptions, first)
	f.requireMessages(f.readAll(holder), "B I1 C")
	requireNoError(t, holder.Confirm(f.ctx, holder.SentLSN))
	if slot := f.waitForSlot("items", protocol.StateStreaming, holder.SentLSN); slot.Relay != first.Name {
		t.Fatalf("relay of the slot: expected %s, actual %s", first.Name, slot.Relay)
	}
	for _, relay := range f.Relays {
		client := f.connectClient(relay)
		f.requireRefusal(client, "START_REPLICATION SLOT items LOGICAL 0/0 (proto_version '1', publication_names 'items')", "55006", "is active for a connection to relay relay1")
		f.requireRefusal(client, "DROP_REPLICATION_SLOT scratch", "55006", "is active")
		f.requireRefusal(client, "CREATE_REPLICATION_SLOT third LOGICAL pgoutput", "53400", "already has 2 replication slots")
		f.requireRefusal(client, "DROP_REPLICATION_SLOT absent", "42704", "does not exist")
	}
	if result, err := f.RunCommand(f.ctx, "drop", "reports/items"); err != nil || !strings.Contains(result.Stderr, "a client is streaming") {
		t.Fatalf("drop of a slot in use: %+v, %v", result, err)
	}

	// The second relay takes the slot from one that does not answer. That one ends its stream when it continues.
	f.waitForValue(f.Publisher, "SELECT bool_or(confirmed_lsn >= '"+holder.SentLSN.String()+"') FROM pgfanout.slots WHERE name = 'reports/items'", "true")
	first.Pause()
	successor := f.startStream("items", 0, textOptions, second)
	first.Resume()
	f.Publisher.MustExec(t, "INSERT INTO item VALUES (2)")
	f.requireMessages(f.readAll(successor), "B I2 C")
	if _, err := f.readError(holder); !strings.Contains(err.Error(), "taken over") && !strings.Contains(err.Error(), "has fallen behind") {
		t.Fatalf("the former holder: %v", err)
	}

	first.Kill()
	f.waitForSlotNames("reports/items reports/scratch")
	f.startRelays()
	f.waitForSlotNames("reports/items")
	f.requireRefusal(f.connectClient(first), "CREATE_REPLICATION_SLOT items LOGICAL pgoutput", "42710", "already exists")

	dropper, dropped := f.connectClient(first), make(chan error)
	go func() {
		_, err := dropper.RunCommand(f.ctx, "DROP_REPLICATION_SLOT items WAIT")
		dropped <- err
	}()
	f.waitUntil(func(ctx context.Context) error { // a request is ignored until the command runs
		select {
		case err := <-dropped:
			requireErrorCode(t, err, "57014", "canceling statement")
			return nil
		default:
			return fmt.Errorf("the command continues after a cancel request: %w", dropper.Conn.CancelRequest(ctx))
		}
	})
	var closer sync.WaitGroup
	defer closer.Wait() // the cleanup closes the connection again
	closer.Go(successor.Close)
	f.runCommand(dropper, "DROP_REPLICATION_SLOT items WAIT")
	f.waitForSlotNames("")
}

// A slot's position can be beyond the change log of the relay to which its client moves.
func TestLaggingRelayKeepsSlot(t *testing.T) {
	t.Parallel()
	f := createFixture(t, topology.Options{RelayCount: 2})
	lagging, current := f.Relays[0], f.Relays[1]
	requireNoError(t, lagging.Start())
	client := f.connectClient(lagging)
	f.waitForValue(f.Publisher, "SELECT count(*) FROM pg_stat_replication WHERE state = 'streaming'", "1")
	senderPID, err := topology.QueryValue[int](f.ctx, f.Publisher.GetDSN(), "SELECT pid FROM pg_stat_replication")
	requireNoError(t, err)
	f.startRelays()
	creator := f.connectClient(current)
	requireNoError(t, syscall.Kill(senderPID, syscall.SIGSTOP))
	_, err = creator.RunCommand(f.ctx, "CREATE_REPLICATION_SLOT items LOGICAL pgoutput")
	requireNoError(t, errors.Join(err, client.StartStream(f.ctx, "items", 0, textOptions...), syscall.Kill(senderPID, syscall.SIGCONT)))
	client.Close()
	f.Publisher.MustExec(t, "INSERT INTO item VALUES (1)")
	f.requireMessages(f.readAll(f.startStream("items", 0, textOptions, current)), "B I1 C")
}

// A client that does not read delays neither another stream nor the relay's stop.
func TestStalledClient(t *testing.T) {
	t.Parallel()
	f := startFixture(t, topology.Options{})
	f.createSlot("stalled")
	f.createSlot("reading")
	f.startStream("stalled", 0, textOptions)
	f.Publisher.MustExec(t, "INSERT INTO item VALUES (1, repeat('x', 30000000)), (2, repeat('y', 30000000))")
	f.requireMessages(f.readAll(f.startStream("reading", 0, textOptions)), "B I1 I2 C")
	requireNoError(t, f.Relays[0].Stop(f.ctx))
}

func (f *fixture) readFloorLSN(ctx context.Context) (pg.LSN, error) {
	report, err := f.readStatus(ctx)
	if err != nil {
		return 0, err
	}
	return report.Relays[0].FloorLSN, nil
}

// writeUntilFloor writes rows outside the slice until the relay has deleted its log up to lsn. It calls step between the writes.
func (f *fixture) writeUntilFloor(lsn pg.LSN, step func()) {
	f.t.Helper()
	f.waitUntil(func(ctx context.Context) error {
		f.Publisher.MustExec(f.t, "TRUNCATE secret; INSERT INTO secret SELECT generate_series(1, 5000)")
		step()
		floorLSN, err := f.readFloorLSN(ctx)
		if err == nil && floorLSN < lsn {
			err = fmt.Errorf("floor_lsn: expected at least %s, actual %s", lsn, floorLSN)
		}
		return err
	})
}

func TestRetentionAndLoss(t *testing.T) {
	t.Parallel()
	f := createFixture(t, topology.Options{RelayKeys: topology.Keys{"segment_size": "4KiB"}})
	metricsAddress, err := f.ReserveAddress()
	requireNoError(t, err)
	f.Relays[0].Keys["metrics_address"] = metricsAddress
	f.startRelays()
	f.createSlot("items")
	client := f.startStream("items", 0, textOptions)
	confirmAll := func() {
		f.requireMessages(f.readAll(client), "")
		requireNoError(t, client.Confirm(f.ctx, client.SentLSN))
	}
	f.writeUntilFloor(f.markPosition(), confirmAll)

	// The slot passes a PREPARE, and needs it after the verdict, when nothing else retains it.
	f.Publisher.MustExec(t, "BEGIN; INSERT INTO item VALUES (1); PREPARE TRANSACTION 'pending'")
	preparedLSN := f.markPosition()
	for range 5 {
		f.Publisher.MustExec(t, "TRUNCATE secret; INSERT INTO secret SELECT generate_series(1, 5000)")
		confirmAll()
	}
	requireNoError(t, client.FinishStream(f.ctx))
	f.Publisher.MustExec(t, "COMMIT PREPARED 'pending'")
	verdictLSN := f.markPosition()
	f.waitUntil(func(ctx context.Context) error {
		f.Publisher.MustExec(t, "TRUNCATE secret; INSERT INTO secret SELECT generate_series(1, 5000)")
		if report, err := f.readStatus(ctx); err != nil || report.Relays[0].OldestActiveLSN < verdictLSN || report.Relays[0].CheckpointLSN < verdictLSN {
			return fmt.Errorf("the relay's checkpoint and oldest active LSN are below %s: %w", verdictLSN, err)
		}
		return nil
	})
	if slot := f.waitForSlot("items", protocol.StateDisconnected, preparedLSN); slot.RestartLSN >= preparedLSN {
		t.Fatalf("restart_lsn: expected below the PREPARE's end %s, actual %s", preparedLSN, slot.RestartLSN)
	}
	requireNoError(t, client.StartStream(f.ctx, "items", 0, textOptions...))
	f.requireMessages(f.readAll(client), "B I1 C")
	f.writeUntilFloor(verdictLSN, confirmAll)

	// A client that confirms nothing loses its slot at the limit.
	f.Keys["max_slot_lag"] = "2MiB"
	requireNoError(t, f.WriteConfig())
	f.Publisher.MustExec(t, "TRUNCATE secret; INSERT INTO secret SELECT generate_series(1, 40000)")
	_, err = f.readError(client)
	requireErrorCode(t, err, "55000", "exceeds max_slot_lag")
	f.writeUntilFloor(f.markPosition(), func() {})
	requireErrorCode(t, f.connectClient().StartStream(f.ctx, "items", 0, textOptions...), "55000", `replication slot "items" is lost`)
	if result, err := f.RunCommand(f.ctx, "status", "reports"); err != nil || result.ExitCode != 3 || !strings.Contains(result.Stdout, "pgfanout drop reports/items") {
		t.Fatalf("status of a lost slot: %+v, %v", result, err)
	}
	response, err := http.Get("http://" + metricsAddress + "/metrics")
	requireNoError(t, err)
	defer response.Body.Close()
	metrics, err := io.ReadAll(response.Body)
	requireNoError(t, err)
	for _, expected := range []string{`pgfanout_slot_state{state="lost",subscription="reports/items"} 1`, `pgfanout_relay_consumer_connections{consumer="reports"} 1`} {
		if !strings.Contains(string(metrics), expected) {
			t.Errorf("the metrics lack %s", expected)
		}
	}
	f.MustRunCommand(t, "drop", "reports/items")
	f.createSlot("items")
}

// addStandby lists a new standby in the DSNs of the publisher and the consumer, before the relays start.
func (f *fixture) addStandby() *pgserver.Server {
	primary := f.Publisher.Server
	standby, err := primary.StartStandby(f.ctx, "standby", pgserver.Options{})
	requireNoError(f.t, err)
	standby.CloseAfterTest(f.t)
	dsn := fmt.Sprintf("%s host=%s,%s port=%d,%d", f.Publisher.GetDSN(), primary.Host, standby.Host, primary.Port, standby.Port)
	f.Keys["publisher"], f.consumer.Keys["dsn"] = topology.Keys{"dsn": dsn}, dsn+" user="+f.consumer.Name
	return standby
}

// waitUntilStandbyIsReady waits until the standby has all WAL so far, and each relay's physical slot.
func (f *fixture) waitUntilStandbyIsReady(standby *pgserver.Server) {
	f.t.Helper()
	f.waitForValue(topology.Database{Server: standby, DatabaseName: f.Publisher.DatabaseName},
		fmt.Sprintf("SELECT pg_last_wal_replay_lsn() >= '%s' AND count(*) = %d FROM pg_replication_slots", f.markPosition(), len(f.Relays)), "true")
}

func TestAsynchronousFailoverLosesOnlyAffectedSlots(t *testing.T) {
	t.Parallel()
	for _, restartsRelay := range []bool{false, true} {
		t.Run(fmt.Sprint("restartsRelay=", restartsRelay), func(t *testing.T) {
			t.Parallel()
			f := createFixture(t, topology.Options{})
			standby := f.addStandby()
			f.startRelays()
			f.createSlot("ahead")
			f.createSlot("behind")
			f.Publisher.MustExec(t, "INSERT INTO item VALUES (1)")
			client := f.startStream("ahead", 0, textOptions)
			f.waitUntilStandbyIsReady(standby)
			requireNoError(t, standby.Stop(f.ctx))
			f.Publisher.MustExec(t, "INSERT INTO item VALUES (2)")
			f.requireMessages(f.readAll(client), "B I1 C B I2 C")
			f.Publisher.Server.Kill()
			// A relay that has restarted knows only the position that the client requests.
			requestedLSN, expectedReason := pg.LSN(0), "a failover or a restore of the publisher erased it"
			if restartsRelay {
				f.Relays[0].Kill()
				requestedLSN, expectedReason = client.SentLSN, "is not part of the publisher's history"
			}
			requireNoError(t, standby.Start(f.ctx))
			requireNoError(t, standby.Promote(f.ctx))
			f.Publisher.Server = standby
			f.Publisher.MustExec(t, "INSERT INTO item VALUES (3); INSERT INTO secret SELECT generate_series(1, 5000)")
			f.startRelays()
			f.requireMessages(f.readAll(f.startStream("behind", 0, textOptions)), "B I1 C B I3 C")
			requireErrorCode(t, f.connectClient().StartStream(f.ctx, "ahead", requestedLSN, textOptions...), "55000", expectedReason)
			f.waitForSlot("ahead", protocol.StateLost, 0)
		})
	}
}

// A restarted relay releases the slots of its earlier process. It must keep a slot that another relay has taken meanwhile, even if that relay does not answer.
func TestRestartedRelayReleasesOnlyItsOwnSlots(t *testing.T) {
	t.Parallel()
	f := startFixture(t, topology.Options{RelayCount: 2})
	for _, name := range []string{"first", "second"} {
		f.createSlot(name)
		f.startStream(name, 0, textOptions, f.Relays[0])
	}
	f.Relays[0].Kill()
	f.Relays[1].Kill()
	takeover := f.Publisher.ConnectForTest(t)
	pgserver.MustExec(t, takeover, "BEGIN; UPDATE pgfanout.slots SET lost_reason = replace(lost_reason, 'relay1', 'relay2') WHERE name = 'reports/first'")
	requireNoError(t, f.Relays[0].Start())
	f.waitForValue(f.Publisher, "SELECT EXISTS (SELECT FROM pg_stat_activity WHERE wait_event = 'transactionid')", "true")
	pgserver.MustExec(t, takeover, "COMMIT")
	// The relay releases the slots in the order of their names.
	const holderSQL = `SELECT substring(lost_reason, '"relay":"(\w+)"') FROM pgfanout.slots WHERE name = `
	f.waitForValue(f.Publisher, holderSQL+"'reports/second'", "")
	if actual := f.Publisher.MustQueryText(t, holderSQL+"'reports/first'"); actual != "relay2" {
		t.Fatalf("holder of slot first: expected relay2, actual %q", actual)
	}
}
