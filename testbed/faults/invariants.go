package faults

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"pgfanout/internal/base/task"
	"pgfanout/testbed/history"
	"pgfanout/testbed/proxy"
	"pgfanout/testbed/topology"
)

// stallReportTimeout is the time within which I1 requires the cause of a stall.
const stallReportTimeout = 10 * time.Second

// reportStall checks that a subscription which cannot advance is not reported as streaming (I1).
func (a *actor) reportStall() error {
	index := a.random.IntN(len(a.Subscribers))
	subscriber := a.Subscribers[index]
	switch a.random.IntN(3) {
	case 0:
		defer a.lockTarget(subscriber.Applier.Name)()
		subscriber.Applier.Pause()
		defer subscriber.Applier.Resume()
	case 1:
		defer a.lockTarget(subscriber.Name)()
		subscriber.Server.Pause()
		defer subscriber.Server.Resume()
	default:
		silenced := a.subscriberLinks[index]
		defer a.lockTarget(silenced.name)()
		silenced.updateProxies(func(p *proxy.Proxy) { p.Silence(proxy.BothDirections) })
		defer silenced.updateProxies((*proxy.Proxy).Heal)
	}
	// The stall starts when the subscriber lacks a commit.
	if _, err := a.recorder.CommitMarker(a.ctx); err != nil {
		return err
	}
	_ = task.Sleep(a.ctx, stallReportTimeout) // waitUntil reports the end of ctx
	return a.waitUntil(a.ctx, func(ctx context.Context) error {
		current, err := a.readStatus(ctx)
		if actual := current.GetSubscription(subscriber.Name); err == nil && actual.Error == "" && (actual.State == "streaming" || actual.State == "copying") {
			err = fmt.Errorf("%w: expected the cause of a stall after %s, actual %+v", errFatal, stallReportTimeout, actual)
		}
		return err
	})
}

// verifyAndRepair checks that verify finds a missing row and no other difference (I1), and that repair restores that
// row. The history shows whether repair changes a correct row (I2).
func (a *actor) verifyAndRepair() error {
	index := a.random.IntN(len(a.Subscribers))
	subscriber := a.Subscribers[index]
	a.logf("  %s: %s", a.name, subscriber.Name)
	defer a.recorder.PauseMigrations()() // both commands wait for copies
	key := a.random.Int64()
	if _, err := a.commitChange(history.Change{SQL: fmt.Sprintf(insertKey, key)}); err != nil {
		return err
	}
	if err := a.waitUntilConfirmed(a.ctx, index); err != nil {
		return err
	}
	if err := a.execDurably(subscriber, fmt.Sprintf(deleteKey, key)); err != nil {
		return err
	}
	arguments := []string{subscriber.Name, "--table", "history.conflict", "--table", "history.account"}
	verify := func(expectedExitCode, wrongExitCode int) error {
		return a.waitUntil(a.ctx, func(ctx context.Context) error {
			result, err := a.RunCommand(ctx, append([]string{"verify"}, arguments...)...)
			if err != nil || result.ExitCode == expectedExitCode {
				return err
			}
			err = fmt.Errorf("exit code of verify: expected %d, actual %d: %s%s", expectedExitCode, result.ExitCode, result.Stdout, result.Stderr)
			if result.ExitCode == wrongExitCode {
				err = fmt.Errorf("%w: %w", errFatal, err)
			}
			return err
		})
	}
	if err := verify(exitCodeDifferent, 0); err != nil {
		return err
	}
	selection := arguments
	if a.random.IntN(2) == 0 {
		selection = []string{subscriber.Name, "--table", "history.conflict", "--key", fmt.Sprint("id=", key)}
	}
	if err := a.runCommand(a.ctx, append([]string{"repair"}, selection...)...); err != nil {
		return err
	}
	return verify(0, exitCodeDifferent)
}

// execDurably repeats idempotent SQL until the subscriber has acknowledged it.
func (a *actor) execDurably(subscriber *topology.Subscriber, sql string) error {
	return a.waitUntil(a.ctx, func(ctx context.Context) error { return subscriber.Exec(ctx, "SET synchronous_commit = on; "+sql) })
}

// requireNoHarm runs a scenario on a subscriber that has a prepared transaction of its own, which must remain (I2).
func (a *actor) requireNoHarm(runScenario func(subscriberIndex int) error) error {
	const gid = history.LocalGID
	index := a.random.IntN(len(a.Subscribers))
	subscriber := a.Subscribers[index]
	// repeatUntil runs sql until the transaction is prepared exactly if isExpected.
	repeatUntil := func(isExpected bool, sql string) error {
		return a.waitUntil(a.ctx, func(ctx context.Context) error {
			execErr := subscriber.Exec(ctx, sql)
			gids, err := subscriber.ListPreparedGIDs(ctx)
			if err == nil && slices.Contains(gids, gid) != isExpected {
				err = errors.Join(execErr, fmt.Errorf("%q is prepared on %s: expected %t", gid, subscriber.Name, isExpected))
			}
			return err
		})
	}
	if err := repeatUntil(true, "BEGIN; PREPARE TRANSACTION '"+gid+"'"); err != nil {
		return err
	}
	if err := runScenario(index); err != nil {
		return err
	}
	return errors.Join(repeatUntil(true, "SELECT"), repeatUntil(false, "ROLLBACK PREPARED '"+gid+"'"))
}
