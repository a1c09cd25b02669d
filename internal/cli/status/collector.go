package status

import (
	"context"
	"slices"
	"time"

	"pgfanout/internal/apply"
	"pgfanout/internal/base/pg"
	"pgfanout/internal/cli/relayset"
	"pgfanout/internal/config"
	"pgfanout/internal/protocol"
)

const subscriberTimeout = 2 * time.Second

// Collector builds reports.
type Collector struct {
	Config *config.Config
	Relays *relayset.Set
	// Names selects subscriptions; if it is empty, a report has every subscription and every slot.
	Names []string

	firstWaitTime   time.Time
	incarnation     pg.Incarnation // of the publisher, as last read
	incarnationTime time.Time      // of the last attempt to read it
}

// Collect returns the current report. A relay that does not answer has the state RelayUnreachable.
func (c *Collector) Collect(ctx context.Context) *Report {
	requestTime := time.Now() // with the ages in a response, it gives times that are never too late
	statuses, errs := c.Relays.GetStatuses(ctx)
	for index, err := range errs {
		if err != nil {
			statuses[index] = &protocol.Status{
				Relay: protocol.RelayStatus{Name: c.Config.Relays[index].Name, State: RelayUnreachable, Error: err.Error()},
			}
		}
	}
	report := mergeStatuses(c.Config, statuses, requestTime)
	report.Subscriptions = slices.DeleteFunc(report.Subscriptions, func(s Subscription) bool {
		return len(c.Names) > 0 && !slices.Contains(c.Names, s.Name)
	})
	return report
}

// AddInDoubtTransactions reads the prepared transactions of each lost subscription from its
// subscriber, because its applier has exited. If that fails, the applier's last report remains.
func (c *Collector) AddInDoubtTransactions(ctx context.Context, report *Report) {
	ctx, cancel := context.WithTimeout(ctx, subscriberTimeout)
	defer cancel()
	for index := range c.Config.Subscriptions {
		configured := &c.Config.Subscriptions[index]
		subscription := report.GetSubscription(configured.Name)
		if subscription == nil || subscription.State != protocol.StateLost || config.CheckDSN(configured.DSN) != nil {
			continue
		}
		if progress, err := apply.ReadProgress(ctx, configured); err == nil {
			subscription.PreparedCount = len(progress.Prepared)
			subscription.Prepared = append(subscription.Prepared[:0], progress.Prepared...)
		}
	}
}
