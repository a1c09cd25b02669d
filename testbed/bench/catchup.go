package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"pgfanout/testbed/load"
	"pgfanout/testbed/probe"
	"pgfanout/testbed/topology"
)

var (
	decodeRate = measure{key: "decode", title: "Decode: relay start to durable change log", unit: "txn/s", limit: 1_000_000}
	decodeCost = measure{key: "decode-cpu", title: "Decode: per CPU second of the relay, or of one walsender", unit: "txn/s"}
	logShare   = measure{key: "log-size", title: "Change log size, of the WAL that it covers", unit: "%", isLowerBetter: true, limit: 100.0 / 8}
)

// catchUp measures the time from the start of stopped subscribers until the slowest shows the last
// commit of a backlog. All contenders apply the same backlog. The relay has decoded it before, as it
// does while a subscriber is down; built-in replication decodes it for each subscriber meanwhile.
type catchUp struct {
	layout
	title            string
	transactionCount int64
	twoPhaseShare    float64
	targetRatio      float64
	// isDecodeMeasured keeps the relay stopped while the backlog is written, and then times it.
	isDecodeMeasured bool
	// startCondition, if not nil, establishes a condition that lasts for the timed interval, until the call of stop.
	startCondition func(context.Context, *replicaSet) (stop func() error, err error)
	// largeRowCount is the size of each of largeCount additional freight transactions.
	largeRowCount int64
	largeCount    int
	// suiteName, if not empty, names the geometric mean that includes the result.
	suiteName string
}

// backlog is the work of a catchUp.
type backlog struct {
	// size counts transactions, or rows if there are only large transactions.
	size        float64
	lastProbeID int64
	flushTime   time.Duration // the first subscriber's; 0 if no flush bounds the rate
}

func (c catchUp) run(ctx context.Context, r *runner) (err error) {
	d, err := r.deploy(ctx, c.layout, r.Contenders[0])
	if err != nil {
		return err
	}
	sets, err := d.addStoppedSets(ctx)
	if err != nil {
		return err
	}
	b, err := c.writeBacklog(ctx, d)
	if err != nil {
		return err
	}
	for _, set := range sets {
		if err := c.timeSet(ctx, set, b); err != nil {
			return err
		}
	}
	if c.suiteCase != nil && r.Outage > 0 {
		return c.measureOutage(ctx, r)
	}
	return nil
}

// addStoppedSets returns a current, stopped replica set for each turn.
func (d *deployment) addStoppedSets(ctx context.Context) ([]*replicaSet, error) {
	if err := d.addRelays(); err != nil {
		return nil, err
	}
	for _, contender := range d.runner.listSetContenders() {
		if _, err := d.addReplicaSet(ctx, contender); err != nil {
			return nil, err
		}
	}
	if err := d.startRelays(ctx); err != nil {
		return nil, err
	}
	for _, set := range d.sets {
		if err := set.initialize(ctx); err != nil {
			return nil, err
		}
		if err := set.stop(ctx); err != nil {
			return nil, err
		}
	}
	return d.sets[:len(d.runner.listTurns())], nil
}

func (c catchUp) writeBacklog(ctx context.Context, d *deployment) (b backlog, err error) {
	r := d.runner
	if c.twoPhaseShare > 0 && !c.isTwoPhaseOff {
		b.flushTime, err = measureFlushTime(ctx, r.cluster.getSubscriber(0))
		if err != nil {
			return b, err
		}
	}
	if c.isDecodeMeasured {
		for _, relay := range d.Relays {
			if err := relay.Stop(ctx); err != nil {
				return b, err
			}
		}
	}
	if err := r.cores.runUnrestricted(func() (err error) {
		b.size, err = c.commitTransactions(ctx, d)
		return err
	}); err != nil {
		return b, err
	}
	b.lastProbeID, err = probe.Commit(ctx, d.Publisher.GetDSN())
	if err != nil {
		return b, err
	}
	if !c.isDecodeMeasured {
		return b, d.waitForRelays(ctx)
	}
	for _, relay := range d.Relays {
		if err := d.measureDecode(ctx, relay, b.size); err != nil {
			return b, err
		}
	}
	return b, nil
}

// commitTransactions returns the size of the backlog.
func (c catchUp) commitTransactions(ctx context.Context, d *deployment) (float64, error) {
	r := d.runner
	rowCount := r.scaleCount(c.largeRowCount)
	size := float64(rowCount * int64(c.largeCount))
	var group errgroup.Group
	group.Go(func() error {
		for index := range c.largeCount {
			if err := d.Publisher.Exec(ctx, `INSERT INTO shipment_events
				SELECT 1 + id % 12, -1 - $1::bigint, id, repeat(md5(id::text), 6), now() FROM generate_series(1, $2::int) id`, index, rowCount); err != nil {
				return err
			}
		}
		return nil
	})
	if c.transactionCount > 0 {
		group.Go(func() error {
			committedCount, err := c.commitSmallTransactions(ctx, d, cmp.Or(r.TransactionCount, r.scaleCount(c.transactionCount)))
			size = float64(committedCount)
			return err
		})
	}
	err := group.Wait()
	return size, err
}

