package compat

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sync/errgroup"

	"pgfanout/testbed/oracle"
	"pgfanout/testbed/pgserver"
	"pgfanout/testbed/topology"
	"pgfanout/testbed/values"
)

const (
	phaseCount = 3
	// parallelCaseCount is the number of a round's cases whose statements interleave.
	parallelCaseCount = 3
)

var subscriptionNames = [2]string{"everything", "filtered"}

// round is a publisher, a relay and two subscribers, with their cases.
type round struct {
	seed       uint64
	random     *rand.Rand
	versions   [3]int // of the publisher and the subscribers
	types      []values.Type
	scripts    []*script
	statistics *Statistics

	top       *topology.Topology
	log       logComparison
	consumers consumerComparison
	// hasPendingResync is true from repeatInitialCopies until the subscribers have applied those copies.
	hasPendingResync bool
}

func newRound(seed uint64, options *Options, statistics *Statistics) *round {
	r := &round{seed: seed, random: rand.New(rand.NewPCG(seed, 0)), statistics: statistics}
	versionCount := uint64(len(pgserver.Versions))
	for index, position := range []uint64{seed, seed + seed/versionCount, seed + seed/versionCount + 2} {
		r.versions[index] = pgserver.Versions[position%versionCount]
	}
	r.types = listTypes(slices.Min(r.versions[:]))
	for _, index := range options.listCaseIndexes() {
		r.scripts = append(r.scripts, newScript(r, index))
	}
	return r
}

func (r *round) String() string {
	return fmt.Sprintf("seed %d, PostgreSQL %d to %d and %d", r.seed, r.versions[0], r.versions[1], r.versions[2])
}

func (r *round) run(ctx context.Context) (err error) {
	r.top, err = topology.Create(ctx, r.generateOptions())
	if err != nil {
		return err
	}
	defer func() { err = r.top.CloseWithError(err) }()
	err = r.start(ctx)
	if err == nil {
		err = r.createSchemas(ctx)
	}
	for phase := 0; phase < phaseCount && err == nil; phase++ {
		err = r.runPhase(ctx, phase)
	}
	if err == nil {
		err = errors.Join(r.log.compare(ctx, r.statistics), r.consumers.compare(ctx, &r.log, r.statistics), r.checkDaemonLogs())
	}
	if err != nil {
		return r.describeFailure(err)
	}
	r.statistics.CaseCount.Add(int64(len(r.scripts)))
	r.statistics.countCopies(r.top.Subscribers...)
	return nil
}

func (r *round) generateServerOptions(version int) pgserver.Options {
	settings := map[string]string{"max_locks_per_transaction": "256", "wal_compression": chooseItem(r.random, "off", "pglz")}
	// Some builds of the older versions lack these codecs.
	if version >= 17 {
		settings["wal_compression"] = chooseItem(r.random, "off", "pglz", "lz4", "zstd")
		settings["default_toast_compression"] = chooseItem(r.random, "pglz", "lz4")
	}
	if drawPercent(r.random, 40) {
		maps.Copy(settings, unusualSettings)
	}
	if version >= 19 { // which refuses these settings
		delete(settings, "standard_conforming_strings")
		delete(settings, "escape_string_warning")
	}
	return pgserver.Options{Version: version, Settings: settings}
}

func (r *round) generateOptions() topology.Options {
	return topology.Options{
		Schema: values.Setup, PublisherSQL: fmt.Sprintf(publicationSetup, drawPercent(r.random, 50)),
		PublisherOptions: r.generateServerOptions(r.versions[0]),
		RelayKeys:        chooseItem(r.random, topology.Keys{}, topology.Keys{"buffer_size": "64KiB"}),
	}
}

// start creates the subscribers and starts the relay.
func (r *round) start(ctx context.Context) (err error) {
	for index, publications := range [][]string{{"everything"}, filteredPublications} {
		server, err := r.top.StartServer(ctx, r.generateServerOptions(r.versions[index+1]))
		if err != nil {
			return err
		}
		subscriber, err := r.top.AddSubscriber(ctx, topology.Subscription{
			Name: subscriptionNames[index], Publications: publications, Server: server,
			Keys:   topology.Keys{"two_phase": drawPercent(r.random, 80), "schema_changes": chooseItem(r.random, "additive", "additive", "all")},
			Schema: values.Setup + "; CREATE TABLE anchor (id int PRIMARY KEY); " + subscriberSetup,
		})
		for scripts := range slices.Chunk(r.scripts, 20) {
			var sql string
			for _, s := range scripts {
				sql += s.subscriberSchemas[index]
			}
			if err == nil {
				err = subscriber.Exec(ctx, sql)
			}
		}
		if err != nil {
			return err
		}
	}
	if err = r.addRoleSettings(ctx); err != nil {
		return err
	}
	r.log.recorder, err = oracle.StartRecorder(ctx, r.top.Publisher.Server, r.top.Publisher.DatabaseName)
	if err != nil {
		return err
	}
	r.top.Keys["ignored_logical_slots"] = []string{r.log.recorder.GetLogicalSlot()}
	if err = r.consumers.addConsumer(ctx, r.top, r.seed); err != nil {
		return err
	}
	if err = r.top.Relays[0].Start(); err != nil {
		return err
	}
	if err = r.consumers.createSlots(ctx); err != nil {
		return err
	}
	return topology.WaitUntil(ctx, func(ctx context.Context) (err error) {
		r.log.startLSN, err = r.top.MarkPosition(ctx)
		r.log.endLSN = r.log.startLSN
		if err == nil {
			err = r.log.readLog(ctx, r.top)
		}
		return err
	})
}

