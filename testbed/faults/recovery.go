package faults

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/base/task"
	"pgfanout/internal/format/failure"
	"pgfanout/testbed/topology"
)

const (
	// recoveryTimeout is the time after which a missing recovery counts as a hang.
	recoveryTimeout = 2 * time.Minute
	// attemptTimeout bounds a request to a server that may be paused.
	attemptTimeout     = 40 * time.Second
	statusPollInterval = 150 * time.Millisecond
)

// errFatal marks an error of a condition that waiting cannot remove.
var errFatal = errors.New("violation")

func requireRelaysAt(current *topology.Status, lsn pg.LSN) error {
	for _, relay := range current.Relays {
		if relay.State != "streaming" {
			return fmt.Errorf("expected a streaming relay, actual %+v", relay)
		}
	}
	return current.RequireDecoded(lsn)
}

func (c *campaign) waitUntil(ctx context.Context, check func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(ctx, recoveryTimeout)
	defer cancel()
	var fatalErr error
	err := topology.WaitUntil(ctx, func(ctx context.Context) error {
		ctx, cancel := context.WithTimeout(ctx, attemptTimeout)
		defer cancel()
		err := check(ctx)
		if errors.Is(err, errFatal) {
			fatalErr = err
			err = nil
		}
		return err
	})
	return errors.Join(fatalErr, err)
}

func (c *campaign) tryCommand(ctx context.Context, arguments ...string) error {
	result, err := c.RunCommand(ctx, arguments...)
	if err == nil && result.ExitCode != 0 {
		err = fmt.Errorf("pgfanout %q exited with code %d: %s", arguments, result.ExitCode, result.Stderr)
	}
	return err
}

// runCommand repeats a command until it succeeds.
func (c *campaign) runCommand(ctx context.Context, arguments ...string) error {
	return c.waitUntil(ctx, func(ctx context.Context) error { return c.tryCommand(ctx, arguments...) })
}

// runResync needs both confirmations, because a column list gives history.receipt subscriber-only values, and some subscriptions keep
// removed partitions. No client changes the key of a receipt, and the history ignores kept rows.
func (c *campaign) runResync(ctx context.Context, name string) error {
	return c.runCommand(ctx, "resync", name, "--pair-by-key", "--remove-kept-rows")
}

// readStatus also records a claim for each streaming subscriber whose history the round cannot replace.
func (c *campaign) readStatus(ctx context.Context) (current topology.Status, err error) {
	if err := task.Sleep(ctx, statusPollInterval); err != nil {
		return current, err
	}
	requestTime := time.Now()
	result, err := c.RunCommand(ctx, "status", "--json")
	if err == nil {
		err = json.Unmarshal([]byte(result.Stdout), &current)
	}
	for index, subscriber := range c.Subscribers {
		if subscription := current.GetSubscription(subscriber.Name); subscription.State == "streaming" && !c.mayBeLost[index] {
			c.recorder.RecordConfirmed(index, requestTime, subscription.ConfirmedLSN)
		}
	}
	return current, err
}

func (c *campaign) requireState(ctx context.Context, name, state string) (topology.SubscriptionStatus, error) {
	current, err := c.readStatus(ctx)
	subscription := current.GetSubscription(name)
	if err == nil && subscription.State != state {
		err = fmt.Errorf("expected the state %s, actual %+v", state, subscription)
	}
	return subscription, err
}

func (c *campaign) waitForState(ctx context.Context, name, state string) (subscription topology.SubscriptionStatus, err error) {
	err = c.waitUntil(ctx, func(ctx context.Context) (err error) {
		subscription, err = c.requireState(ctx, name, state)
		return err
	})
	return subscription, err
}

// markPosition returns an LSN after everything that has committed, and a later transaction.
func (c *campaign) markPosition(ctx context.Context) (lsn pg.LSN, id int, err error) {
	err = c.waitUntil(ctx, func(ctx context.Context) error {
		text, err := topology.QueryValue[string](ctx, c.publisherDSN, "SELECT pg_logical_emit_message(true, 'faults', '')::text")
		if err == nil {
			lsn, err = pg.ParseLSN(text)
		}
		return err
	})
	if err == nil {
		id, err = c.recorder.CommitMarker(ctx)
	}
	return lsn, id, err
}

// waitUntilConfirmed waits until everything that has committed is durable on a subscriber.
func (c *campaign) waitUntilConfirmed(ctx context.Context, index int) error {
	lsn, _, err := c.markPosition(ctx)
	if err != nil {
		return err
	}
	return c.waitUntil(ctx, func(ctx context.Context) error { return c.requireConfirmed(ctx, index, lsn) })
}

