package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"time"

	"github.com/jackc/pgx/v5"

	"pgfanout/internal/base/task"
	"pgfanout/testbed/load"
	"pgfanout/testbed/probe"
	"pgfanout/testbed/topology"
)

// The scenario in-doubt is a catch-up during which the subscriber holds Options.InDoubtCount prepared transactions.
//
// An applier may defer a PREPARE whose verdict is already in the change log, so a backlog with both records does not
// hold anything on the subscriber. Here the first generation is prepared on the subscriber before the backlog. During the
// backlog, each of its verdicts follows a PREPARE of the second generation, whose verdicts the publisher never writes.
// GIDs are unique in a server, and a prepared transaction slows all its databases, so each turn has its own server.
const (
	inDoubtTitle = "Catch-up, analytics alone, 1% two-phase, with transactions in doubt throughout"
	// generationCommitCount is the number of commits in which a generation replaces the previous one: five minutes at 40,000 txn/s.
	generationCommitCount = 12_000_000
	// slowestIntervalLength is the length of the interval whose lowest rate is reported.
	slowestIntervalLength = 4 * time.Second
	// builtInTimeLimit ends the turn of built-in replication, which would take an hour and only slows as its update chains grow.
	builtInTimeLimit = time.Minute
)

// inDoubtBacklog writes the backlog, and maps its probe rows to commit counts.
type inDoubtBacklog struct {
	deployment *deployment
	conn       *pgx.Conn // to the publisher
	// The transactions with the numbers in [resolvedCount, preparedCount) are in doubt.
	resolvedCount, preparedCount int
	// commitCounts holds, by key, the number of the backlog's commits that precede each probe row.
	commitCounts map[int64]int64
	lastProbeID  int64
}

// progressSample is the state of a subscriber during a catch-up.
type progressSample struct {
	elapsed     time.Duration
	commitCount int64
}

func runInDoubt(ctx context.Context, r *runner) error {
	preparedLimit := strconv.Itoa(r.InDoubtCount + 500)
	l := analytics
	l.hasServerForEachTurn = true
	l.serverProfile = serverProfile{
		// The publisher is idle while a subscriber is timed, so its settings only shorten the preparation.
		publisherSettings:  map[string]string{"max_prepared_transactions": preparedLimit, "fsync": "off", "autovacuum": "off"},
		subscriberSettings: map[string]string{"max_prepared_transactions": preparedLimit, "max_wal_size": "3GB"},
		subscriberWALSize:  3072,
	}
	d, err := r.deploy(ctx, l, r.Contenders[0])
	if err != nil {
		return err
	}
	sets, err := d.addStoppedSets(ctx)
	if err != nil {
		return err
	}
	b := &inDoubtBacklog{deployment: d, commitCounts: map[int64]int64{}}
	if b.conn, err = d.Publisher.Connect(ctx); err != nil {
		return err
	}
	defer b.conn.Close(ctx)
	if err := b.prepareFirstGeneration(ctx); err != nil {
		return err
	}
	if err := r.cores.runUnrestricted(func() error { return b.commitTransactions(ctx) }); err != nil {
		return err
	}
	if err := d.waitForRelays(ctx); err != nil {
		return err
	}
	for _, set := range sets {
		if err := b.timeSet(ctx, set); err != nil {
			return err
		}
	}
	if r.isKept {
		return nil
	}
	return r.close() // the prepared transactions prevent the removal of the databases
}

func formatInDoubtGID(number int) string { return fmt.Sprintf("'in_doubt_%d'", number) }

func (b *inDoubtBacklog) prepareTransaction(ctx context.Context) error {
	sql := b.deployment.workload.IsolatedScript.Statements[0].SQL
	_, err := b.conn.Exec(ctx, "BEGIN; "+sql+"; PREPARE TRANSACTION "+formatInDoubtGID(b.preparedCount))
	b.preparedCount++
	return err
}

