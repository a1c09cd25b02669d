package status

import (
	"context"
	"sync"
	"time"
)

const verdictTimeout = 3 * time.Second

// AddVerdicts sets the verdict of each prepared transaction that the report lists.
func (c *Collector) AddVerdicts(ctx context.Context, report *Report) {
	ctx, cancel := context.WithTimeout(ctx, verdictTimeout)
	defer cancel()
	var group sync.WaitGroup
	for _, subscription := range report.Subscriptions {
		group.Go(func() { c.Relays.AddVerdicts(ctx, subscription.Name, subscription.Prepared) })
	}
	group.Wait()
}
