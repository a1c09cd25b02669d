//go:build patroni

package relay_test

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"pgfanout/testbed/pgserver"
	"pgfanout/testbed/topology"
)

const patroniConfig = `
scope: publisher
name: %s
restapi: {listen: "%s", connect_address: "%[2]s"}
etcd3: {host: "%s"}
bootstrap:
  dcs:
    loop_wait: 1
    postgresql: {parameters: {wal_level: logical, max_slot_wal_keep_size: 1GB, wal_keep_size: 16MB, fsync: "off"}}
  initdb: [{auth: trust}, {encoding: UTF8}, no-sync]
postgresql:
  listen: "%s"
  connect_address: "%[4]s"
  data_dir: %s/data
  pgpass: %[5]s/pgpass
  bin_dir: %s
  authentication: {superuser: {username: postgres}, replication: {username: replicator}}
  parameters: {unix_socket_directories: ""}
`

func reservePort(t *testing.T) *pgserver.Port {
	t.Helper()
	port, err := pgserver.ReservePort()
	requireNoError(t, err)
	t.Cleanup(port.Release)
	return port
}

// startPatroniMember returns a member's database "postgres" and its configuration file, once it accepts connections.
func startPatroniMember(t *testing.T, top *topology.Topology, name, etcdAddress string) (topology.Database, string) {
	t.Helper()
	directory, err := os.MkdirTemp("", "pgfanout-patroni-")
	requireNoError(t, err)
	t.Cleanup(func() { requireNoError(t, os.RemoveAll(directory)) })
	requireNoError(t, pgserver.MakeDirectory(directory))
	binaries, err := pgserver.FindBinaries(15)
	requireNoError(t, err)
	port := reservePort(t)
	configPath := filepath.Join(directory, "patroni.yml")
	text := fmt.Appendf(nil, patroniConfig, name, reservePort(t).GetAddress(), etcdAddress, port.GetAddress(), directory, binaries)
	requireNoError(t, os.WriteFile(configPath, text, 0o644))

	member := top.AddDaemon(name, "patroni", configPath)
	member.Options.Directory = directory
	member.Options.Credential, err = pgserver.GetCredential()
	requireNoError(t, err)
	requireNoError(t, member.Start())
	t.Cleanup(func() { requireNoError(t, member.Stop(context.Background())) })
	database := topology.Database{Server: &pgserver.Server{Host: "127.0.0.1", Port: port.Number}, DatabaseName: "postgres"}
	waitForQuery(t, database, "1", "SELECT count(*) FROM pg_roles WHERE rolname = 'replicator'")
	return database, configPath
}

// runPatronictl repeats a command until it succeeds.
func runPatronictl(t *testing.T, configPath, input string, arguments ...string) {
	t.Helper()
	waitUntil(t, func(ctx context.Context) error {
		command := exec.CommandContext(ctx, "patronictl", append([]string{"-c", configPath}, arguments...)...)
		command.Stdin = strings.NewReader(input)
		if output, err := command.CombinedOutput(); err != nil || strings.Contains(string(output), "failed") {
			return fmt.Errorf("patronictl %s: error %w, output %s", arguments[0], err, output)
		}
		return nil
	})
}

func waitForPatroniCycles(t *testing.T, member topology.Database) {
	t.Helper()
	waitForQuery(t, member, "true", "now() > '"+member.MustQueryText(t, "SELECT now() + interval '5s'")+"'")
}

func TestPatroniSwitchoverWhileRelayIsStopped(t *testing.T) {
	t.Parallel()
	for name, appliesFix := range map[string]bool{"with the fix of check": true, "without it": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			options := newItemOptions("copy")
			top := topology.CreateForTest(t, options)
			relay := top.Relays[0]
			subscriber := top.Subscribers[0]
			etcdAddress := reservePort(t).GetAddress()
			peerURL := "http://" + reservePort(t).GetAddress()
			requireNoError(t, top.AddDaemon("etcd", "etcd", "--data-dir", filepath.Join(top.Directory, "etcd"),
				"--listen-client-urls", "http://"+etcdAddress, "--advertise-client-urls", "http://"+etcdAddress,
				"--listen-peer-urls", peerURL, "--initial-advertise-peer-urls", peerURL, "--initial-cluster", "default="+peerURL).Start())
			leader, configPath := startPatroniMember(t, top, "first", etcdAddress)
			replica, _ := startPatroniMember(t, top, "second", etcdAddress)
			leader.MustExec(t, options.Schema+";"+options.PublisherSQL)
			top.Publisher = leader
			setPublisherDSN(t, top, getFailoverDSN(top, replica.Server))

			fix := regexp.MustCompile(`ignore_slots: \[.*\]`).FindString(top.MustRunCommand(t, "check"))
			requireContains(t, fix, "pgfanout_relay1_")
			if appliesFix {
				runPatronictl(t, configPath, fix, "edit-config", "--force", "--quiet", "--apply", "-")
			}
			requireNoError(t, top.StartDaemons(t.Context()))
			waitForPatroniCycles(t, leader)
			waitForCheckpoint(t, top, relay)
			relay.Kill()
			insertItems(t, leader, 5)
			runPatronictl(t, configPath, "", "switchover", "--force", "--candidate", "second")
			waitForQuery(t, replica, "false", "pg_is_in_recovery()")
			top.Publisher = replica
			waitForPatroniCycles(t, replica)
			waitForQuery(t, replica, fmt.Sprint(appliesFix), "EXISTS (SELECT FROM pg_replication_slots WHERE slot_name LIKE 'pgfanout%')")
			for range 3 {
				recycleWAL(t, top)
				waitForQuery(t, replica, "true", fmt.Sprintf("SELECT restart_lsn >= '%s' FROM pg_replication_slots WHERE slot_name = 'first'", markPosition(t, top)))
			}

			requireNoError(t, relay.Start())
			if appliesFix {
				top.RequireConverged(t)
				requireFirstGeneration(t, top, subscriber)
			} else {
				requireUnstoredLoss(t, top, subscriber, "ignore_slots")
				resyncSubscriber(t, top, subscriber)
			}
		})
	}
}