// prepareFirstGeneration leaves the first generation prepared on every subscriber, and stops their servers.
func (b *inDoubtBacklog) prepareFirstGeneration(ctx context.Context) error {
	d := b.deployment
	if err := d.Publisher.Exec(ctx, d.workload.UnprunedSQL); err != nil {
		return err
	}
	for range d.runner.InDoubtCount {
		if err := b.prepareTransaction(ctx); err != nil {
			return err
		}
	}
	for _, set := range d.sets {
		for _, step := range []func(context.Context) error{set.start, set.waitUntilCurrent, set.stop, set.replicas[0].Server.Stop} {
			if err := step(ctx); err != nil {
				return err
			}
		}
	}
	return nil
}

// commitTransactions runs the load, and meanwhile replaces transactions in doubt and commits probe rows.
func (b *inDoubtBacklog) commitTransactions(ctx context.Context) error {
	r := b.deployment.runner
	options := b.deployment.getBacklogOptions(0.01, cmp.Or(r.TransactionCount, r.scaleCount(6_000_000)))
	generator, err := load.Start(ctx, options)
	if err != nil {
		return err
	}
	for isLast := false; !isLast && err == nil; {
		select {
		case <-generator.Done():
			isLast = true
		case <-time.After(10 * time.Millisecond):
		}
		commitCount := generator.GetCounts().Committed
		err = b.replaceTransactions(ctx, int(int64(r.InDoubtCount)*commitCount/max(generationCommitCount, options.TransactionCount)))
		if err == nil {
			b.lastProbeID, _, err = probe.CommitWithLSN(ctx, b.conn)
			b.commitCounts[b.lastProbeID] = commitCount
		}
	}
	counts, loadErr := generator.Stop()
	r.logf("backlog: %v; %d of the %d transactions in doubt were replaced", counts, b.resolvedCount, r.InDoubtCount)
	return errors.Join(err, loadErr)
}

// replaceTransactions prepares a transaction and commits the oldest, until resolvedCount have been committed.
func (b *inDoubtBacklog) replaceTransactions(ctx context.Context, resolvedCount int) error {
	for ; b.resolvedCount < resolvedCount; b.resolvedCount++ {
		if err := b.prepareTransaction(ctx); err != nil {
			return err
		}
		if _, err := b.conn.Exec(ctx, "COMMIT PREPARED "+formatInDoubtGID(b.resolvedCount)); err != nil {
			return err
		}
	}
	return nil
}

// timeSet starts the set's server, which gives autovacuum the same schedule in every turn, and times the catch-up.
func (b *inDoubtBacklog) timeSet(ctx context.Context, set *replicaSet) error {
	r := b.deployment.runner
	replica := set.replicas[0]
	if err := replica.Server.Start(ctx); err != nil {
		return err
	}
	if err := r.cluster.writeCheckpoints(ctx); err != nil {
		return err
	}
	if err := replica.Exec(ctx, "SELECT pg_stat_reset_shared('checkpointer'), pg_stat_reset_shared('wal')"); err != nil {
		return err
	}
	startBusyTime, startTime := r.cores.readBusyTime(), time.Now()
	if err := set.start(ctx); err != nil {
		return err
	}
	var samples []progressSample
	var busyTime time.Duration
	if err := set.profile(ctx, func() error {
		return set.supervise(ctx, func(ctx context.Context) (err error) {
			samples, err = b.sampleProgress(ctx, set, startTime)
			busyTime = r.cores.readBusyTime() - startBusyTime
			return err
		})
	}); err != nil {
		return err
	}
	if err := b.reportTurn(ctx, set, samples, busyTime); err != nil {
		return err
	}
	if samples[len(samples)-1].commitCount == b.commitCounts[b.lastProbeID] {
		if err := set.stopAndVerify(ctx); err != nil {
			return err
		}
	} else if err := set.stop(ctx); err != nil {
		return err
	}
	if r.isKept {
		return nil
	}
	return replica.Server.Close()
}

