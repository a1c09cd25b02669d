// Package patroni runs clusters under Patroni, for the tests with the build tag patroni. It needs the programs patroni, patronictl and etcd.
package patroni

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"pgfanout/testbed/pgserver"
	"pgfanout/testbed/topology"
)

// serverVersion is supported by every release of Patroni that a distribution has.
const serverVersion = 15

const configFormat = `
scope: %s
name: %s
restapi: {listen: "%s", connect_address: "%[3]s"}
etcd3: {host: "%s"}
bootstrap:
  dcs:
    loop_wait: 1
    retry_timeout: 8
    ttl: 20
    %s
  initdb: [{auth: trust}, {encoding: UTF8}, no-sync]
postgresql:
  listen: "%s"
  connect_address: "%[6]s"
  data_dir: %s/data
  pgpass: %[7]s/pgpass
  bin_dir: %s
  authentication: {superuser: {username: postgres}, replication: {username: replicator}}
  parameters: {unix_socket_directories: "", fsync: "off", shared_buffers: 32MB}
`

// Cluster is one scope of Patroni.
type Cluster struct {
	T           *testing.T
	Topology    *topology.Topology // owns the processes
	Scope       string
	EtcdAddress string
	// Settings is the initial dynamic configuration, in YAML.
	Settings string

	configPath string
}

// Member is a Patroni process and its server.
type Member struct {
	*topology.Daemon
	Server *pgserver.Server // has only the address
}

func reservePort(t *testing.T) *pgserver.Port {
	port, err := pgserver.ReservePort()
	topology.RequireNoError(t, err)
	t.Cleanup(port.Release)
	return port
}

// StartEtcd returns the address for clients.
func StartEtcd(t *testing.T, top *topology.Topology) string {
	address, peerURL := reservePort(t).GetAddress(), "http://"+reservePort(t).GetAddress()
	topology.RequireNoError(t, top.AddDaemon("etcd", "etcd", "--data-dir", filepath.Join(top.Directory, "etcd"),
		"--listen-client-urls", "http://"+address, "--advertise-client-urls", "http://"+address,
		"--listen-peer-urls", peerURL, "--initial-advertise-peer-urls", peerURL, "--initial-cluster", "default="+peerURL).Start())
	return address
}

// StartMember returns once the member accepts connections. The first member is the leader.
func (c *Cluster) StartMember(name string) *Member {
	t := c.T
	t.Helper()
	directory, err := os.MkdirTemp("", "pgfanout-patroni-")
	topology.RequireNoError(t, err)
	t.Cleanup(func() { topology.RequireNoError(t, os.RemoveAll(directory)) })
	topology.RequireNoError(t, pgserver.MakeDirectory(directory))
	binaries, err := pgserver.FindBinaries(serverVersion)
	topology.RequireNoError(t, err)
	port := reservePort(t)
	c.configPath = filepath.Join(directory, "patroni.yml")
	text := fmt.Appendf(nil, configFormat, c.Scope, name, reservePort(t).GetAddress(), c.EtcdAddress, strings.ReplaceAll(c.Settings, "\n", "\n    "), port.GetAddress(), directory, binaries)
	topology.RequireNoError(t, os.WriteFile(c.configPath, text, 0o644))

	member := &Member{Daemon: c.Topology.AddDaemon("patroni-"+name, "patroni", c.configPath), Server: &pgserver.Server{
		Host: "127.0.0.1", Port: port.Number, BinaryDirectory: binaries, DataDirectory: filepath.Join(directory, "data"),
	}}
	member.Options.Directory = directory
	member.Options.Credential, err = pgserver.GetCredential()
	topology.RequireNoError(t, errors.Join(err, member.Start()))
	t.Cleanup(func() { _ = member.Crash(context.Background()) }) // the server may have stopped
	member.WaitUntilTrue(t, "SELECT EXISTS (SELECT FROM pg_roles WHERE rolname = 'replicator')")
	return member
}

// RunPatronictl repeats a command until it succeeds.
func (c *Cluster) RunPatronictl(input string, arguments ...string) {
	c.T.Helper()
	topology.RequireNoError(c.T, topology.WaitUntil(c.T.Context(), func(ctx context.Context) error {
		command := exec.CommandContext(ctx, "patronictl", append([]string{"-c", c.configPath}, arguments...)...)
		command.Stdin = strings.NewReader(input)
		if output, err := command.CombinedOutput(); err != nil || strings.Contains(string(output), "failed") {
			return fmt.Errorf("patronictl %s: error %w, output %s", arguments[0], err, output)
		}
		return nil
	}))
}

// WaitUntilTrue repeats a query on the member's database "postgres".
func (m *Member) WaitUntilTrue(t *testing.T, query string) {
	t.Helper()
	topology.RequireNoError(t, topology.WaitUntil(t.Context(), func(ctx context.Context) error {
		isTrue, err := topology.QueryValue[bool](ctx, m.Server.GetDSN("postgres"), query)
		if err == nil && !isTrue {
			err = fmt.Errorf("%s: false: %s", m.Name, query)
		}
		return err
	}))
}

// Crash ends Patroni and its server without a checkpoint, as the loss of their machine does.
func (m *Member) Crash(ctx context.Context) error {
	m.Kill()
	_, err := m.Server.RunProgram(ctx, "pg_ctl", "stop", "--mode", "immediate", "--pgdata", m.Server.DataDirectory)
	return err
}
