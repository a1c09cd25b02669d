// Package faults runs a seeded fault campaign against real processes on one machine, while package
// history records and checks what clients and readers observe.
//
// A campaign is a sequence of rounds. A round runs at most one scenario, such as a conflict, a copy
// or the loss of a disk, together with one to four faults at random times. A fault disturbs one
// process, link or disk and then removes its cause. After each round every relay and subscriber must
// recover without an operator, unless the scenario permits the explicit loss of a slot.
//
// The seed determines the rounds and the workload, but not the scheduling of the processes.
package faults

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"pgfanout/internal/base/task"
	"pgfanout/testbed/history"
	"pgfanout/testbed/topology"
)

const (
	maxFaultsInRound = 4
	maxFaultDelay    = 1500 * time.Millisecond
	scenarioShare    = 0.6
	// fullLoadDuration is the time after which a round continues at a tenth of the rate, so that a
	// subscriber catches up on a machine that is too slow for the full rate.
	fullLoadDuration = 20 * time.Second
)

// Options describes a campaign.
type Options struct {
	Seed uint64
	// The campaign ends after FaultCount faults and scenarios, or after Duration if that is not 0.
	FaultCount int
	Duration   time.Duration
	RelayCount int
	// HasStandby adds a synchronous standby of the publisher, and failovers to it.
	HasStandby bool
	// PublisherVersion and SubscriberVersion are major versions; 0 selects the newest.
	PublisherVersion, SubscriberVersion int
	// Rate is the offered number of transactions a second, and ClientCount that of their connections.
	// A client runs one transaction at a time, so ClientCount also limits the committed rate.
	Rate        float64
	ClientCount int
	// BackgroundRate is the offered number of additional transactions a second, of the freight workload.
	BackgroundRate float64
	// Features is a subset of the package's Features.
	Features []history.Feature
	// HasAdoption starts one subscriber with built-in replication, and adopts it in the first round.
	HasAdoption bool
	// PreviousBinary, if not empty, is the path of the release that runs until upgradeRound. It excludes
	// FeatureOptions and HasAdoption.
	PreviousBinary string
	// UpgradesPublisher runs pg_upgrade from PublisherVersion to the newest version in publisherUpgradeRound. It excludes PreviousBinary.
	UpgradesPublisher bool
	// Only, if not nil, selects faults and scenarios by name.
	Only *regexp.Regexp
	// Binary is the path of pgfanout; the default is that of topology.GetBinary.
	Binary string
	// OutputDirectory receives the record and the logs of all processes.
	OutputDirectory string
	// Log receives a line for each event.
	Log io.Writer
}

// Result is the outcome of a campaign.
type Result struct {
	History     history.Result
	CommitRates Rates
	// FaultCounts holds the number of injections by name, and EffectCounts that of their rarer effects.
	FaultCounts, EffectCounts map[string]int
	// IsFinalStateChecked is false if a failure prevented the comparison of the subscribers' rows.
	IsFinalStateChecked bool
}

// injection is a fault or a scenario.
type injection struct {
	name   string
	weight int
	run    func(*actor) error
}

// campaign is the state that outlasts a round.
type campaign struct {
	*cluster
	options     Options
	recorder    *history.Recorder
	startTime   time.Time
	background  *backgroundTasks
	rateDivisor atomic.Int64 // of the offered rates
	// targets maps the name of a process or link to a mutex, which a fault holds while it disturbs it.
	targets sync.Map

	// Only a round's scenario writes these fields.
	mayBeLost      []bool           // by subscriber index
	permittedStops []*regexp.Regexp // by subscriber index; each is nil or matches the cause
	isRewound      []bool           // by subscriber index
	corruptPaths   []string
	erasure        *erasure // nil unless only erased commits may lose a slot

	mutex  sync.Mutex
	result Result
}

// actor runs one injection.
type actor struct {
	*campaign
	ctx    context.Context
	random *rand.Rand
	name   string
}

// Run runs a campaign. An error means that a process crashed, hung, stopped without cause or could
// not be tested; the result lists the violations in the recorded history.
func Run(ctx context.Context, options Options) (_ Result, err error) {
	if err := options.resolveBinaries(); err != nil {
		return Result{}, err
	}
	c := &campaign{options: options, result: Result{FaultCounts: map[string]int{}, EffectCounts: map[string]int{}}}
	c.cluster, err = createCluster(ctx, options)
	if err != nil {
		return c.result, err
	}
	defer func() { err = errors.Join(err, c.saveLogs(), c.close()) }()
	random := rand.New(rand.NewPCG(options.Seed, 0))
	c.recorder, err = history.Start(ctx, c.getHistoryOptions(options, 0.05+0.25*random.Float64()))
	if err != nil {
		return c.result, err
	}
	defer c.recorder.Close()
	c.startTime = time.Now()
	c.background = newBackgroundTasks(ctx)
	c.setRateDivisor(1)
	c.startFreightLoad()
	if options.PreviousBinary == "" {
		err = c.enableFeatures(ctx)
	}
	if err = errors.Join(err, c.startDaemons(options.HasAdoption)); err == nil {
		err = c.runRounds(ctx, random)
	}
	isHealthy := err == nil || c.recoverAfterFailure(ctx)
	err = errors.Join(err, c.background.stop(), c.checkHistory(ctx, isHealthy))
	return c.result, err
}

