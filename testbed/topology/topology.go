// Package topology runs a publisher, relays, appliers, subscribers and the coordinator as real
// processes on one machine, for end-to-end tests, the benchmark and the demo.
//
// A typical test:
//
//	top := topology.StartForTest(t, topology.Options{
//		Schema:        "CREATE TABLE item (id int PRIMARY KEY)",
//		PublisherSQL:  "CREATE PUBLICATION everything FOR TABLE item",
//		Subscriptions: []topology.Subscription{{Name: "copy", Publications: []string{"everything"}}},
//	})
//	top.Publisher.MustExec(t, "INSERT INTO item VALUES (1)")
//	top.Subscribers[0].Applier.Kill()
//	topology.RequireNoError(t, top.Subscribers[0].Applier.Start())
//	top.RequireConverged(t)
package topology

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"pgfanout/testbed/pgserver"
	"pgfanout/testbed/workload"
)

// Options describes a topology.
type Options struct {
	// Binary is the path of pgfanout; the default is GetBinary("pgfanout").
	Binary string
	// Schema runs on the publisher and on every subscriber.
	Schema string
	// PublisherSQL runs on the publisher after Schema. It creates the publications.
	PublisherSQL  string
	Subscriptions []Subscription
	// RelayCount is the number of relays, named relay1, relay2 and so on; the default is 1.
	RelayCount int
	// Keys holds top-level keys of the configuration file, and RelayKeys those of every relay.
	Keys, RelayKeys Keys
	// PublisherOptions and SubscriberOptions describe the servers that the topology starts.
	PublisherOptions, SubscriberOptions pgserver.Options
	// PublisherServer, if not nil, is a server that the caller owns.
	PublisherServer *pgserver.Server
}

// Subscription describes a subscriber. Its database has the name of the subscription.
type Subscription struct {
	Name         string
	Publications []string
	// Keys adds to the [[subscription]] table, or overrides its keys.
	Keys Keys
	// Schema, if not empty, replaces Options.Schema.
	Schema string
	// Server, if not nil, is a server that the caller owns. Otherwise the subscriber gets its own,
	// because GIDs are unique in a server.
	Server *pgserver.Server
}

// Relay is a relay process and its configuration.
type Relay struct {
	*Daemon
	Address       string
	DataDirectory string
	Keys          Keys
}

// Subscriber is a subscriber database and its applier.
type Subscriber struct {
	Database
	Name         string
	Publications []string
	Keys         Keys
	Applier      *Daemon
}

// Topology is a set of servers and daemons that share a configuration file. After a change of a
// field that the file holds, call WriteConfig.
type Topology struct {
	// Directory holds the configuration file, the daemons' logs and the relays' data.
	Directory   string
	ConfigPath  string
	Binary      string
	Keys        Keys
	Publisher   Database
	Relays      []*Relay
	Subscribers []*Subscriber

	options Options

	mutex   sync.Mutex // guards the resources that Close releases
	daemons []*Daemon
	servers []*pgserver.Server
	ports   []*pgserver.Port
}

// NewWorkloadOptions returns the options for a workload with its first subscriptionCount
// subscriptions.
func NewWorkloadOptions(w *workload.Workload, subscriptionCount int) Options {
	options := Options{Schema: w.Schema, PublisherSQL: w.Seed + "\n;\n" + w.Publications}
	for _, subscription := range w.Subscriptions[:min(subscriptionCount, len(w.Subscriptions))] {
		options.Subscriptions = append(options.Subscriptions, Subscription{Name: subscription.Name, Publications: subscription.Publications})
	}
	return options
}

