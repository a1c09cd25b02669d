package relay_test

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/config"
	"pgfanout/internal/protocol"
	"pgfanout/internal/protocol/credential"
	"pgfanout/testbed/topology"
)

const itemSchema = `CREATE TABLE item (id serial PRIMARY KEY, payload text); CREATE TABLE extra (id int PRIMARY KEY, payload text)`

var requireNoError = topology.RequireNoError

// newItemOptions describes a topology whose subscriptions all receive the table item.
func newItemOptions(subscriptionNames ...string) topology.Options {
	options := topology.Options{
		Schema: itemSchema, PublisherSQL: "CREATE PUBLICATION items FOR TABLE item", RelayKeys: topology.Keys{"segment_size": "64KiB"},
	}
	for _, name := range subscriptionNames {
		options.Subscriptions = append(options.Subscriptions, topology.Subscription{Name: name, Publications: []string{"items"}})
	}
	return options
}

// insertItems commits transactionCount transactions, each of which adds about 25 KiB to the change log.
func insertItems(t *testing.T, database topology.Database, transactionCount int) {
	t.Helper()
	conn := database.ConnectForTest(t)
	for range transactionCount {
		_, err := conn.Exec(t.Context(), `INSERT INTO item (payload) SELECT md5(random()::text) FROM generate_series(1, 1000)`)
		requireNoError(t, err)
	}
	requireNoError(t, conn.Close(t.Context()))
}

func waitUntil(t testing.TB, check func(context.Context) error) {
	t.Helper()
	requireNoError(t, topology.WaitUntil(t.Context(), check))
}

func waitForQuery(t testing.TB, database topology.Database, expected, sql string) {
	t.Helper()
	waitUntil(t, func(ctx context.Context) error {
		actual, err := topology.QueryValue[string](ctx, database.GetDSN(), "SELECT ("+sql+")::text")
		if err == nil && actual != expected {
			err = fmt.Errorf("%s: expected %s, actual %s", sql, expected, actual)
		}
		return err
	})
}

func markPosition(t testing.TB, top *topology.Topology) pg.LSN {
	t.Helper()
	lsn, err := top.MarkPosition(t.Context())
	requireNoError(t, err)
	return lsn
}

func newClient(t testing.TB, cfg *config.Config, address string, identity credential.Identity) *protocol.Client {
	t.Helper()
	client, err := protocol.NewClient(cfg, &config.Relay{Name: "tested", Address: address}, identity)
	requireNoError(t, err)
	t.Cleanup(client.Close)
	return client
}

// waitForStatus waits until a relay's own status satisfies isExpected, and returns that status.
func waitForStatus(t testing.TB, relay *topology.Relay, description string, isExpected func(*protocol.Status) bool) (status *protocol.Status) {
	t.Helper()
	client := newClient(t, &config.Config{}, relay.Address, credential.Identity{})
	waitUntil(t, func(ctx context.Context) (err error) {
		if status, err = client.GetStatus(ctx); err == nil && !isExpected(status) {
			err = fmt.Errorf("%s: expected %s, actual %+v", relay.Name, description, *status)
		}
		return err
	})
	return status
}

// waitForCheckpoint waits until the relays have durably stored everything that the publisher has committed.
func waitForCheckpoint(t testing.TB, top *topology.Topology, relays ...*topology.Relay) {
	t.Helper()
	lsn := markPosition(t, top)
	for _, relay := range relays {
		waitForStatus(t, relay, "a checkpoint at "+lsn.String(), func(status *protocol.Status) bool {
			return status.Relay.State == protocol.RelayStreaming && status.Relay.CheckpointLSN >= lsn
		})
	}
}

func waitForError(t *testing.T, relay *topology.Relay, expected string) {
	t.Helper()
	waitForStatus(t, relay, "the error "+expected, func(status *protocol.Status) bool { return strings.Contains(status.Relay.Error, expected) })
}

// requireLost waits until the publisher's table records the loss, and until the applier has exited for it.
func requireLost(t *testing.T, top *topology.Topology, subscriber *topology.Subscriber, expectedReason string) {
	t.Helper()
	requireNoError(t, subscriber.Applier.Start())
	waitForQuery(t, top.Publisher, "lost", "SELECT state FROM pgfanout.slots WHERE name = "+pg.QuoteLiteral(subscriber.Name))
	requireContains(t, top.RequireState(t, subscriber.Name, "lost").Error, expectedReason)
	if exitCode, err := subscriber.Applier.Wait(t.Context()); exitCode != 3 {
		t.Fatalf("exit code of the lost applier: expected 3, actual %d, error %v", exitCode, err)
	}
}