// recoverAfterFailure restarts the daemons that dumpDiagnostics has ended, and reports whether the final state can be checked.
func (c *campaign) recoverAfterFailure(ctx context.Context) bool {
	if c.mayBeLost == nil { // no round has started
		return false
	}
	c.logf("the campaign has failed; restarting the daemons to check the final state")
	c.setRateDivisor(10)
	c.isRewound = make([]bool, len(c.Subscribers))
	c.permittedStops = slices.Repeat([]*regexp.Regexp{regexp.MustCompile("")}, len(c.Subscribers))
	err := errors.Join(c.startDaemons(false), c.requireRecovery(ctx))
	if err != nil {
		c.logf("no recovery, so the check reports what the subscribers have not applied as missing: %v", err)
	}
	return err == nil
}

func (o *Options) resolveBinaries() (err error) {
	if o.PreviousBinary != "" {
		if o.HasAdoption || o.UpgradesPublisher {
			return errors.New("the previous release can neither adopt a subscription nor upgrade the publisher")
		}
		o.Features = slices.DeleteFunc(slices.Clone(o.Features), func(feature history.Feature) bool { return feature == FeatureOptions })
	}
	if o.Binary == "" {
		o.Binary, err = topology.GetBinary("pgfanout")
	}
	return err
}

func (c *campaign) setRateDivisor(divisor int64) {
	c.rateDivisor.Store(divisor)
	c.recorder.SetRate(c.options.Rate / float64(divisor))
}

func (c *campaign) runRounds(ctx context.Context, random *rand.Rand) error {
	faults := c.selectInjections(faultInjections)
	scenarios := c.selectInjections(c.options.listScenarios())
	if len(faults)+len(scenarios) == 0 {
		return fmt.Errorf("no fault matches %q", c.options.Only)
	}
	for round := 0; ; round++ {
		isOver := c.result.CountFaults() >= c.options.FaultCount || c.options.Duration > 0 && time.Since(c.startTime) > c.options.Duration
		if isOver && (!c.options.UpgradesPublisher || round > publisherUpgradeRound) {
			break
		}
		c.logf("round %d", round)
		available := scenarios
		switch isUpgrading := c.options.PreviousBinary != "" && round <= upgradeRound; {
		case round == 0 && c.options.HasAdoption:
			available = []injection{c.prepareAdoption()}
		case isUpgrading && round == upgradeRound:
			available = []injection{{name: "upgrade", run: (*actor).upgradeDaemons}}
		case c.options.UpgradesPublisher && round == publisherUpgradeRound:
			available = []injection{{name: "upgrade-publisher", run: (*actor).upgradePublisher}}
		// The first round disturbs the catalog bootstrap and the initial copies.
		case round == 0 || isUpgrading || len(faults) > 0 && random.Float64() >= scenarioShare:
			available = nil
		}
		if err := errors.Join(c.runRound(ctx, random, faults, available), c.checkLogs(), c.checkErasure()); err != nil {
			c.dumpDiagnostics(ctx)
			return fmt.Errorf("round %d: %w", round, err)
		}
	}
	return nil
}

func (c *campaign) runRound(ctx context.Context, random *rand.Rand, faults, scenarios []injection) error {
	c.mayBeLost = make([]bool, len(c.Subscribers))
	c.permittedStops = make([]*regexp.Regexp, len(c.Subscribers))
	c.isRewound = make([]bool, len(c.Subscribers))
	defer c.recorder.EndErasure()
	if len(c.Relays) == 1 {
		c.permitLossAfterCorruption()
	}
	c.setRateDivisor(1)
	defer time.AfterFunc(fullLoadDuration, func() { c.setRateDivisor(10) }).Stop()

	var group errgroup.Group
	if len(scenarios) > 0 {
		c.startInjection(ctx, &group, random, scenarios, 0)
	}
	for range min(len(faults), 1+random.IntN(maxFaultsInRound)) {
		c.startInjection(ctx, &group, random, faults, maxFaultDelay)
	}
	c.newActor(ctx, random, "maintenance").runMaintenance()
	if err := group.Wait(); err != nil {
		return err
	}
	return c.requireRecovery(ctx)
}

func (c *campaign) newActor(ctx context.Context, random *rand.Rand, name string) *actor {
	return &actor{campaign: c, ctx: ctx, random: rand.New(rand.NewPCG(random.Uint64(), 0)), name: name}
}

