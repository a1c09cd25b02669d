package bench

import (
	"context"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"pgfanout/testbed/probe"
	"pgfanout/testbed/workload"
)

// largeWrite describes transactions on 2 GB of rows of the table parcel, behind which small commits wait.
type largeWrite struct {
	title string
	// isUpdate updates existing rows. Otherwise each of sessionCount transactions inserts a part of the rows.
	isUpdate     bool
	sessionCount int64
	isPrepared   bool
}

func buildParcelInsertSQL(firstID, rowCount int64) string {
	return fmt.Sprintf("INSERT INTO parcel SELECT id, 0, repeat(md5(id::text), 16) FROM (SELECT generate_series(%d, %d) AS id) ids", firstID, firstID+rowCount-1)
}

func newLargeWriteScenario(name string, w largeWrite) scenario {
	w.title = "Highest lag of small commits behind " + w.title
	return scenario{name, behindGroup, w.title, w.run}
}

func (w largeWrite) run(ctx context.Context, r *runner) error {
	const rowSize = 520
	rowCount := r.scaleCount(2_000_000_000 / rowSize)
	parcels := &workload.Workload{
		Name: "parcels", Schema: "CREATE TABLE parcel (id bigint PRIMARY KEY, amount int, note text)", Publications: "CREATE PUBLICATION parcels FOR TABLE parcel",
		Subscriptions: []workload.Subscription{{Name: "parcels", Publications: []string{"parcels"}}},
	}
	if w.isUpdate {
		parcels.Seed = buildParcelInsertSQL(1, rowCount)
	}
	return r.forEachLiveSet(ctx, layout{generated: parcels, subscriberCount: 1}, func(set *replicaSet) error {
		publisher := set.deployment.Publisher
		err := set.measureHighestLag(ctx, w.title, 2*time.Second, func(ctx context.Context) error {
			var sessions errgroup.Group
			for index := range w.sessionCount {
				sql := buildParcelInsertSQL(1+index*rowCount, rowCount/w.sessionCount)
				if w.isUpdate {
					sql = "UPDATE parcel SET amount = 1"
				}
				if w.isPrepared {
					sql = "BEGIN; " + sql + "; PREPARE TRANSACTION 'large'"
				}
				sessions.Go(func() error { return publisher.Exec(ctx, sql) })
			}
			return sessions.Wait()
		})
		if err != nil || !w.isPrepared {
			return err
		}
		return publisher.Exec(ctx, "COMMIT PREPARED 'large'")
	})
}

// measureHighestLag reports the highest lag of the probe rows that are committed during write and directly after it.
func (s *replicaSet) measureHighestLag(ctx context.Context, title string, limit time.Duration, write func(context.Context) error) error {
	r := s.deployment.runner
	if err := r.cluster.writeCheckpoints(ctx); err != nil {
		return err
	}
	return s.supervise(ctx, func(ctx context.Context) error {
		return s.profile(ctx, func() error {
			meter, err := probe.StartMeter(ctx, s.deployment.Publisher.GetDSN(), s.listDSNs())
			if err != nil {
				return err
			}
			defer meter.Close()
			startTime := time.Now()
			if err := write(ctx); err != nil {
				return err
			}
			writeTime := time.Since(startTime)
			samples, err := meter.Finish()
			if err != nil {
				return err
			}
			r.logf("%s: the publisher wrote for %.1f s; lag p50 %.1f ms, p99 %.1f ms, max %.1f ms", s.contender.Name, writeTime.Seconds(),
				samples.GetPercentile(50), samples.GetPercentile(99), samples.GetPercentile(100))
			r.report.add(measure{key: r.scenarioName, title: title, unit: "ms", isLowerBetter: true, limit: float64(limit.Milliseconds())},
				s.contender, samples.GetPercentile(100))
			return nil
		})
	})
}
