package coordinator

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"pgfanout/internal/base/task"
)

// orphanInterval is the time between searches for orphans.
const orphanInterval = time.Second

// recoverPayments ends the payments of earlier runs: it commits those in the decision log and rolls
// back the others. A participant that is down does not delay the recovery of the other.
func (c *coordinator) recoverPayments(ctx context.Context) error {
	committed := c.log.listCommitted()
	for _, key := range committed {
		c.active.Store(key, nil)
	}
	group, ctx := errgroup.WithContext(ctx)
	for _, p := range c.getParticipants() {
		group.Go(func() error {
			return c.retryOperation(ctx, func() error { return c.recoverParticipant(ctx, p, committed) })
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	for _, key := range committed {
		c.log.forgetCommit(key)
		c.active.Delete(key)
	}
	c.logger.Info("recovery is complete", "logged_commit_count", len(committed))
	return nil
}

func (c *coordinator) recoverParticipant(ctx context.Context, p *participant, committed []string) error {
	if err := p.initialize(ctx, c.runPrefix); err != nil {
		return err
	}
	for _, key := range committed {
		if err := p.sendVerdict(ctx, key, OperationCommit); err != nil {
			return err
		}
	}
	return c.rollBackOrphans(ctx, p)
}

// rollBackOrphans rolls back the transactions of p that belong to no active payment. They are from
// an earlier run, or their PREPARE timed out and took effect after the rollback was sent.
func (c *coordinator) rollBackOrphans(ctx context.Context, p *participant) error {
	prefix := c.options.Name + ":"
	candidates, err := p.listPrepared(ctx, prefix)
	candidates = slices.DeleteFunc(candidates, func(key string) bool {
		_, isActive := c.active.Load(key)
		return isActive
	})
	if err != nil || len(candidates) == 0 {
		return err
	}
	if index := slices.IndexFunc(candidates, func(key string) bool { return !strings.HasPrefix(key, c.runPrefix) }); index >= 0 {
		return fmt.Errorf("%s: %w: the verdict on prepared payment %s is in a decision log other than %s: "+
			"use the --data-directory that holds it, or another --name", p.name, errSetup, candidates[index], c.log.path)
	}
	// A candidate may have ended normally since it was listed. It cannot become active again, so it
	// is an orphan if it is still prepared.
	prepared, err := p.listPrepared(ctx, prefix)
	slices.Sort(prepared)
	for _, key := range candidates {
		if _, isPrepared := slices.BinarySearch(prepared, key); isPrepared && err == nil {
			err = p.sendVerdict(ctx, key, OperationRollback)
		}
	}
	return err
}

// watchOrphans rolls back the orphans of p at intervals, until ctx ends.
func (c *coordinator) watchOrphans(ctx context.Context, p *participant) {
	for task.Sleep(ctx, orphanInterval) == nil {
		if err := c.rollBackOrphans(ctx, p); err != nil && ctx.Err() == nil {
			c.logFailure(err)
		}
	}
}