// runScripts runs a part of every script. After some of them it calls interrupt, if that is not nil.
func (r *round) runScripts(ctx context.Context, run func(*script), interrupt func() error) error {
	queue := make(chan *script, len(r.scripts))
	for _, s := range r.scripts {
		queue <- s
	}
	close(queue)
	interrupting := r.scripts[len(r.scripts)/2]
	var group errgroup.Group
	for range parallelCaseCount {
		group.Go(func() error {
			var sessions []*session
			for number := range sessionCount {
				session, err := openSession(ctx, r.top.Publisher, number)
				if err != nil {
					return err
				}
				defer session.conn.Close(ctx)
				defer session.dropOrigin(ctx)
				sessions = append(sessions, session)
			}
			for s := range queue {
				s.sessions = sessions
				if run(s); s.err == nil && s == interrupting && interrupt != nil {
					s.err = interrupt()
				}
				if s.err != nil {
					return s.err
				}
			}
			return nil
		})
	}
	return group.Wait()
}

func (r *round) startDaemons() error {
	for _, daemon := range r.top.ListDaemons() {
		if err := daemon.Start(); err != nil {
			return err
		}
	}
	return nil
}

// createSchemas creates the cases on the publisher, and waits until the appliers have followed.
func (r *round) createSchemas(ctx context.Context) error {
	err := r.startDaemons()
	if err == nil {
		err = r.waitUntilApplied(ctx)
	}
	if err == nil {
		err = r.runScripts(ctx, func(s *script) { s.createSchema(ctx) }, nil)
	}
	if err != nil {
		return err
	}
	return r.waitUntilApplied(ctx)
}

func (r *round) repeatInitialCopies(ctx context.Context) error {
	r.hasPendingResync = true
	for _, subscriber := range r.top.Subscribers {
		subscriber.Applier.Kill()
		if result, err := r.top.RunCommand(ctx, "resync", subscriber.Name); err != nil || result.ExitCode != 0 {
			return errors.Join(err, fmt.Errorf("resync %s: %s", subscriber.Name, result.Stderr))
		}
	}
	return r.startDaemons()
}

// runPhase kills some daemons at the start or in the middle of the phase, and starts them in the middle
// or at the end. The first phase has no DDL, and repeats the initial copies in the middle.
func (r *round) runPhase(ctx context.Context, phase int) error {
	killed := slices.DeleteFunc(r.top.ListDaemons(), func(*topology.Daemon) bool { return phase == 0 || drawPercent(r.random, 60) })
	killDaemons := func() {
		for _, daemon := range killed {
			daemon.Kill()
		}
	}
	isDownThroughout := phase > 0 && drawPercent(r.random, 50)
	maintenance := chooseItem(r.random, "CHECKPOINT", "VACUUM FULL pg_class", "VACUUM FULL pg_attribute", "VACUUM FULL pg_type, pg_enum, pg_publication_rel")
	if isDownThroughout {
		killDaemons()
	}
	err := r.runScripts(ctx, func(s *script) { s.runSteps(ctx, phase > 0) }, func() error {
		if isDownThroughout {
			return nil
		}
		if phase == 0 {
			return r.repeatInitialCopies(ctx)
		}
		killDaemons()
		return r.startDaemons()
	})
	if err != nil {
		return err
	}
	if err = errors.Join(r.top.Publisher.Exec(ctx, maintenance), r.startDaemons()); err != nil {
		return err
	}
	if err = r.waitUntilApplied(ctx); err == nil {
		err = errors.Join(r.top.CompareSlices(ctx), r.checkNothingPrepared(ctx))
	}
	if err != nil {
		return fmt.Errorf("phase %d: %w", phase, err)
	}
	if err = r.log.readLog(ctx, r.top); err != nil {
		return err
	}
	return r.consumers.readStreams(ctx, r.log.endLSN)
}

func (r *round) checkNothingPrepared(ctx context.Context) error {
	for _, subscriber := range r.top.Subscribers {
		if gids, err := subscriber.ListPreparedGIDs(ctx); err != nil || len(gids) > 0 {
			return errors.Join(err, fmt.Errorf("subscriber %s: expected no prepared transactions, actual %q", subscriber.Name, gids))
		}
	}
	return nil
}

