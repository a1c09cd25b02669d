package status

import (
	"context"
	"fmt"
	"time"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/base/sqlconn"
	"pgfanout/internal/cli/published"
	"pgfanout/internal/protocol"
	"pgfanout/internal/publisher"
)

const (
	pollInterval = 25 * time.Millisecond
	// publisherPollInterval is the interval at which a wait looks for a restart or failover of the publisher.
	publisherPollInterval = 2 * time.Second
	publisherTimeout      = time.Second
)

// WaitError reports a subscription that has not applied an LSN.
type WaitError struct {
	Subscription Subscription
	Cause        error
}

func (e *WaitError) Error() string {
	return fmt.Sprintf("%v; %s", e.Cause, e.Subscription.DescribeState())
}

// WaitForLSN returns when every configured subscription of a report has applied lsn, as checkApplied
// defines it. It returns a *WaitError when a slot is lost, or when ctx is done.
func (c *Collector) WaitForLSN(ctx context.Context, lsn pg.LSN) error {
	if c.firstWaitTime.IsZero() {
		c.firstWaitTime = time.Now()
	}
	for {
		c.refreshIncarnation(ctx)
		// A request that ctx cancelled would misreport its relay as unreachable.
		report := c.Collect(context.WithoutCancel(ctx))
		pending := c.findPending(report, waitPosition{lsn: lsn, incarnation: c.incarnation, since: c.firstWaitTime})
		if pending == nil {
			return nil
		}
		if pending.Subscription.State == protocol.StateLost || ctx.Err() != nil {
			c.addSubscriberState(ctx, &pending.Subscription)
			return pending
		}
		time.Sleep(pollInterval)
	}
}

// findPending returns the least healthy subscription that has not applied expected, or nil.
func (c *Collector) findPending(report *Report, expected waitPosition) (worst *WaitError) {
	for _, subscription := range report.Subscriptions {
		if _, err := c.Config.GetSubscription(subscription.Name); err != nil {
			continue
		}
		cause := subscription.checkApplied(expected)
		if cause != nil && (worst == nil || subscription.GetHealth() > worst.Subscription.GetHealth()) {
			worst = &WaitError{Subscription: subscription, Cause: cause}
		}
	}
	return worst
}

// refreshIncarnation asks the publisher for its incarnation. A wait for a given LSN also works without
// a connection, so an error keeps the last value.
func (c *Collector) refreshIncarnation(ctx context.Context) {
	if time.Since(c.incarnationTime) < publisherPollInterval {
		return
	}
	c.incarnationTime = time.Now()
	ctx, cancel := context.WithTimeout(ctx, publisherTimeout)
	defer cancel()
	conn, err := published.Connect(ctx, c.Config)
	if err != nil {
		return
	}
	defer sqlconn.Close(conn)
	if host, err := publisher.ReadHostStatus(ctx, conn); err == nil {
		c.incarnation = host.GetIncarnation()
	}
}
