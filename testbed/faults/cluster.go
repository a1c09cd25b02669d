package faults

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"path/filepath"
	"strconv"
	"time"

	"golang.org/x/sync/errgroup"

	"pgfanout/testbed/history"
	"pgfanout/testbed/pgserver"
	"pgfanout/testbed/proxy"
	"pgfanout/testbed/topology"
	"pgfanout/testbed/workload"
)

// cluster is a topology in which every connection of a daemon passes through a proxy of its own.
type cluster struct {
	*topology.Topology
	coordinator     *topology.Coordinator
	freight         *workload.Workload
	subscriptions   []subscription
	publisherHosts  *hostPair
	subscriberHosts []*hostPair
	// publisherDSN selects the primary, without a proxy.
	publisherDSN string
	// spareAppliers holds a second daemon for each subscriber, which replaces a paused applier.
	spareAppliers   []*topology.Daemon
	standbyAppliers [][]*topology.Daemon // two for each subscriber
	links           []link
	subscriberLinks []link                        // from each applier to its subscriber
	views           map[string]*topology.Topology // the configuration of each daemon, by path
	volumes         map[*topology.Relay]string    // the mount points of the relays that have one
	logOffsets      map[*topology.Daemon]int      // the checked part of each log
}

// link is the set of connections from one process to another, or to the hosts of a database.
type link struct {
	name    string
	proxies []*proxy.Proxy
}

func (l link) updateProxies(update func(*proxy.Proxy)) {
	for _, p := range l.proxies {
		update(p)
	}
}

func getServerOptions(version int, walKeepSize string) pgserver.Options {
	return pgserver.Options{Version: version, Settings: map[string]string{
		"fsync": "on", "wal_keep_size": walKeepSize, "max_wal_size": "256MB", "autovacuum_naptime": "1s", "log_checkpoints": "off",
		"log_min_error_statement": "panic", "max_prepared_transactions": "300", "wal_retrieve_retry_interval": "100ms",
	}}
}

func createCluster(ctx context.Context, options Options) (_ *cluster, err error) {
	c := &cluster{
		subscriptions: listSubscriptions(options),
		views:         map[string]*topology.Topology{}, volumes: map[*topology.Relay]string{}, logOffsets: map[*topology.Daemon]int{},
	}
	c.freight, err = workload.Load("freight")
	if err != nil {
		return nil, err
	}
	commonSQL := "CREATE ROLE " + roleName + " SUPERUSER LOGIN;\n" + c.freight.Schema
	topologyOptions := topology.Options{
		Binary: cmp.Or(options.PreviousBinary, options.Binary), RelayCount: options.RelayCount,
		Schema:           commonSQL + history.GetSchema(history.PublicationAll),
		PublisherSQL:     c.freight.Seed + c.freight.Publications + history.PublisherSQL,
		RelayKeys:        topology.Keys{"segment_size": "128KiB", "buffer_size": "1MiB"},
		PublisherOptions: getPublisherOptions(options.PublisherVersion),
		// A resync can write WAL faster than the recorder reads it.
		SubscriberOptions: getServerOptions(options.SubscriberVersion, "8GB"),
	}
	for _, s := range c.subscriptions {
		topologyOptions.Subscriptions = append(topologyOptions.Subscriptions, topology.Subscription{
			Name: s.Name, Publications: s.listPublications(), Schema: commonSQL + history.GetSchema(s.Publication) + options.getTriggersSQL(s.Name), Keys: s.keys,
		})
	}
	c.Topology, err = topology.Create(ctx, topologyOptions)
	if err != nil {
		return nil, err
	}
	err = errors.Join(c.createHosts(ctx, topologyOptions), c.mountVolumes())
	if err == nil && options.HasStandby {
		// The standby inherits the setting, so it acknowledges no commit between its promotion and its own standby's start.
		hosts := c.publisherHosts
		err = errors.Join(hosts.setSynchronousStandby(ctx, standbyName), hosts.rebuildStandby(ctx), hosts.synchronizeStandby(ctx))
	}
	if err == nil && options.HasAdoption {
		err = c.startBuiltinSubscription(ctx)
	}
	if err == nil {
		err = c.connectDaemons(ctx, options)
	}
	if err != nil {
		return nil, errors.Join(err, c.close())
	}
	return c, nil
}