func (c *campaign) requireConfirmed(ctx context.Context, index int, lsn pg.LSN) error {
	subscription, err := c.requireState(ctx, c.Subscribers[index].Name, "streaming")
	if err == nil && subscription.ConfirmedLSN < lsn {
		err = fmt.Errorf("expected confirmed_lsn >= %s, actual %+v", lsn, subscription)
	}
	return err
}

func (c *campaign) permitLossOfAll() {
	c.mayBeLost = slices.Repeat([]bool{true}, len(c.Subscribers))
}

// requireRecovery waits until every relay and subscriber has a new transaction. It resyncs the
// subscribers whose loss the round permits.
func (c *campaign) requireRecovery(ctx context.Context) error {
	// Its own source leaves the faults of a seed unchanged.
	rewinder := c.newActor(ctx, rand.New(rand.NewPCG(c.options.Seed, uint64(c.result.CountFaults()))), "rewind")
	start := time.Now()
	lsn, id, err := c.markPosition(ctx)
	if err != nil {
		return err
	}
	err = c.waitUntil(ctx, func(ctx context.Context) error {
		for _, daemon := range c.listActiveDaemons() {
			if err := requireNoCrash(ctx, daemon); err != nil {
				return fmt.Errorf("%w: %w", errFatal, err)
			}
		}
		current, err := c.readStatus(ctx)
		if err != nil {
			return err
		}
		err = requireRelaysAt(&current, lsn)
		for index, subscriber := range c.Subscribers {
			subscription := current.GetSubscription(subscriber.Name)
			// A copy that waits for the migrations is not a stop, and must end within the timeout.
			isStopped := subscription.State == "conflict" || subscription.State == "blocked" && subscription.Failure.Code != failure.CodeCopyWaiting
			if isStopped && !c.isStopPermitted(index, subscription.State, subscription.Error) {
				return fmt.Errorf("%w: %s stopped without cause: %+v", errFatal, subscriber.Name, subscription)
			}
			if isStopped && keptRowsStopPattern.MatchString(subscription.Error) {
				c.countEffect("rewind needed the consent to remove kept rows")
				err = errors.Join(err, c.tryCommand(ctx, "resync", subscriber.Name, "--table", "history.event"))
			}
			if subscription.State == "lost" || !subscriber.Applier.IsRunning() {
				err = errors.Join(err, c.handleLoss(ctx, rewinder, index, subscription))
			} else if subscription.State != "streaming" || subscription.ConfirmedLSN < lsn || !c.recorder.HasReached(index, id) {
				err = errors.Join(err, fmt.Errorf("expected transaction %d and confirmed_lsn >= %s, actual %+v", id, lsn, subscription))
			}
		}
		return err
	})
	c.logf("  recovery took %.1f s", time.Since(start).Seconds())
	return err
}

// handleLoss checks that a loss is permitted, has a reason and ends the applier, and then rewinds or resyncs.
// It always returns an error, because the subscriber has yet to recover.
func (c *campaign) handleLoss(ctx context.Context, rewinder *actor, index int, subscription topology.SubscriptionStatus) error {
	subscriber := c.Subscribers[index]
	switch {
	case !c.mayBeLost[index]:
		return fmt.Errorf("%w: the slot was lost without cause: %+v\n%s", errFatal, subscription, subscriber.Applier.ReadLogTail())
	case subscription.State != "lost" || subscription.Error == "":
		return fmt.Errorf("the applier has exited, but the status has no loss with a reason: %+v", subscription)
	// The applier waits while an operator could still save its slot.
	case subscriber.Applier.IsRunning() && !strings.Contains(subscription.Error, "nothing is discarded yet"):
		return fmt.Errorf("the applier of a lost slot is still running: %+v", subscription)
	}
	c.logf("  %s is lost: %s", subscriber.Name, subscription.Error)
	isRewound, err := false, requireNoCrash(ctx, subscriber.Applier)
	if err == nil && erasedAnchorPattern.MatchString(subscription.Error) {
		isRewound, err = rewinder.rewindSubscriber(index)
	}
	if err == nil && !isRewound {
		err = errors.Join(c.runResync(rewinder.ctx, subscriber.Name), subscriber.Applier.Start())
	}
	if err != nil {
		return fmt.Errorf("%w: %w", errFatal, err)
	}
	c.countEffect("slot was lost explicitly")
	return fmt.Errorf("%s is being copied", subscriber.Name)
}
