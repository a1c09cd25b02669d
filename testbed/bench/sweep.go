package bench

import (
	"context"
	"fmt"
	"os"
	"time"
)

// sweepLoadShares holds the offered loads as fractions of Options.Rate.
var sweepLoadShares = []float64{0.125, 0.25, 0.375, 0.5, 0.75, 1, 1.25, 1.5, 2}

// overloadLag is the p99 lag in milliseconds above which a contender's sweep ends.
const overloadLag = 3000

// runSweep measures lag at increasing loads and plots it.
func runSweep(ctx context.Context, r *runner) error {
	var curves []curve
	err := r.forEachLiveSet(ctx, allSubscribers, func(set *replicaSet) error {
		c := curve{name: set.contender.Name}
		for _, share := range sweepLoadShares {
			options := set.deployment.getPeakLoad(8 * time.Second)
			options.Rate *= share
			result, err := set.measureLag(ctx, options, nil)
			if err != nil {
				return err
			}
			p := point{rate: result.counts.GetCommitRate(), p50: result.samples.GetPercentile(50), p99: result.samples.GetPercentile(99)}
			c.points = append(c.points, p)
			key := fmt.Sprintf("%.0f", options.Rate)
			r.report.add(measure{key: "sweep-" + key + "-rate", title: formatNumber(options.Rate) + " txn/s offered: committed", unit: "txn/s"}, set.contender, p.rate)
			set.addLag(key+"-p99", "... lag p99", 0, p.p99)
			if p.p99 > overloadLag {
				break
			}
		}
		curves = append(curves, c)
		return nil
	})
	if err != nil {
		return err
	}
	r.logf("writing %s", r.PlotPath)
	return os.WriteFile(r.PlotPath, renderPlot(curves), 0o644)
}