func (c *cluster) createHosts(ctx context.Context, options topology.Options) error {
	var group errgroup.Group
	group.Go(func() (err error) {
		c.publisherHosts, err = c.createHostPair(ctx, &c.Publisher, options.PublisherOptions)
		return err
	})
	c.subscriberHosts = make([]*hostPair, len(c.Subscribers))
	for index, subscriber := range c.Subscribers {
		group.Go(func() (err error) {
			c.subscriberHosts[index], err = c.createHostPair(ctx, &subscriber.Database, options.SubscriberOptions)
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	c.Keys["publisher"] = topology.Keys{"dsn": selectRole(c.publisherHosts.getDSN())}
	c.publisherDSN = c.publisherHosts.getDSN() + " target_session_attrs=primary"
	for index, subscriber := range c.Subscribers {
		subscriber.Keys["dsn"] = selectRole(c.subscriberHosts[index].getDSN())
	}
	return nil
}

func selectRole(dsn string) string { return dsn + " user=" + roleName }

// addLink starts a proxy for each address and returns their ports.
func (c *cluster) addLink(name string, addresses ...string) (ports []int, err error) {
	c.links = append(c.links, link{name: name})
	added := &c.links[len(c.links)-1]
	for _, address := range addresses {
		started, err := proxy.Start(address)
		if err != nil {
			return nil, err
		}
		added.proxies = append(added.proxies, started)
		ports = append(ports, started.GetPort())
	}
	return ports, nil
}

func (c *cluster) addDatabaseLink(name string, hosts *hostPair) (dsn string, err error) {
	ports, err := c.addLink(name, hosts.listAddresses()...)
	if err != nil {
		return "", err
	}
	return hosts.formatDSN(ports), nil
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
	daemon.Options.Arguments[len(daemon.Options.Arguments)-1] = path
	c.views[path] = view
	return view, nil
}

func (c *cluster) connectDaemons(ctx context.Context, options Options) error {
	for _, relay := range c.Relays {
		view, err := c.addView(relay.Daemon)
		if err != nil {
			return err
		}
		dsn, err := c.addDatabaseLink(relay.Name+" to publisher", c.publisherHosts)
		if err != nil {
			return err
		}
		view.Keys["publisher"] = topology.Keys{"dsn": selectRole(dsn)}
	}
	for index, subscriber := range c.Subscribers {
		view, err := c.addView(subscriber.Applier)
		if err != nil {
			return err
		}
		dsn, err := c.addDatabaseLink(subscriber.Applier.Name+" to subscriber", c.subscriberHosts[index])
		if err != nil {
			return err
		}
		view.Subscribers[index].Keys["dsn"] = selectRole(dsn)
		c.subscriberLinks = append(c.subscriberLinks, c.links[len(c.links)-1])
		c.addStandbyAppliers(subscriber.Applier, options.Binary)
		c.spareAppliers = append(c.spareAppliers, c.AddDaemon(subscriber.Applier.Name+"-spare", c.Binary, subscriber.Applier.Options.Arguments...))
	}
	dsn, err := c.addDatabaseLink("coordinator to publisher", c.publisherHosts)
	if err != nil {
		return err
	}
	c.coordinator, err = c.AddCoordinator(ctx, "--publisher", dsn+" target_session_attrs=primary", "--history", c.getPaymentHistoryPath(),
		"--rate", "20", "--abort-share", "0.2", "--verdict-delay-jitter", "1s", "--max-in-doubt", "50", "--concurrency", "2",
		"--seed", strconv.FormatUint(options.Seed, 10))
	return errors.Join(err, c.writeConfigs())
}

func (c *cluster) getPaymentHistoryPath() string { return filepath.Join(c.Directory, "payments.jsonl") }

// setKey sets a top-level key in every daemon's configuration, or removes it if value is empty.
func (c *cluster) setKey(name, value string) error {
	for _, view := range c.views {
		view.Keys[name] = value
		if value == "" {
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
	for index, hosts := range c.subscriberHosts {
		historyOptions.Subscribers = append(historyOptions.Subscribers,
			history.SubscriberOptions{Subscriber: c.subscriptions[index].Subscriber, DSN: hosts.getDSN()})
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

func (c *cluster) startDaemons(hasAdoption bool) (err error) {
	for _, daemon := range c.listActiveDaemons() {
		if !hasAdoption || daemon != c.Subscribers[columnsIndex].Applier {
			err = errors.Join(err, daemon.Start())
		}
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
	return errors.Join(err, c.unmountVolumes(), c.Close())
}
