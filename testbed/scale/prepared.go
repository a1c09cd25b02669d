package scale

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"pgfanout/internal/base/pg"
	"pgfanout/testbed/load"
	"pgfanout/testbed/pgserver"
	"pgfanout/testbed/probe"
	"pgfanout/testbed/topology"
	"pgfanout/testbed/workload"
)

const (
	committedGID  = "held-until-commit"
	rolledBackGID = "held-until-rollback"
	heldRowCount  = 1000

	// maxPinnedMebibytes is the publisher's max_wal_size, which it retains without any slot.
	maxPinnedMebibytes = 1024
	// maxRestartIncreaseSeconds limits the dependence of a restart on the age of a prepared transaction.
	maxRestartIncreaseSeconds = 1

	relayRestartFigure      = "relay restart"
	applierRestartFigure    = "applier restart"
	subscriberRestartFigure = "resumption after the subscriber's recovery"
	publisherRestartFigure  = "resumption after the publisher's recovery"
	// underLoad is the suffix of a restart time that includes the commits during the restart.
	underLoad = " under load"
)

var heldGIDs = []string{committedGID, rolledBackGID}

// preparedRun holds two prepared transactions under load. It restarts every process once when they
// are new and once when they are old. Of the subscribers it restarts the first.
type preparedRun struct {
	*cluster
	workload  *workload.Workload
	generator *load.Generator // nil while the load is stopped
	// commitCount counts the commits of the generators that have stopped.
	commitCount int64
	prepareTime time.Time
	prepareLSN  pg.LSN
}

func (r *runner) runPrepared(ctx context.Context) error {
	w, err := workload.Load(r.Workload)
	if err != nil {
		return err
	}
	options := topology.NewWorkloadOptions(w, 2)
	options.Schema += "\n;\nCREATE TABLE held (gid text, id int, PRIMARY KEY (gid, id))"
	options.PublisherSQL += "\n;\nCREATE PUBLICATION held FOR TABLE held"
	for index := range options.Subscriptions {
		subscription := &options.Subscriptions[index]
		subscription.Publications = append([]string{"held"}, subscription.Publications...)
	}
	return r.withCluster(ctx, options, 0, func(c *cluster) error {
		p := &preparedRun{cluster: c, workload: w}
		ctx, cancel := context.WithCancel(ctx) // stops the load after an error
		defer cancel()
		return runSteps(ctx, p.prepareTransactions, p.startLoad, p.measureAtCurrentAge, p.waitUntilOld, p.measureAtCurrentAge,
			p.deliverVerdicts, p.stopLoad, p.recordResults)
	})
}

func (p *preparedRun) prepareTransactions(ctx context.Context) (err error) {
	for _, gid := range heldGIDs {
		sql := fmt.Sprintf("BEGIN; INSERT INTO held SELECT %[1]s, generate_series(1, %[2]d); PREPARE TRANSACTION %[1]s", pg.QuoteLiteral(gid), heldRowCount)
		if err := p.Publisher.Exec(ctx, sql); err != nil {
			return err
		}
	}
	p.prepareTime = time.Now()
	p.prepareLSN, err = p.readWALPosition(ctx)
	return err
}

func (p *preparedRun) startLoad(ctx context.Context) (err error) {
	p.generator, err = load.Start(ctx, load.Options{
		DSN: p.Publisher.GetDSN(), Workload: p.workload, Rate: p.Rate, ConnectionCount: 32, TwoPhaseShare: 0.01, RollbackShare: 0.1,
		Seed: uint64(p.commitCount),
	})
	return err
}

func (p *preparedRun) stopLoad(context.Context) error {
	counts, err := p.generator.Stop()
	p.generator = nil
	p.commitCount = p.commitCount + counts.Committed
	return err
}

func (p *preparedRun) getCommitCount() int64 {
	return p.commitCount + p.generator.GetCounts().Committed
}

func (p *preparedRun) waitUntilOld(ctx context.Context) error {
	return p.recordLag(ctx, "lag between the restarts", func(ctx context.Context) error {
		for tickCount := 0; time.Since(p.prepareTime) < p.PreparedDuration || p.getCommitCount() < p.CommitCount; tickCount++ {
			if tickCount%30 == 0 {
				p.logf("%d commits have passed the prepared transactions", p.getCommitCount())
			}
			select {
			case <-time.After(time.Second):
			case <-p.generator.Done():
				_, err := p.generator.Wait()
				return fmt.Errorf("the load ended early: %w", cmp.Or(err, ctx.Err()))
			}
		}
		return nil
	}, p.Subscribers...)
}

func (p *preparedRun) measureAtCurrentAge(ctx context.Context) error {
	p.report.addValue("age at the start of the restarts", "s", time.Since(p.prepareTime).Round(time.Second).Seconds(), 0)
	commitCount := p.getCommitCount()
	startTime := time.Now()
	if err := p.recordLag(ctx, "lag", p.sleepForLagDuration, p.Subscribers...); err != nil {
		return err
	}
	p.report.addValue("commit rate", "txn/s", float64(p.getCommitCount()-commitCount)/time.Since(startTime).Seconds(), 0)
	// The load stops before the publisher's crash, because it cannot recover its own prepared transactions.
	subscriber := p.Subscribers[0]
	timeRelay := func(ctx context.Context) (time.Duration, error) {
		return p.timeDaemonRestart(ctx, p.relay.Daemon, subscriber)
	}
	timeApplier := func(ctx context.Context) (time.Duration, error) {
		return p.timeDaemonRestart(ctx, subscriber.Applier, subscriber)
	}
	return runSteps(ctx,
		p.newRestartStep(relayRestartFigure+underLoad, p.RestartCount, timeRelay),
		p.newRestartStep(applierRestartFigure+underLoad, p.RestartCount, timeApplier),
		p.newRestartStep(subscriberRestartFigure, 1, p.timeSubscriberRestart),
		p.stopLoad,
		p.newRestartStep(relayRestartFigure, p.RestartCount, timeRelay),
		p.newRestartStep(applierRestartFigure, p.RestartCount, timeApplier),
		p.newRestartStep(publisherRestartFigure, 1, p.timePublisherRestart),
		p.startLoad)
}

