package bench

import (
	"context"
	"fmt"
	"strings"

	"pgfanout/internal/config"
	"pgfanout/testbed/scale"
)

// copyPauseSize gives the copied table two million rows.
const copyPauseSize = 200_000_000

// newCopyPauseScenario runs a scenario of package scale, which has its own servers. Built-in replication has no turn, because
// its copy is not atomic, and it applies a changed row filter only to later changes.
func newCopyPauseScenario(scaleName, description string) scenario {
	return scenario{strings.Replace(scaleName, "copy", "pause", 1), extendedGroup, description, func(ctx context.Context, r *runner) error {
		for _, contender := range r.listTurns() {
			if contender.isBuiltIn() {
				continue
			}
			result, err := scale.Run(ctx, scaleName, scale.Options{
				Size: config.ByteSize(r.scaleCount(copyPauseSize)), OpenCount: r.InDoubtCount, Binary: contender.Binary,
				RelayKeys: r.RelayKeys, SubscriptionKeys: contender.SubscriptionKeys, Progress: r.Progress,
			})
			if err != nil {
				return err
			}
			for index, figure := range result.Figures {
				if figure.Unit == "s" {
					key := fmt.Sprintf("%s-%d", r.scenarioName, index+1)
					r.report.add(measure{key: key, title: "Copy: " + figure.Name, unit: "s", isLowerBetter: true, limit: figure.Limit}, contender, figure.Values[0])
				}
			}
		}
		return nil
	}}
}