// sampleProgress polls the subscriber until it has the backlog. It fails if the subscriber holds fewer than Options.InDoubtCount
// prepared transactions at one of the checks, which are a second apart.
func (b *inDoubtBacklog) sampleProgress(ctx context.Context, set *replicaSet, startTime time.Time) ([]progressSample, error) {
	const sampleInterval = 50 * time.Millisecond
	conn, err := probe.Connect(ctx, set.replicas[0].GetDSN())
	if err != nil {
		return nil, err
	}
	defer conn.Close(ctx)
	var samples []progressSample
	for {
		visibleID, err := probe.ReadVisibleID(ctx, conn)
		if err != nil {
			return nil, err
		}
		sample := progressSample{time.Since(startTime), b.commitCounts[min(visibleID, b.lastProbeID)]}
		isLast := visibleID >= b.lastProbeID || set.contender.isBuiltIn() && sample.elapsed > builtInTimeLimit
		if isLast || len(samples)%int(time.Second/sampleInterval) == 0 {
			var preparedCount int
			if err := conn.QueryRow(ctx, "SELECT count(*) FROM pg_prepared_xact()").Scan(&preparedCount); err != nil {
				return nil, err
			}
			if expected := b.deployment.runner.InDoubtCount; preparedCount < expected {
				return nil, fmt.Errorf("%s: prepared transactions on the subscriber after %d commits: expected at least %d, actual %d",
					set.contender.Name, sample.commitCount, expected, preparedCount)
			}
		}
		samples = append(samples, sample)
		if isLast {
			return samples, nil
		}
		if err := task.Sleep(ctx, sampleInterval); err != nil {
			return nil, err
		}
	}
}

// listIntervalRates returns the rate of each interval of slowestIntervalLength that starts at a sample. The intervals exclude
// the applier's start, which ends with the first commit. If no interval fits, the result is the mean rate.
func listIntervalRates(samples []progressSample) []float64 {
	var rates []float64
	for index, start := range samples {
		later := samples[index:]
		endIndex := slices.IndexFunc(later, func(end progressSample) bool { return end.elapsed-start.elapsed >= slowestIntervalLength })
		if start.commitCount > 0 && endIndex > 0 {
			rates = append(rates, later[endIndex].getRateSince(start))
		}
	}
	if len(rates) == 0 {
		return []float64{samples[len(samples)-1].getRateSince(progressSample{})}
	}
	return rates
}

func (s progressSample) getRateSince(start progressSample) float64 {
	return float64(s.commitCount-start.commitCount) / (s.elapsed - start.elapsed).Seconds()
}

func (b *inDoubtBacklog) reportTurn(ctx context.Context, set *replicaSet, samples []progressSample, busyTime time.Duration) error {
	r := b.deployment.runner
	last := samples[len(samples)-1]
	rates := listIntervalRates(samples)
	meanRate, slowestRate := last.getRateSince(progressSample{}), slices.Min(rates)
	title := fmt.Sprintf("Catch-up, analytics alone, 1%% two-phase, %s in doubt throughout", groupDigits(int64(r.InDoubtCount)))
	r.report.add(measure{key: r.scenarioName, title: title, unit: "txn/s"}, set.contender, meanRate)
	r.report.add(measure{key: r.scenarioName + "-slowest", title: "... slowest 4 s", unit: "txn/s"}, set.contender, slowestRate)
	r.report.add(measure{key: r.scenarioName + "-slowest-share", title: "... of the mean", unit: "%", limit: 75}, set.contender, 100*slowestRate/meanRate)
	r.report.add(measure{key: r.scenarioName + "-cpu", title: "... CPU of all processes", unit: "µs/txn", isLowerBetter: true},
		set.contender, float64(busyTime.Microseconds())/float64(last.commitCount))
	activity, err := topology.QueryValue[string](ctx, set.replicas[0].GetDSN(), `
		SELECT format('%s completed and %s running autovacuums, %s started and %s completed checkpoints, %s of WAL',
			(SELECT sum(autovacuum_count) FROM pg_stat_user_tables WHERE schemaname = 'public'), (SELECT count(*) FROM pg_stat_progress_vacuum),
			num_timed + num_requested, num_done, (SELECT pg_size_pretty(wal_bytes) FROM pg_stat_wal)) FROM pg_stat_checkpointer`)
	var thousands []int
	for index := 0; index < len(rates); index += max(1, len(rates)/20) {
		thousands = append(thousands, int(rates[index]/1000))
	}
	r.logf("%s: %.0f txn/s in %.1f s; %s; thousand txn/s over time: %v", set.contender.Name, meanRate, last.elapsed.Seconds(), activity, thousands)
	return err
}
