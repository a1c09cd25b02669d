package status

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/base/sqlconn"
	"pgfanout/internal/base/task"
	"pgfanout/internal/cli/published"
	"pgfanout/internal/protocol"
	"pgfanout/internal/publisher"
)

const (
	pollInterval = 25 * time.Millisecond
	// databasePollInterval replaces pollInterval while each poll opens a connection to a subscriber.
	databasePollInterval = 250 * time.Millisecond
	// publisherPollInterval is the interval at which a wait looks for a restart or failover of the publisher.
	publisherPollInterval = 2 * time.Second
	// publisherTimeout exceeds the time for which a connection waits for a silent host of the DSN.
	publisherTimeout = 3 * time.Second
	// unstoredLossTimeout is the time for which a wait outlasts a loss that can end without a resync. A relay reports
	// its refusal of a wrong database until it has admitted the next applier, which may just have been started.
	// Just after a resync, an applier without a position still reports the refusal of the former slot. The last
	// report of a refused applier also remains after its exit.
	unstoredLossTimeout = 5 * time.Second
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
// defines it, in the database of its dsn if that is readable. It returns a *WaitError when a slot is lost, or when ctx is done.
func (c *Collector) WaitForLSN(ctx context.Context, lsn pg.LSN) error {
	return c.waitForPosition(ctx, &lsn, c.readPrimary)
}

// WaitForCurrentLSN is WaitForLSN for everything that the publisher has committed, starting with conn's server. It
// reads the LSN again from each new primary, because conn may lead to a former one. It closes conn before it waits.
func (c *Collector) WaitForCurrentLSN(ctx context.Context, conn *pgx.Conn) (lsn pg.LSN, err error) {
	readPosition := func(ctx context.Context, conn *pgx.Conn) error {
		primary, err := publisher.ReadHostStatus(ctx, conn)
		if err != nil || lsn != 0 && primary.GetIncarnation() == c.primary.GetIncarnation() {
			return err
		}
		currentLSN, err := published.ReadCurrentLSN(ctx, conn)
		if err == nil {
			lsn = currentLSN
			c.primary = primary
		}
		return err
	}
	// Even the shortest timeout must end with the subscription's state, so the first position has its own.
	readCtx, cancel := context.WithTimeout(context.WithoutCancel(ctx), sqlconn.ConnectTimeout)
	defer cancel()
	err = readPosition(readCtx, conn)
	sqlconn.Close(conn)
	if err != nil {
		return 0, err
	}
	c.primaryTime = time.Now()
	err = c.waitForPosition(ctx, &lsn, readPosition)
	return lsn, err
}

// PinPublisher makes later waits succeed only with positions of conn's server and database. It fails if a relay
// knows that the server has been replaced.
func (c *Collector) PinPublisher(ctx context.Context, conn *pgx.Conn) error {
	if err := c.readPrimary(ctx, conn); err != nil {
		return err
	}
	c.isPrimaryPinned = true
	if rank := c.Collect(ctx).getMaxRank(); rank.IsAbove(c.primary.GetRank()) {
		return fmt.Errorf("the publisher that answered is a former primary: expected %s, actual %s; run the command again when the primary is reachable", rank, c.primary.GetRank())
	}
	return nil
}

func (c *Collector) readPrimary(ctx context.Context, conn *pgx.Conn) error {
	primary, err := publisher.ReadHostStatus(ctx, conn)
	if err == nil {
		c.primary = primary
	}
	return err
}

func (r *Report) getMaxRank() (maxRank pg.PrimaryRank) {
	for _, relay := range r.Relays {
		if rank := relay.GetPublisherRank(); rank.IsAbove(maxRank) {
			maxRank = rank
		}
	}
	return maxRank
}

// waitForPosition periodically calls readPublisher, which may change *lsn.
func (c *Collector) waitForPosition(ctx context.Context, lsn *pg.LSN, readPublisher func(context.Context, *pgx.Conn) error) error {
	if c.firstWaitTime.IsZero() {
		c.firstWaitTime = time.Now()
	}
	defer c.keepAppliersActive(ctx)()
	for startTime := time.Now(); ; {
		c.pollPublisher(ctx, readPublisher)
		// A request that ctx cancelled would misreport its relay as unreachable.
		report := c.Collect(context.WithoutCancel(ctx))
		pending := c.findPending(report, waitPosition{
			lsn: *lsn, primary: c.primary, requiresCurrentPrimary: c.RequiresCurrentPrimary, maxRank: report.getMaxRank(), since: c.firstWaitTime,
		})
		interval := pollInterval
		if pending == nil {
			pending, interval = c.findDatabaseMismatch(context.WithoutCancel(ctx), report, *lsn), databasePollInterval
		}
		if pending == nil {
			return nil
		}
		view := pending.Subscription.view
		mayResume := view.SlotStatus != nil && (view.LostReason != "" || view.Generation != 0) &&
			!view.IsLossStored && time.Since(startTime) < unstoredLossTimeout
		if pending.Subscription.State == protocol.StateLost && !mayResume || ctx.Err() != nil {
			c.addSubscriberState(ctx, &pending.Subscription)
			return pending
		}
		time.Sleep(interval)
	}
}

// keepAppliersActive makes idle appliers check their subscribers, which checkApplied requires, until stop is called.
func (c *Collector) keepAppliersActive(ctx context.Context) (stop func()) {
	names := c.Names
	if len(names) == 0 {
		for index := range c.Config.Subscriptions {
			names = append(names, c.Config.Subscriptions[index].Name)
		}
	}
	ctx, cancel := context.WithCancel(ctx)
	var group sync.WaitGroup
	group.Go(func() {
		for ; ctx.Err() == nil; _ = task.Sleep(ctx, protocol.WakeInterval) {
			c.Relays.WakeAppliers(ctx, names)
		}
	})
	return func() {
		cancel()
		group.Wait()
	}
}

// findPending returns the least healthy subscription that has not applied expected, or nil.
func (c *Collector) findPending(report *Report, expected waitPosition) (worst *WaitError) {
	for _, subscription := range report.Subscriptions {
		configured, err := c.Config.GetSubscription(subscription.Name)
		if err != nil {
			continue
		}
		cause := subscription.checkApplied(expected)
		// The relay's file may be another one, or may not have been loaded yet.
		if cause == nil && !c.IgnoresPublications && !configured.HasPublications(subscription.view.Publications) {
			cause = fmt.Errorf("the slot has publications = %q, but this configuration file has %q", subscription.view.Publications, configured.Publications)
		}
		if cause == nil && subscription.ConfirmedLSN < subscription.view.SwitchLSN {
			cause = fmt.Errorf("the publications change at LSN %s, but confirmed_lsn is %s", subscription.view.SwitchLSN, subscription.ConfirmedLSN)
		}
		if cause != nil && (worst == nil || subscription.GetHealth() > worst.Subscription.GetHealth()) {
			worst = &WaitError{Subscription: subscription, Cause: cause}
		}
	}
	return worst
}

// pollPublisher calls read if that is due. A wait also works without a connection, so an error keeps the last values.
func (c *Collector) pollPublisher(ctx context.Context, read func(context.Context, *pgx.Conn) error) {
	if c.isPrimaryPinned || time.Since(c.primaryTime) < publisherPollInterval {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, publisherTimeout)
	defer cancel()
	if conn, err := published.Connect(ctx, c.Config); err == nil {
		_ = read(ctx, conn)
		sqlconn.Close(conn)
	}
	c.primaryTime = time.Now()
}