// selectInjections repeats each injection according to its weight.
func (c *campaign) selectInjections(all []injection) (selected []injection) {
	for _, candidate := range all {
		if c.options.Only == nil || c.options.Only.MatchString(candidate.name) {
			selected = append(selected, slices.Repeat([]injection{candidate}, candidate.weight)...)
		}
	}
	return selected
}

func (c *campaign) startInjection(ctx context.Context, group *errgroup.Group, random *rand.Rand, choices []injection, maxDelay time.Duration) {
	chosen := choices[random.IntN(len(choices))]
	a := c.newActor(ctx, random, chosen.name)
	group.Go(func() error {
		a.sleepUpTo(maxDelay)
		if err := chosen.run(a); err != nil {
			return fmt.Errorf("%s: %w", chosen.name, err)
		}
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.result.FaultCounts[chosen.name]++
		return nil
	})
}

// checkHistory ends the load and checks the record. After a failed round, subscribers may be stopped.
func (c *campaign) checkHistory(ctx context.Context, isHealthy bool) error {
	if ctx.Err() != nil {
		return ctx.Err()
	}
	coordinatorErr := c.stopCoordinator(ctx)
	catchUpTimeout := recoveryTimeout
	if !isHealthy {
		catchUpTimeout = 0
	}
	record, err := c.recorder.Finish(ctx, catchUpTimeout)
	if err != nil {
		return err
	}
	c.result.History = history.Check(record)
	err = errors.Join(coordinatorErr, record.Save(c.options.OutputDirectory),
		os.WriteFile(filepath.Join(c.options.OutputDirectory, "lag.tsv"), []byte(history.FormatLag(record, 5*time.Second)), 0o644))
	if isHealthy {
		err = errors.Join(err, c.compareRows(ctx), c.comparePayments(ctx), c.checkTriggerCalls(ctx), c.checkLogs())
		c.result.IsFinalStateChecked = true
	}
	return err
}

// compareRows compares every table but those that differ by design, which the history covers: the receipts,
// which lack the skipped transactions, and one with kept partitions.
func (c *campaign) compareRows(ctx context.Context) error {
	if s := c.subscriptions[region2Index]; s.KeepsPartitions {
		if err := c.Publisher.Exec(ctx, "ALTER PUBLICATION "+s.Publication+" DROP TABLE history.event"); err != nil {
			return err
		}
	}
	for publication := range history.Publications {
		if err := c.Publisher.Exec(ctx, "ALTER PUBLICATION "+publication+" DROP TABLE history.receipt"); err != nil {
			return err
		}
	}
	return c.CompareSlices(ctx)
}

func (c *campaign) logf(format string, arguments ...any) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	fmt.Fprintf(c.options.Log, "%s %6.1fs %s\n", time.Now().UTC().Format("15:04:05.000"), time.Since(c.startTime).Seconds(), fmt.Sprintf(format, arguments...))
}

func (c *campaign) countEffect(name string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.result.EffectCounts[name]++
}

// lockQuietly waits until no other injection disturbs a process or link.
func (c *campaign) lockQuietly(name string) (unlock func()) {
	value, _ := c.targets.LoadOrStore(name, &sync.Mutex{})
	mutex := value.(*sync.Mutex)
	mutex.Lock()
	return mutex.Unlock
}

// lockTarget is lockQuietly that logs the start and the end.
func (a *actor) lockTarget(name string) (unlock func()) {
	unlockQuietly := a.lockQuietly(name)
	a.logf("  %s: %s", a.name, name)
	return func() {
		a.logf("    end of %s: %s", a.name, name)
		unlockQuietly()
	}
}

// drawDuration prefers short durations.
func (a *actor) drawDuration(limit time.Duration) time.Duration {
	share := a.random.Float64()
	return time.Duration(share * share * float64(limit))
}

// sleepUpTo returns early if ctx ends, which the next wait for a condition reports.
func (a *actor) sleepUpTo(limit time.Duration) { _ = task.Sleep(a.ctx, a.drawDuration(limit)) }

func choose[T any](a *actor, choices []T) T { return choices[a.random.IntN(len(choices))] }

// CountFaults returns the number of faults and scenarios.
func (r Result) CountFaults() (total int) {
	for _, count := range r.FaultCounts {
		total += count
	}
	return total
}

func (r Result) String() string {
	var text strings.Builder
	for index, counts := range []map[string]int{r.FaultCounts, r.EffectCounts} {
		for _, name := range slices.Sorted(maps.Keys(counts)) {
			fmt.Fprintf(&text, "%s %5d %s\n", []string{"fault ", "effect"}[index], counts[name], name)
		}
	}
	fmt.Fprintf(&text, "faults: %d\ncommits a second: %s\n", r.CountFaults(), r.CommitRates)
	if !r.IsFinalStateChecked {
		text.WriteString("the final state was not checked\n")
	}
	if r.History.CommittedCount == 0 {
		return text.String() + "the history was not checked\n"
	}
	return text.String() + r.History.String()
}
