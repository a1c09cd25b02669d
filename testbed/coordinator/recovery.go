package coordinator

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"pgfanout/internal/base/task"
)

// orphanInterval is the time between searches for orphans.
const orphanInterval = time.Second

// recoverPayments fences off the earlier runs of the decision log, and ends their payments.
func (c *coordinator) recoverPayments(ctx context.Context) error {
	logged := c.log.listCommitted()
	for _, step := range []func() error{
		func() error { return c.publisher.initialize(ctx) },
		func() error { return c.ledger.initialize(ctx) },
		func() error { return c.ledger.useConnection(ctx, c.fence.claimLedger) },
		func() error {
			// A run that is superseded meanwhile must notice that at the ledger, instead of terminating its successor.
			if err := c.ledger.terminateOtherRuns(ctx, c.logMarker); err != nil {
				return err
			}
			return c.publisher.terminateOtherRuns(ctx, c.logMarker)
		},
		func() error { return c.resolveOrphans(ctx, logged) },
		func() error { return c.checkForeignPayments(ctx, c.publisher) },
		func() error { return c.checkForeignPayments(ctx, c.ledger) },
	} {
		if err := c.retryOperation(ctx, step); err != nil {
			return err
		}
	}
	for _, key := range logged {
		c.log.forgetCommit(key)
	}
	c.logger.Info("recovery is complete", "logged_commit_count", len(logged))
	return nil
}

// checkForeignPayments refuses a prepared payment that has this coordinator's name and another decision log.
func (c *coordinator) checkForeignPayments(ctx context.Context, p *participant) error {
	keys, err := p.listPrepared(ctx)
	for _, key := range keys {
		if strings.HasPrefix(key, c.options.Name+":") && !strings.Contains(key, c.logMarker) {
			return fmt.Errorf("%s: %w: the verdict on prepared payment %s is in a decision log other than %s: "+
				"use the --data-directory that holds it, or another --name", p.name, errSetup, key, c.log.path)
		}
	}
	return err
}

// resolveOrphans ends the prepared transactions that belong to no active payment. They are from an earlier run,
// or their PREPARE timed out and took effect after the rollback was sent. logged has the commits of earlier runs.
//
// The decision log may be an outdated copy, and the run that has the original may still reach the publisher. That
// run cannot reach the ledger, so the publisher's transactions are ended first, and the ledger's get the same outcome.
func (c *coordinator) resolveOrphans(ctx context.Context, logged []string) error {
	// A payment is prepared on the publisher first, so one in the first list is also in the second, or has ended there.
	ledgerOrphans, err := c.listOrphans(ctx, c.ledger)
	if err != nil {
		return err
	}
	publisherOrphans, err := c.listOrphans(ctx, c.publisher)
	if err != nil {
		return err
	}
	committed, err := c.ledger.listCommitted(ctx, slices.Concat(publisherOrphans, logged))
	if err != nil {
		return err
	}
	ledgerErr := c.ledger.requirePayments(logged, slices.Concat(committed, ledgerOrphans))
	unfinished := slices.DeleteFunc(slices.Clone(logged), func(key string) bool { return slices.Contains(committed, key) })
	if err := c.publisher.sendVerdicts(ctx, publisherOrphans, slices.Concat(committed, logged)); err != nil {
		return err
	}
	committed, err = c.publisher.listCommitted(ctx, slices.Concat(ledgerOrphans, unfinished))
	if err != nil {
		return err
	}
	// A logged commit that a participant lacks ends the run, but only after the other payments have their verdicts.
	ledgerOrphans = slices.DeleteFunc(ledgerOrphans, func(key string) bool { return slices.Contains(logged, key) && !slices.Contains(committed, key) })
	return cmp.Or(c.ledger.sendVerdicts(ctx, ledgerOrphans, committed), ledgerErr, c.publisher.requirePayments(unfinished, committed))
}

// sendVerdicts commits those of keys that are in committed, and rolls back the others.
func (p *participant) sendVerdicts(ctx context.Context, keys, committed []string) error {
	for _, key := range keys {
		verdict := OperationRollback
		if slices.Contains(committed, key) {
			verdict = OperationCommit
		}
		if err := p.sendVerdict(ctx, key, verdict); err != nil {
			return err
		}
	}
	return nil
}

// listOrphans returns the prepared payments of the decision log, under any name, that are not active.
func (c *coordinator) listOrphans(ctx context.Context, p *participant) ([]string, error) {
	candidates, err := p.listPrepared(ctx)
	candidates = slices.DeleteFunc(candidates, func(key string) bool {
		_, isActive := c.active.Load(key)
		return isActive || !strings.Contains(key, c.logMarker)
	})
	if err != nil || len(candidates) == 0 {
		return nil, err
	}
	// A candidate may have ended normally since it was listed. It cannot become active again, so it
	// is an orphan if it is still prepared.
	prepared, err := p.listPrepared(ctx)
	return slices.DeleteFunc(candidates, func(key string) bool { return !slices.Contains(prepared, key) }), err
}

// watchOrphans resolves orphans at intervals, until ctx ends.
func (c *coordinator) watchOrphans(ctx context.Context) {
	for task.Sleep(ctx, orphanInterval) == nil {
		if err := c.resolveOrphans(ctx, nil); err != nil && ctx.Err() == nil {
			c.logFailure(err)
		}
	}
}
