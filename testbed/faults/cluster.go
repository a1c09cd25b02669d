package faults

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"pgfanout/internal/apply"
	"pgfanout/testbed/history"
	"pgfanout/testbed/pgserver"
	"pgfanout/testbed/proxy"
	"pgfanout/testbed/topology"
	"pgfanout/testbed/workload"
)

const (
	standbyName = "standby"
	// paymentPublication is the freight publication with all rows.
	paymentPublication = "analytics"
)

// subscriptions lists the subscribers with their max_connections.
var subscriptions = []struct {
	history.Subscriber
	connectionCount int
}{
	{history.Subscriber{Name: "everything", Publication: history.PublicationAll, IsTwoPhase: true, HasPayments: true}, apply.DefaultMaxConnections},
	{history.Subscriber{Name: "region_1", Publication: history.PublicationRegion1, IsTwoPhase: true}, apply.DefaultMaxConnections},
	{history.Subscriber{Name: "region_2", Publication: history.PublicationRegion2, IsTwoPhase: true}, 2},
	{history.Subscriber{Name: "columns", Publication: history.PublicationColumns}, apply.DefaultMaxConnections},
}

// cluster is a topology in which every connection of a daemon passes through a proxy of its own.
type cluster struct {
	*topology.Topology
	coordinator *topology.Coordinator
	// hosts holds the publisher's servers. A failover replaces one, on the same port.
	hosts []*pgserver.Server
	// publisherDSN selects the primary among hosts, without a proxy.
	publisherDSN string
	// spareAppliers holds a second daemon for each subscriber, which replaces a paused applier.
	spareAppliers []*topology.Daemon
	links         []link
	views         map[string]*topology.Topology // the configuration of each daemon, by path
	volumes       map[*topology.Relay]string    // the mount points of the relays that have one
	logOffsets    map[*topology.Daemon]int      // the checked part of each log
}

// link is the set of connections from one process to another, or to the publisher's hosts.
type link struct {
	name    string
	proxies []*proxy.Proxy
}

func getServerOptions(version int) pgserver.Options {
	return pgserver.Options{Version: version, Settings: map[string]string{
		"fsync": "on", "wal_keep_size": "512MB", "max_wal_size": "256MB", "autovacuum_naptime": "1s", "log_checkpoints": "off",
		"log_min_error_statement": "panic", "max_prepared_transactions": "300",
	}}
}

func createCluster(ctx context.Context, options Options) (_ *cluster, err error) {
	freight, err := workload.Load("freight")
	if err != nil {
		return nil, err
	}
	topologyOptions := topology.Options{
		Binary: options.Binary, RelayCount: options.RelayCount,
		Schema:           freight.Schema + history.GetSchema(history.PublicationAll),
		PublisherSQL:     freight.Seed + freight.Publications + history.PublisherSQL,
		RelayKeys:        topology.Keys{"segment_size": "128KiB", "buffer_size": "1MiB"},
		PublisherOptions: getServerOptions(options.PublisherVersion), SubscriberOptions: getServerOptions(options.SubscriberVersion),
	}
	// A resync can write WAL faster than the recorder reads it.
	topologyOptions.SubscriberOptions.Settings["wal_keep_size"] = "8GB"
	for _, s := range subscriptions {
		subscription := topology.Subscription{
			Name: s.Name, Publications: []string{s.Publication}, Schema: freight.Schema + history.GetSchema(s.Publication),
			Keys: topology.Keys{"two_phase": s.IsTwoPhase, "max_connections": s.connectionCount},
		}
		if s.HasPayments {
			subscription.Publications = append(subscription.Publications, paymentPublication)
		}
		topologyOptions.Subscriptions = append(topologyOptions.Subscriptions, subscription)
	}
	c := &cluster{views: map[string]*topology.Topology{}, volumes: map[*topology.Relay]string{}, logOffsets: map[*topology.Daemon]int{}}
	if c.Topology, err = topology.Create(ctx, topologyOptions); err != nil {
		return nil, err
	}
	if err = errors.Join(c.createHosts(ctx, options.HasStandby), c.mountVolumes()); err == nil {
		err = c.connectDaemons(ctx, options.Seed)
	}
	if err != nil {
		return nil, errors.Join(err, c.close())
	}
	return c, nil
}

func (c *cluster) createHosts(ctx context.Context, hasStandby bool) error {
	primary := c.Publisher.Server
	c.hosts = []*pgserver.Server{primary}
	if hasStandby {
		standby, err := primary.StartStandby(ctx, standbyName, pgserver.Options{})
		if err != nil {
			return err
		}
		c.hosts = append(c.hosts, standby)
		for _, host := range c.hosts {
			for _, sql := range []string{"ALTER SYSTEM SET synchronous_standby_names = " + standbyName, "SELECT pg_reload_conf()"} {
				if err := host.Exec(ctx, "postgres", sql); err != nil {
					return err
				}
			}
		}
	}
	var ports []int
	for _, host := range c.hosts {
		ports = append(ports, host.Port)
	}
	dsn := formatDSN(c.Publisher, ports)
	c.Keys["publisher"], c.publisherDSN = topology.Keys{"dsn": dsn}, dsn+" target_session_attrs=primary"
	return nil
}

func formatDSN(database topology.Database, ports []int) string {
	var hostList, portList []string
	for _, port := range ports {
		hostList, portList = append(hostList, database.Server.Host), append(portList, strconv.Itoa(port))
	}
	return fmt.Sprintf("%s host=%s port=%s", database.GetDSN(), strings.Join(hostList, ","), strings.Join(portList, ","))
}