// documentedStopPattern matches the stops that scripts can cause by design, and their table.
var documentedStopPattern = regexp.MustCompile("(?s)(?:WAL lacks its unchanged TOAST value; it is not copied|is not empty on the subscriber|has no key by which|would lose the values).*`pgfanout resync \\w+ --table (.*)`|has also changed keys")

// transientStopPattern matches the stops that end at a retry.
var transientStopPattern = regexp.MustCompile("the copy waits|lock timeout|waits for a lock")

// waitUntilApplied follows the remedy of a documented stop, and fails at any other stop.
func (r *round) waitUntilApplied(ctx context.Context) error {
	lsn, err := r.top.MarkPosition(ctx)
	if err != nil {
		return err
	}
	var stopErr error
	repaired := map[topology.SubscriptionStatus]bool{}
	err = topology.WaitUntil(ctx, func(ctx context.Context) (pendingErr error) {
		status, err := r.top.GetStatus(ctx)
		if err != nil {
			return err
		}
		for _, name := range subscriptionNames {
			actual := status.GetSubscription(name)
			if actual.State == "streaming" && actual.AppliedLSN >= lsn {
				continue
			}
			pendingErr = fmt.Errorf("subscription %s: expected state streaming and applied_lsn >= %s, actual %+v", name, lsn, actual)
			stop := topology.SubscriptionStatus{Name: name, Error: actual.Error, ErrorLSN: actual.ErrorLSN}
			match := documentedStopPattern.FindStringSubmatch(actual.Error)
			switch {
			case match != nil && !r.isExplainedByCase(actual):
				stopErr = fmt.Errorf("no statement explains the stop: %w", pendingErr)
			case match != nil && !repaired[stop]:
				repaired[stop] = true
				table := match[1]
				if actual.Failure.Table.Name != "" {
					table = actual.Failure.Table.String()
				}
				stopErr = r.resyncTable(ctx, name, table)
			case r.isExplainedByCase(actual):
				if !repaired[stop] {
					repaired[stop] = true
					stopErr = r.followRemedy(ctx, actual)
				}
			case match == nil && slices.Contains([]string{"conflict", "blocked", "lost"}, actual.State) && !transientStopPattern.MatchString(actual.Error):
				stopErr = pendingErr
			}
			if stopErr != nil {
				return nil
			}
		}
		return pendingErr
	})
	r.hasPendingResync = false
	return errors.Join(err, stopErr)
}

// followRemedy runs the repair SQL of a stop, or else copies its table.
func (r *round) followRemedy(ctx context.Context, stop topology.SubscriptionStatus) error {
	if stop.Failure.RepairSQL == "" {
		return r.resyncTable(ctx, stop.Name, stop.Failure.Table.String())
	}
	r.statistics.RepairCount.Add(1)
	return r.top.GetSubscriber(stop.Name).Exec(ctx, stop.Failure.RepairSQL)
}

func (r *round) resyncTable(ctx context.Context, subscription, table string) error {
	r.statistics.ResyncCount.Add(1)
	result, err := r.top.RunCommand(ctx, "resync", subscription, "--table", table)
	if err == nil && result.ExitCode != 0 {
		err = fmt.Errorf("resync %s --table %s: exit code %d: %s", subscription, table, result.ExitCode, result.Stderr)
	}
	return err
}

// defectPattern matches a crash, and the errors of an invalid statement or value, which a retry can hide.
// It omits 42P01, which a copy gets if its table has just been renamed or dropped.
var defectPattern = regexp.MustCompile(`(?m)^(WARNING: DATA RACE|panic: |fatal error: ).*|^.*(SQLSTATE (08P01|0A|21|22|42[^P]|42P0[^1]|XX)|the relay sent).*`)

func (r *round) checkDaemonLogs() error {
	for _, daemon := range r.top.ListDaemons() {
		if line := defectPattern.FindString(daemon.ReadLog()); line != "" {
			return fmt.Errorf("%s logged: %s", daemon.Name, line)
		}
	}
	return nil
}

var caseIndexPattern = regexp.MustCompile(`case_(\d+)_`)

// describeFailure adds the ends of the daemons' logs, and the log lines and the SQL of the case that err names.
func (r *round) describeFailure(err error) error {
	var details strings.Builder
	match := caseIndexPattern.FindStringSubmatch(err.Error())
	for _, daemon := range r.top.ListDaemons() {
		fmt.Fprintf(&details, "-- log of %s\n%s\n", daemon.Name, daemon.ReadLogTail())
		for line := range strings.Lines(daemon.ReadLog()) {
			if match != nil && strings.Contains(line, match[0]) {
				details.WriteString("-- " + line)
			}
		}
	}
	for _, s := range r.scripts {
		if match != nil && match[1] == strconv.Itoa(s.index) {
			fmt.Fprintf(&details, "-- to run this case alone: testbed compat --seed %d --rounds 1 --case %d\n%s", r.seed, s.index, s.describe())
		}
	}
	return fmt.Errorf("%w\n%s", err, details.String())
}
