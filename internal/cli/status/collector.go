package status

import (
	"context"
	"fmt"
	"slices"
	"time"

	"pgfanout/internal/apply"
	"pgfanout/internal/base/pg"
	"pgfanout/internal/cli/relayset"
	"pgfanout/internal/config"
	"pgfanout/internal/protocol"
)

const (
	subscriberTimeout = 2 * time.Second
	pollInterval      = 25 * time.Millisecond
)

// Collector builds reports.
type Collector struct {
	Config *config.Config
	Relays *relayset.Set
	// Names selects subscriptions; if it is empty, a report has every subscription and every slot.
	Names []string
}

// Collect returns the current report. A relay that does not answer has the state RelayUnreachable.
func (c *Collector) Collect(ctx context.Context) *Report {
	statuses, errs := c.Relays.GetStatuses(ctx)
	for index, err := range errs {
		if err != nil {
			statuses[index] = &protocol.Status{
				Relay: protocol.RelayStatus{Name: c.Config.Relays[index].Name, State: RelayUnreachable, Error: err.Error()},
			}
		}
	}
	report := mergeStatuses(c.Config, statuses, time.Now())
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
			subscription.PreparedCount, subscription.Prepared = len(progress.Prepared), append(subscription.Prepared[:0], progress.Prepared...)
		}
	}
}

// WaitError reports a subscription that has not applied an LSN.
type WaitError struct {
	Subscription Subscription
	LSN          pg.LSN
}

func (e *WaitError) Error() string {
	return fmt.Sprintf("applied_lsn is %s, expected at least %s; %s", e.Subscription.AppliedLSN, e.LSN, e.Subscription.DescribeState())
}

// WaitForLSN returns when every configured subscription of a report has applied lsn and has no
// copy in progress. It returns a *WaitError when a slot is lost, or when ctx is done.
func (c *Collector) WaitForLSN(ctx context.Context, lsn pg.LSN) error {
	for {
		// A request that ctx cancelled would misreport its relay as unreachable.
		report := c.Collect(context.WithoutCancel(ctx))
		pending := slices.DeleteFunc(report.Subscriptions, func(s Subscription) bool {
			_, err := c.Config.GetSubscription(s.Name)
			return err != nil || s.hasApplied(lsn)
		})
		if len(pending) == 0 {
			return nil
		}
		worst := slices.MaxFunc(pending, func(a, b Subscription) int { return int(a.GetHealth() - b.GetHealth()) })
		if worst.State == protocol.StateLost || ctx.Err() != nil {
			return &WaitError{Subscription: worst, LSN: lsn}
		}
		time.Sleep(pollInterval)
	}
}

func (s *Subscription) hasApplied(lsn pg.LSN) bool {
	return s.AppliedLSN >= max(lsn, 1) && s.State != protocol.StateCopying && s.State != protocol.StateLost
}