// requireUnstoredLoss waits until status shows a loss, and checks that wait fails with it, that the applier waits, and that the publisher's table does not have it.
func requireUnstoredLoss(t *testing.T, top *topology.Topology, subscriber *topology.Subscriber, expectedReason string) {
	t.Helper()
	requireNoError(t, subscriber.Applier.Start())
	reason := top.RequireState(t, subscriber.Name, "lost").Error
	requireContains(t, reason, expectedReason)
	requireContains(t, reason, "nothing is discarded yet")
	if result, err := top.RunCommand(t.Context(), "wait", subscriber.Name, "--timeout", "1s"); err != nil || result.ExitCode == 0 || !subscriber.Applier.IsRunning() {
		t.Fatalf("expected a failure of wait and a running applier, actual %+v, error %v, applier's log:\n%s", result, err, subscriber.Applier.ReadLogTail())
	}
	if state := top.Publisher.MustQueryText(t, "SELECT state FROM pgfanout.slots WHERE name = $1", subscriber.Name); state == "lost" {
		t.Fatalf("slot %s: expected no stored loss, actual state %s", subscriber.Name, state)
	}
}

func resyncSubscriber(t *testing.T, top *topology.Topology, subscriber *topology.Subscriber) {
	t.Helper()
	top.MustRunCommand(t, "resync", subscriber.Name)
	requireNoError(t, subscriber.Applier.Start())
	top.RequireConverged(t, subscriber)
}

// requireFirstGeneration fails if a slot was replaced or lost.
func requireFirstGeneration(t *testing.T, top *topology.Topology, subscribers ...*topology.Subscriber) {
	t.Helper()
	for _, subscriber := range subscribers {
		waitForQuery(t, top.Publisher, "active", "SELECT state FROM pgfanout.slots WHERE name = "+pg.QuoteLiteral(subscriber.Name))
		generations := map[string]bool{}
		pattern := regexp.MustCompile(`stream started.* subscription=` + subscriber.Name + ` generation=(\d+)`)
		replacementPattern := regexp.MustCompile(`slot is replaced.* subscription=` + subscriber.Name + ` .*`)
		for _, daemon := range top.ListDaemons() {
			if line := replacementPattern.FindString(daemon.ReadLog()); line != "" {
				t.Fatalf("%s logged: %s", daemon.Name, line)
			}
			for _, match := range pattern.FindAllStringSubmatch(daemon.ReadLog(), -1) {
				generations[match[1]] = true
			}
		}
		if expected := fmt.Sprint(readGeneration(t, top, subscriber.Name)); len(generations) != 1 || !generations[expected] {
			t.Fatalf("streams of %s: expected only generation %s, actual %v", subscriber.Name, expected, generations)
		}
	}
}

func readGeneration(t testing.TB, top *topology.Topology, name string) protocol.Generation {
	t.Helper()
	generation, err := topology.QueryValue[int64](t.Context(), top.Publisher.GetDSN(), "SELECT generation FROM pgfanout.slots WHERE name = "+pg.QuoteLiteral(name))
	requireNoError(t, err)
	return protocol.Generation(generation)
}

func requireContains(t *testing.T, text, expected string) {
	t.Helper()
	if !strings.Contains(text, expected) {
		t.Fatalf("expected text that contains %q, actual %q", expected, text)
	}
}

// waitForConfirmation waits until a slot has confirmed everything that the publisher has committed.
func waitForConfirmation(t *testing.T, top *topology.Topology, subscriber *topology.Subscriber) {
	t.Helper()
	waitForQuery(t, top.Publisher, "true", fmt.Sprintf("SELECT confirmed_lsn >= '%s' FROM pgfanout.slots WHERE name = '%s'", markPosition(t, top), subscriber.Name))
}

func stopApplier(t *testing.T, top *topology.Topology, subscriber *topology.Subscriber) {
	t.Helper()
	waitForConfirmation(t, top, subscriber)
	requireNoError(t, subscriber.Applier.Stop(t.Context()))
}

// corruptSegment inverts bytes in the middle of the middle segment of a stopped relay.
func corruptSegment(t *testing.T, relay *topology.Relay) {
	t.Helper()
	paths, err := filepath.Glob(filepath.Join(relay.DataDirectory, "log", "*.segment"))
	if err != nil || len(paths) < 3 {
		t.Fatalf("segments: expected at least 3, actual %d, error %v", len(paths), err)
	}
	data, err := os.ReadFile(paths[len(paths)/2])
	requireNoError(t, err)
	for index := range 8 {
		data[len(data)/2+index] ^= 0xFF
	}
	requireNoError(t, os.WriteFile(paths[len(paths)/2], data, 0o600))
}

// recycleWAL makes the publisher remove all WAL that no slot within max_slot_wal_keep_size retains.
func recycleWAL(t *testing.T, top *topology.Topology) {
	t.Helper()
	for range 4 {
		markPosition(t, top)
		top.Publisher.MustExec(t, "SELECT pg_switch_wal()")
	}
	top.Publisher.MustExec(t, "CHECKPOINT")
}

func alterSystem(t testing.TB, database topology.Database, name, value string) {
	t.Helper()
	database.MustExec(t, "ALTER SYSTEM SET "+name+" = "+pg.QuoteLiteral(value))
	database.MustExec(t, "SELECT pg_reload_conf()")
}

func waitForLog(t *testing.T, relay *topology.Relay, expected string) {
	t.Helper()
	waitUntil(t, func(context.Context) error {
		if !strings.Contains(relay.ReadLog(), expected) {
			return fmt.Errorf("the log of %s lacks %q", relay.Name, expected)
		}
		return nil
	})
}