// addLink starts a proxy for each address and returns their ports.
func (c *cluster) addLink(name string, addresses ...string) (ports []int, err error) {
	c.links = append(c.links, link{name: name})
	added := &c.links[len(c.links)-1]
	for _, address := range addresses {
		started, err := proxy.Start(address)
		if err != nil {
			return nil, err
		}
		added.proxies, ports = append(added.proxies, started), append(ports, started.GetPort())
	}
	return ports, nil
}

func (c *cluster) addPublisherLink(clientName string) (dsn string, err error) {
	var addresses []string
	for _, host := range c.hosts {
		addresses = append(addresses, host.GetAddress())
	}
	ports, err := c.addLink(clientName+" to publisher", addresses...)
	return formatDSN(c.Publisher, ports), err
}

// addView gives a daemon a configuration file in which the other relays have proxied addresses.
func (c *cluster) addView(daemon *topology.Daemon) (*topology.Topology, error) {
	view := &topology.Topology{Keys: maps.Clone(c.Keys), Publisher: c.Publisher}
	for _, relay := range c.Relays {
		seen := *relay
		if relay.Daemon != daemon {
			ports, err := c.addLink(daemon.Name+" to "+relay.Name, relay.Address)
			if err != nil {
				return nil, err
			}
			seen.Address = fmt.Sprintf("127.0.0.1:%d", ports[0])
		}
		view.Relays = append(view.Relays, &seen)
	}
	for _, subscriber := range c.Subscribers {
		seen := *subscriber
		seen.Keys = maps.Clone(subscriber.Keys)
		view.Subscribers = append(view.Subscribers, &seen)
	}
	path := filepath.Join(c.Directory, daemon.Name+".toml")
	daemon.Options.Arguments[len(daemon.Options.Arguments)-1], c.views[path] = path, view
	return view, nil
}

func (c *cluster) connectDaemons(ctx context.Context, seed uint64) error {
	for _, relay := range c.Relays {
		view, err := c.addView(relay.Daemon)
		if err != nil {
			return err
		}
		dsn, err := c.addPublisherLink(relay.Name)
		if err != nil {
			return err
		}
		view.Keys["publisher"] = topology.Keys{"dsn": dsn}
	}
	for index, subscriber := range c.Subscribers {
		view, err := c.addView(subscriber.Applier)
		if err != nil {
			return err
		}
		ports, err := c.addLink(subscriber.Applier.Name+" to subscriber", subscriber.Server.GetAddress())
		if err != nil {
			return err
		}
		view.Subscribers[index].Keys["dsn"] = formatDSN(subscriber.Database, ports)
		c.spareAppliers = append(c.spareAppliers, c.AddDaemon(subscriber.Applier.Name+"-spare", c.Binary, subscriber.Applier.Options.Arguments...))
	}
	dsn, err := c.addPublisherLink("coordinator")
	if err != nil {
		return err
	}
	c.coordinator, err = c.AddCoordinator(ctx, "--publisher", dsn+" target_session_attrs=primary", "--history", c.getPaymentHistoryPath(),
		"--rate", "20", "--abort-share", "0.2", "--verdict-delay-jitter", "1s", "--max-in-doubt", "50", "--concurrency", "2",
		"--seed", strconv.FormatUint(seed, 10))
	return errors.Join(err, c.writeConfigs())
}

func (c *cluster) getPaymentHistoryPath() string { return filepath.Join(c.Directory, "payments.jsonl") }

// setKey sets a top-level key in every daemon's configuration, or removes it if value is empty.
func (c *cluster) setKey(name, value string) error {
	for _, view := range c.views {
		if view.Keys[name] = value; value == "" {
			delete(view.Keys, name)
		}
	}
	return c.writeConfigs()
}

func (c *cluster) writeConfigs() error {
	err := c.WriteConfig()
	for path, view := range c.views {
		err = errors.Join(err, view.WriteConfigTo(path))
	}
	return err
}

func (c *cluster) getHistoryOptions(options Options, twoPhaseShare float64) history.Options {
	historyOptions := history.Options{
		PublisherDSN: c.publisherDSN, Rate: options.Rate, ClientCount: options.ClientCount, TwoPhaseShare: twoPhaseShare,
		MaxVerdictDelay: 4 * time.Second, Seed: options.Seed, CoordinatorHistoryPath: c.getPaymentHistoryPath(),
	}
	for index, subscriber := range c.Subscribers {
		historyOptions.Subscribers = append(historyOptions.Subscribers,
			history.SubscriberOptions{Subscriber: subscriptions[index].Subscriber, DSN: subscriber.GetDSN()})
	}
	return historyOptions
}

// listActiveDaemons returns the daemons that must be running between rounds.
func (c *cluster) listActiveDaemons() []*topology.Daemon {
	daemons := []*topology.Daemon{c.coordinator.Daemon}
	for _, relay := range c.Relays {
		daemons = append(daemons, relay.Daemon)
	}
	for _, subscriber := range c.Subscribers {
		daemons = append(daemons, subscriber.Applier)
	}
	return daemons
}

func (c *cluster) startDaemons() (err error) {
	for _, daemon := range c.listActiveDaemons() {
		err = errors.Join(err, daemon.Start())
	}
	return err
}

func (c *cluster) close() (err error) {
	for _, daemon := range c.ListDaemons() {
		daemon.Kill()
	}
	for _, l := range c.links {
		for _, p := range l.proxies {
			err = errors.Join(err, p.Close())
		}
	}
	for _, host := range c.hosts {
		err = errors.Join(err, host.Close())
	}
	return errors.Join(err, c.unmountVolumes(), c.Close())
}