// newRestartStep returns a step that times count restarts, and checks that both transactions survive them.
func (p *preparedRun) newRestartStep(name string, count int, measure func(context.Context) (time.Duration, error)) func(context.Context) error {
	return func(ctx context.Context) error {
		if err := p.recordTimes(name, count, maxRestartSeconds, func() (time.Duration, error) { return measure(ctx) }); err != nil {
			return err
		}
		if err := p.checkHeld(ctx, heldGIDs, ""); err != nil {
			return fmt.Errorf("%s: %w", name, err)
		}
		return nil
	}
}

// timeSubscriberRestart returns the time from the end of crash recovery until the subscriber shows a
// commit that followed the crash.
func (p *preparedRun) timeSubscriberRestart(ctx context.Context) (time.Duration, error) {
	subscriber := p.Subscribers[0]
	subscriber.Server.Kill()
	id, err := probe.Commit(ctx, p.Publisher.GetDSN())
	if err != nil {
		return 0, err
	}
	return timeAfterRecovery(ctx, subscriber.Server, func() error { return probe.WaitUntilVisible(ctx, subscriber.GetDSN(), id) })
}

func (p *preparedRun) timePublisherRestart(ctx context.Context) (time.Duration, error) {
	p.Publisher.Server.Kill()
	return timeAfterRecovery(ctx, p.Publisher.Server, func() error { return p.waitUntilCurrent(ctx, p.Subscribers[0]) })
}

// timeAfterRecovery starts a server, and then times wait.
func timeAfterRecovery(ctx context.Context, server *pgserver.Server, wait func() error) (time.Duration, error) {
	if err := server.Start(ctx); err != nil {
		return 0, err
	}
	startTime := time.Now()
	err := wait()
	return time.Since(startTime), err
}

// checkHeld checks, on every subscriber once it is current, which of heldGIDs are prepared and which
// rows of table held are visible.
func (p *preparedRun) checkHeld(ctx context.Context, expectedGIDs []string, expectedRows string) error {
	for _, subscriber := range p.Subscribers {
		if err := p.waitUntilCurrent(ctx, subscriber); err != nil {
			return err
		}
		gids, err := subscriber.ListPreparedGIDs(ctx)
		if err != nil {
			return err
		}
		rows, err := topology.QueryValue[string](ctx, subscriber.GetDSN(),
			"SELECT array_to_string(array(SELECT count(*) || ' of ' || gid FROM held GROUP BY gid), ', ')")
		if err != nil {
			return err
		}
		gids = slices.DeleteFunc(gids, func(gid string) bool { return !slices.Contains(heldGIDs, gid) })
		if !slices.Equal(gids, expectedGIDs) || rows != expectedRows {
			return fmt.Errorf("subscriber %s: expected GIDs %q and rows %q, actual %q and %q", subscriber.Name, expectedGIDs, expectedRows, gids, rows)
		}
	}
	return nil
}

func (p *preparedRun) deliverVerdicts(ctx context.Context) error {
	lsn, err := p.readWALPosition(ctx)
	if err != nil {
		return err
	}
	p.report.addValue("age at the verdicts", "s", time.Since(p.prepareTime).Seconds(), 0)
	p.report.addValue("commits since PREPARE", "", float64(p.getCommitCount()), 0)
	p.report.addValue("WAL since PREPARE", "MiB", float64(lsn-p.prepareLSN)/mebibyte, 0)
	committedRows := fmt.Sprintf("%d of %s", heldRowCount, committedGID)
	if err := p.Publisher.Exec(ctx, "COMMIT PREPARED "+pg.QuoteLiteral(committedGID)); err != nil {
		return err
	}
	if err := p.checkHeld(ctx, []string{rolledBackGID}, committedRows); err != nil {
		return err
	}
	if err := p.Publisher.Exec(ctx, "ROLLBACK PREPARED "+pg.QuoteLiteral(rolledBackGID)); err != nil {
		return err
	}
	return p.checkHeld(ctx, nil, committedRows)
}

func (p *preparedRun) recordResults(ctx context.Context) error {
	p.report.addValue("WAL pinned on the publisher, peak", "MiB", float64(p.monitor.getPeaks().pinnedWAL)/mebibyte, maxPinnedMebibytes)
	p.recordPeakMemory()
	for _, name := range []string{
		relayRestartFigure, applierRestartFigure, relayRestartFigure + underLoad, applierRestartFigure + underLoad,
		subscriberRestartFigure, publisherRestartFigure,
	} {
		p.report.addIncrease(name, maxRestartIncreaseSeconds)
	}
	p.report.addIncrease("lag, p50", maxLagIncreaseMilliseconds)
	if err := p.compareContents(ctx); err != nil {
		return err
	}
	for _, subscriber := range p.Subscribers {
		if gids, err := subscriber.ListPreparedGIDs(ctx); err != nil || len(gids) > 0 {
			return cmp.Or(err, fmt.Errorf("subscriber %s: expected no prepared transaction, actual %q", subscriber.Name, gids))
		}
	}
	return nil
}
