package faults

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"pgfanout/testbed/pgserver"
	"pgfanout/testbed/topology"
)

const standbyName = "standby"

// hostPair is the two servers of a database. The one that is not the primary is a standby or stopped.
type hostPair struct {
	database *topology.Database // its Server is the primary
	servers  [2]*pgserver.Server
}

// createHostPair leaves the second server stopped.
func (c *cluster) createHostPair(ctx context.Context, database *topology.Database, options pgserver.Options) (*hostPair, error) {
	server, err := c.StartServer(ctx, options)
	if err != nil {
		return nil, err
	}
	pair := &hostPair{database: database, servers: [2]*pgserver.Server{database.Server, server}}
	return pair, pair.removeStandby()
}

func (c *cluster) listHostPairs() []*hostPair {
	return append([]*hostPair{c.publisherHosts}, c.subscriberHosts...)
}

func (p *hostPair) getPrimary() *pgserver.Server { return p.database.Server }

func (p *hostPair) getStandby() *pgserver.Server {
	if p.servers[0] == p.getPrimary() {
		return p.servers[1]
	}
	return p.servers[0]
}

func (p *hostPair) listAddresses() []string {
	return []string{p.servers[0].GetAddress(), p.servers[1].GetAddress()}
}

// getDSN lists both servers, without a proxy.
func (p *hostPair) getDSN() string { return p.formatDSN([]int{p.servers[0].Port, p.servers[1].Port}) }

func (p *hostPair) formatDSN(ports []int) string {
	server := p.servers[0]
	return fmt.Sprintf("%s host=%s,%[2]s port=%d,%d", server.GetDSN(p.database.DatabaseName), server.Host, ports[0], ports[1])
}

func (p *hostPair) removeStandby() error {
	p.getStandby().Kill()
	return os.RemoveAll(p.getStandby().DataDirectory)
}

// rebuildStandby starts the standby on a new base backup.
func (p *hostPair) rebuildStandby(ctx context.Context) error {
	standby := p.getStandby()
	if err := p.removeStandby(); err != nil {
		return err
	}
	path, err := p.getPrimary().Backup(ctx, standbyName)
	if err != nil {
		return err
	}
	if err := errors.Join(os.WriteFile(filepath.Join(path, "standby.signal"), nil, 0o644), os.Rename(path, standby.DataDirectory)); err != nil {
		return err
	}
	standby.SetSetting("primary_conninfo", p.getPrimary().GetDSN("postgres")+" application_name="+standbyName)
	return standby.Start(ctx)
}

// failOver kills the primary and promotes the standby, which it starts if necessary.
func (p *hostPair) failOver(ctx context.Context) error {
	p.getPrimary().Kill()
	p.database.Server = p.getStandby()
	if err := p.getPrimary().Start(ctx); err != nil {
		return err
	}
	return p.getPrimary().Promote(ctx)
}

// setSynchronousStandby sets the primary's synchronous_standby_names.
func (p *hostPair) setSynchronousStandby(ctx context.Context, name string) error {
	if err := p.database.Exec(ctx, "ALTER SYSTEM SET synchronous_standby_names = '"+name+"'"); err != nil {
		return err
	}
	return p.database.Exec(ctx, "SELECT pg_reload_conf()")
}

// synchronizeStandby returns when the standby is synchronous and has every commit.
func (p *hostPair) synchronizeStandby(ctx context.Context) error {
	if err := p.setSynchronousStandby(ctx, standbyName); err != nil {
		return err
	}
	err := topology.WaitUntil(ctx, func(ctx context.Context) error {
		_, err := topology.QueryValue[int](ctx, p.database.GetDSN(), "SELECT pid FROM pg_stat_replication WHERE sync_state = 'sync'")
		return err
	})
	// Commits wait only after the checkpointer has read the setting.
	return errors.Join(err, p.database.Exec(ctx, "CHECKPOINT"), p.database.Exec(ctx, "SELECT pg_logical_emit_message(true, 'faults', '')"))
}