// Create starts the servers, creates the databases and writes the configuration file. It starts no
// daemon. The publisher's database is named "publisher".
func Create(ctx context.Context, options Options) (_ *Topology, err error) {
	t := &Topology{Binary: options.Binary, Keys: mergeKeys(Keys{}, options.Keys), options: options}
	if t.Binary == "" {
		t.Binary, err = GetBinary("pgfanout")
		if err != nil {
			return nil, err
		}
	}
	if _, err = t.getPollingBinary(); err != nil { // a build must not count towards the timeout of a wait
		return nil, err
	}
	t.Directory, err = os.MkdirTemp("", "pgfanout-topology-")
	if err != nil {
		return nil, err
	}
	defer func() {
		if err != nil {
			err = errors.Join(err, t.Close())
		}
	}()
	t.ConfigPath = filepath.Join(t.Directory, "pgfanout.toml")
	t.Subscribers = make([]*Subscriber, len(options.Subscriptions))
	var group errgroup.Group
	group.Go(func() (err error) {
		t.Publisher, err = t.createDatabase(ctx, options.PublisherServer, options.PublisherOptions, "publisher", options.Schema+"\n;\n"+options.PublisherSQL)
		return err
	})
	for index, subscription := range options.Subscriptions {
		group.Go(func() (err error) {
			t.Subscribers[index], err = t.createSubscriber(ctx, subscription)
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	for index := range cmp.Or(options.RelayCount, 1) {
		if _, err := t.AddRelay(fmt.Sprintf("relay%d", index+1)); err != nil {
			return nil, err
		}
	}
	return t, nil
}

// StartDaemons starts the relays and the appliers, and waits until every subscription is streaming.
func (t *Topology) StartDaemons(ctx context.Context) error {
	for _, relay := range t.Relays {
		if err := relay.Start(); err != nil {
			return err
		}
	}
	for _, subscriber := range t.Subscribers {
		if err := subscriber.Applier.Start(); err != nil {
			return err
		}
	}
	return t.WaitUntilApplied(ctx)
}

// StartServer starts a server that Close removes.
func (t *Topology) StartServer(ctx context.Context, options pgserver.Options) (*pgserver.Server, error) {
	server, err := pgserver.Start(ctx, options)
	if err != nil {
		return nil, err
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.servers = append(t.servers, server)
	return server, nil
}

// createDatabase starts a server with the given options if server is nil.
func (t *Topology) createDatabase(ctx context.Context, server *pgserver.Server, options pgserver.Options, name, sql string) (_ Database, err error) {
	if server == nil {
		if server, err = t.StartServer(ctx, options); err != nil {
			return Database{}, err
		}
	}
	return CreateDatabase(ctx, server, name, sql)
}

func (t *Topology) createSubscriber(ctx context.Context, subscription Subscription) (*Subscriber, error) {
	database, err := t.createDatabase(ctx, subscription.Server, t.options.SubscriberOptions, subscription.Name, cmp.Or(subscription.Schema, t.options.Schema))
	if err != nil {
		return nil, err
	}
	subscriber := &Subscriber{
		Database: database, Name: subscription.Name, Publications: subscription.Publications, Keys: Keys{},
		Applier: t.AddCommand("apply-"+subscription.Name, "apply", subscription.Name),
	}
	maps.Copy(subscriber.Keys, subscription.Keys)
	return subscriber, nil
}

// AddSubscriber creates a subscriber and adds it to the configuration file, without starting its
// applier.
func (t *Topology) AddSubscriber(ctx context.Context, subscription Subscription) (*Subscriber, error) {
	subscriber, err := t.createSubscriber(ctx, subscription)
	if err != nil {
		return nil, err
	}
	t.Subscribers = append(t.Subscribers, subscriber)
	return subscriber, t.WriteConfig()
}

// GetSubscriber returns the subscriber with the given name, or nil.
func (t *Topology) GetSubscriber(name string) *Subscriber {
	for _, subscriber := range t.Subscribers {
		if subscriber.Name == name {
			return subscriber
		}
	}
	return nil
}

// ReserveAddress returns a free loopback address that stays reserved until Close.
func (t *Topology) ReserveAddress() (string, error) {
	port, err := pgserver.ReservePort()
	if err != nil {
		return "", err
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.ports = append(t.ports, port)
	return port.GetAddress(), nil
}

// AddRelay adds a relay to the configuration file, without starting it.
func (t *Topology) AddRelay(name string) (*Relay, error) {
	address, err := t.ReserveAddress()
	if err != nil {
		return nil, err
	}
	relay := &Relay{
		Daemon: t.AddCommand(name, "relay", name), Address: address,
		DataDirectory: filepath.Join(t.Directory, name), Keys: mergeKeys(Keys{}, t.options.RelayKeys),
	}
	t.Relays = append(t.Relays, relay)
	return relay, t.WriteConfig()
}

// Coordinator is the payments coordinator and its ledger database.
type Coordinator struct {
	*Daemon
	Ledger Database
}

// AddCoordinator starts a ledger server and registers the coordinator with additional command-line
// arguments, without starting it. The publisher must hold the freight workload.
func (t *Topology) AddCoordinator(ctx context.Context, arguments ...string) (*Coordinator, error) {
	binary, err := GetBinary("coordinator")
	if err != nil {
		return nil, err
	}
	ledger, err := t.createDatabase(ctx, nil, t.options.SubscriberOptions, "ledger", "")
	if err != nil {
		return nil, err
	}
	arguments = append([]string{
		"--publisher", t.Publisher.GetDSN(), "--ledger", ledger.GetDSN(), "--data-directory", filepath.Join(t.Directory, "coordinator"),
	}, arguments...)
	return &Coordinator{Daemon: t.AddDaemon("coordinator", binary, arguments...), Ledger: ledger}, nil
}

// ListDaemons returns all registered daemons.
func (t *Topology) ListDaemons() []*Daemon {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return slices.Clone(t.daemons)
}

// Close kills the daemons, and removes the directory and the servers that the topology started.
func (t *Topology) Close() error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, daemon := range t.daemons {
		daemon.Kill()
	}
	var group errgroup.Group
	for _, server := range t.servers {
		group.Go(server.Close)
	}
	for _, port := range t.ports {
		port.Release()
	}
	return errors.Join(group.Wait(), os.RemoveAll(t.Directory))
}
