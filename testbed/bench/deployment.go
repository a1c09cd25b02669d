package bench

import (
	"context"
	"errors"
	"fmt"
	"time"

	"pgfanout/testbed/load"
	"pgfanout/testbed/probe"
	"pgfanout/testbed/proxy"
	"pgfanout/testbed/topology"
	"pgfanout/testbed/workload"
)

// layout describes the databases and links of a scenario.
type layout struct {
	serverProfile
	workloadName string
	// suiteCase, if not nil, replaces the named workload.
	suiteCase *workload.Case
	// generated, if not nil, does too.
	generated       *workload.Workload
	subscriberCount int
	// hasServerForEachTurn gives the only subscriber of each replica set its own server.
	hasServerForEachTurn bool
	// isTwoPhaseOff sets two_phase = false for every contender.
	isTwoPhaseOff bool
	// sourceRoundTripTime delays the link to the relay, or to the publisher for built-in replication.
	sourceRoundTripTime time.Duration
	// databaseRoundTripTime delays the link from an applier to its database, which built-in
	// replication does not have.
	databaseRoundTripTime time.Duration
}

func (l layout) loadWorkload() (*workload.Workload, error) {
	if l.generated != nil {
		return l.generated, nil
	}
	if l.suiteCase != nil {
		return &workload.Workload{Name: l.suiteCase.Name, Subscriptions: l.suiteCase.Subscriptions}, nil
	}
	return workload.Load(l.workloadName)
}

// deployment is a publisher database with its relay and replica sets.
type deployment struct {
	*topology.Topology
	layout
	runner   *runner
	workload *workload.Workload
	// schema and subscriptions include the probe table.
	schema        string
	subscriptions []topology.Subscription

	relayBinaries []string // by index in Relays
	sets          []*replicaSet
	activeSet     *replicaSet // the set that was started last
	proxies       []*proxy.Proxy
}

// deploy replaces the previous deployment. The relay, which is not started, is the contender's.
func (r *runner) deploy(ctx context.Context, l layout, contender Contender) (*deployment, error) {
	if r.deployment != nil {
		if err := r.deployment.drop(ctx); err != nil {
			return nil, fmt.Errorf("remove the previous databases: %w", err)
		}
	}
	w, err := l.loadWorkload()
	if err != nil {
		return nil, err
	}
	serverCount := l.subscriberCount
	if l.hasServerForEachTurn {
		if serverCount = len(r.listSetContenders()); serverCount > subscriberServerCount {
			return nil, fmt.Errorf("%d turns: expected at most %d, because each needs a server", serverCount, subscriberServerCount)
		}
	}
	if err := r.cluster.start(ctx, serverCount, l.serverProfile); err != nil {
		return nil, err
	}
	options := topology.NewWorkloadOptions(w, l.subscriberCount)
	probe.AddToOptions(&options)
	d := &deployment{layout: l, runner: r, workload: w, schema: options.Schema, subscriptions: options.Subscriptions}
	if contender.isBuiltIn() {
		contender = r.Contenders[0]
	}
	options.Subscriptions = nil
	options.PublisherServer = r.cluster.getPublisher()
	options.Binary = contender.Binary
	options.RelayKeys = r.RelayKeys
	d.Topology, err = topology.Create(ctx, options)
	if err != nil {
		return nil, err
	}
	d.Relays[0].Options.Environment = contender.Environment
	d.relayBinaries = []string{contender.Binary}
	r.deployment = d
	if l.suiteCase != nil {
		if err := d.createCase(ctx); err != nil {
			return nil, err
		}
	}
	return d, r.assignOwner(ctx, d.Publisher)
}

// getLoadOptions returns an unlimited load.
func (d *deployment) getLoadOptions(twoPhaseShare float64) load.Options {
	return load.Options{
		DSN: d.Publisher.GetDSN(), Workload: d.workload, TwoPhaseShare: twoPhaseShare, RollbackShare: 0.05,
		ConnectionCount: d.runner.ConnectionCount, Seed: uint64(time.Now().UnixNano()),
	}
}

// getBacklogOptions returns a load that is not timed, so its commits need not wait for their flushes.
func (d *deployment) getBacklogOptions(twoPhaseShare float64, transactionCount int64) load.Options {
	options := d.getLoadOptions(twoPhaseShare)
	options.DSN += " synchronous_commit=off"
	options.TransactionCount = transactionCount
	return options
}

// startProxy returns a proxy that delays the traffic to an address.
func (d *deployment) startProxy(address string, roundTripTime time.Duration) (*proxy.Proxy, error) {
	p, err := proxy.Start(address)
	if err != nil {
		return nil, err
	}
	p.SetRoundTripTime(roundTripTime)
	d.proxies = append(d.proxies, p)
	return p, nil
}

func (d *deployment) printAddresses() {
	r := d.runner
	r.logf("the servers run until Ctrl-C\n  publisher: %s", d.Publisher.GetDSN())
	for _, set := range d.sets {
		for _, replica := range set.replicas {
			fmt.Fprintf(r.Progress, "  %s: %s\n", replica.Name, replica.GetDSN())
			if !set.contender.isBuiltIn() {
				fmt.Fprintf(r.Progress, "    %s apply %s -c %s\n", set.contender.Binary, replica.Name, set.configPath)
			}
		}
	}
}

// drop removes the deployment from its servers.
func (d *deployment) drop(ctx context.Context) error {
	for _, set := range d.sets {
		if err := set.drop(ctx); err != nil {
			return err
		}
	}
	if err := d.close(); err != nil {
		return err
	}
	server := d.Publisher.Server
	// A slot stays active until its walsender has noticed the exit of the relay.
	if err := topology.WaitUntil(ctx, func(ctx context.Context) error {
		return server.Exec(ctx, "postgres", "SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots")
	}); err != nil {
		return err
	}
	return d.Publisher.Drop(ctx)
}

// close ends the deployment's processes and removes its files.
func (d *deployment) close() error {
	d.runner.deployment = nil
	errs := []error{d.Close()}
	for _, p := range d.proxies {
		errs = append(errs, p.Close())
	}
	return errors.Join(errs...)
}