func (c catchUp) commitSmallTransactions(ctx context.Context, d *deployment, transactionCount int64) (committedCount int64, err error) {
	if c.suiteCase != nil {
		return d.commitCaseTransactions(ctx, transactionCount)
	}
	counts, err := load.Run(ctx, d.getBacklogOptions(c.twoPhaseShare, transactionCount))
	d.runner.logf("backlog: %v", counts)
	return counts.Committed, err
}

// measureDecode times the stopped relay on the backlog, and leaves it running.
func (d *deployment) measureDecode(ctx context.Context, relay *topology.Relay, transactionCount float64) error {
	r := d.runner
	contender := r.Contenders[slices.IndexFunc(r.Contenders, func(c Contender) bool { return c.Binary == relay.Options.Path })]
	endLSN, err := d.MarkPosition(ctx)
	if err != nil {
		return err
	}
	if err := r.cluster.writeCheckpoints(ctx); err != nil {
		return err
	}
	startTime := time.Now()
	if _, err := d.startRelay(ctx, relay, endLSN); err != nil {
		return err
	}
	decodeTime := time.Since(startTime)
	cpuTime := readCPUTimes(relay.GetPID()).sumSince(nil)
	_, err = r.recordPeakRSS(relayMemory, contender, relay.Daemon)
	// A clean stop makes the change log durable.
	if err := errors.Join(err, relay.Stop(ctx)); err != nil {
		return err
	}
	durableTime := time.Since(startTime)
	status, err := d.startRelay(ctx, relay, endLSN)
	if err != nil {
		return err
	}
	walSize := float64(status.EndLSN - status.FloorLSN)
	r.logf("decoded after %.3f s, durable after %.3f s, %.3f s of CPU; %.0f bytes of WAL and %.1f of change log for each transaction",
		decodeTime.Seconds(), durableTime.Seconds(), cpuTime.Seconds(), walSize/transactionCount, float64(status.LogSize)/transactionCount)
	r.report.add(decodeRate, contender, transactionCount/durableTime.Seconds())
	r.report.add(decodeCost, contender, transactionCount/cpuTime.Seconds())
	r.report.add(logShare, contender, 100*float64(status.LogSize)/walSize)
	return nil
}

// startHalfPeakLoad commits at half of Options.Rate until the call of stop.
func startHalfPeakLoad(ctx context.Context, set *replicaSet) (stop func() error, err error) {
	options := set.deployment.getLoadOptions(0.01)
	options.Rate = set.deployment.runner.Rate / 2
	generator, err := load.Start(ctx, options)
	return func() error {
		_, err := generator.Stop()
		return err
	}, err
}

func (c catchUp) timeSet(ctx context.Context, set *replicaSet, b backlog) error {
	r := set.deployment.runner
	if err := r.cluster.writeCheckpoints(ctx); err != nil {
		return err
	}
	stopCondition := func() error { return nil }
	if c.startCondition != nil {
		var err error
		if stopCondition, err = c.startCondition(ctx, set); err != nil {
			return err
		}
	}
	var elapsed, busyTime time.Duration
	startBusyTime, startTime := r.cores.readBusyTime(), time.Now()
	err := set.start(ctx)
	if err == nil {
		err = set.profile(ctx, func() error {
			defer func() { elapsed, busyTime = time.Since(startTime), r.cores.readBusyTime()-startBusyTime }()
			return set.waitUntilVisible(ctx, b.lastProbeID)
		})
	}
	if err := errors.Join(err, stopCondition()); err != nil {
		return err
	}
	m := measure{key: r.scenarioName, title: c.title, unit: "txn/s", targetRatio: c.targetRatio, suiteName: c.suiteName}
	if c.transactionCount == 0 {
		m.unit = "rows/s"
	}
	if b.flushTime > 0 {
		m.flushTime = b.flushTime
		m.rooflineRate = 1 / (c.twoPhaseShare * b.flushTime.Seconds())
	}
	message := fmt.Sprintf("%s: %.0f %s in %.3f s, %.1f µs of CPU for each", set.contender.Name, b.size/elapsed.Seconds(), m.unit, elapsed.Seconds(),
		float64(busyTime.Microseconds())/b.size)
	if !set.contender.isBuiltIn() {
		message += fmt.Sprintf(", %.2f s of CPU in the first applier", readCPUTimes(set.replicas[0].Applier.GetPID()).sumSince(nil).Seconds())
	} else if c.isDecodeMeasured {
		walsenders, err := set.readPublisherCPUTimes(ctx)
		if err != nil {
			return err
		}
		r.report.add(decodeCost, set.contender, b.size/walsenders.sumSince(nil).Seconds())
	}
	r.logf("%s", message)
	if err := set.finish(ctx); err != nil {
		return err
	}
	r.report.add(m, set.contender, b.size/elapsed.Seconds())
	return nil
}
