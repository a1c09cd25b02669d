package faults

import (
	"context"
	"errors"
	"fmt"

	"pgfanout/testbed/history"
	"pgfanout/testbed/topology"
)

// upgradeRound is the round in which the previous release is replaced. Earlier rounds have no scenario.
const upgradeRound = 2

// requireFlowOfBothReleases waits until every subscriber has a new transaction, if each release has a relay. It records the claims of status.
func (a *actor) requireFlowOfBothReleases() error {
	if len(a.Relays) == 1 {
		return nil
	}
	id, err := a.recorder.CommitMarker(a.ctx)
	if err != nil {
		return err
	}
	return a.waitUntil(a.ctx, func(ctx context.Context) error {
		_, err := a.readStatus(ctx)
		for index, subscriber := range a.Subscribers {
			if !a.recorder.HasReached(index, id) {
				err = errors.Join(err, fmt.Errorf("%s lacks transaction %d", subscriber.Name, id))
			}
		}
		return err
	})
}

// upgradeDaemons replaces the binary of the first relay, of the appliers and then of the other relays, one process at a time.
func (a *actor) upgradeDaemons() error {
	upgrade := func(daemons ...*topology.Daemon) error {
		a.sleepUpTo(maxSilence)
		return a.restartDaemon(daemons[0], func() error {
			for _, daemon := range daemons {
				daemon.Options.Path = a.options.Binary
			}
			return nil
		})
	}
	earlierCounts := make([]int, len(a.Subscribers))
	for index := range a.Subscribers {
		var err error
		if earlierCounts[index], err = a.countCopies(index); err != nil {
			return err
		}
	}
	if err := upgrade(a.Relays[0].Daemon); err != nil {
		return err
	}
	a.Binary = a.options.Binary
	for index, subscriber := range a.Subscribers {
		if err := upgrade(subscriber.Applier, a.spareAppliers[index]); err != nil {
			return err
		}
		if err := a.requireFlowOfBothReleases(); err != nil {
			return err
		}
	}
	for _, relay := range a.Relays[1:] {
		if err := upgrade(relay.Daemon); err != nil {
			return err
		}
	}
	for index := range a.Subscribers {
		if err := a.requireCopyCount(index, earlierCounts[index]); err != nil {
			return err
		}
	}
	return a.enableFeatures(a.ctx)
}

// countCopies returns the number of copies that a subscriber has recorded once it has caught up.
func (a *actor) countCopies(index int) (count int, err error) {
	if err := a.runWait(index); err != nil {
		return 0, err
	}
	err = a.waitUntil(a.ctx, func(ctx context.Context) (err error) {
		count, err = topology.QueryValue[int](ctx, a.Subscribers[index].GetDSN(), "SELECT cardinality(history.list_copy_xids())")
		return err
	})
	return count, err
}

func (a *actor) requireCopyCount(index, expected int) error {
	actual, err := a.countCopies(index)
	if err == nil && actual != expected {
		err = fmt.Errorf("%w: copies of %s: expected %d, actual %d", errFatal, a.Subscribers[index].Name, expected, actual)
	}
	return err
}

// startBuiltinSubscription replicates to one subscriber with built-in replication, in place of its applier.
func (c *cluster) startBuiltinSubscription(ctx context.Context) error {
	subscriber := c.Subscribers[columnsIndex]
	err := subscriber.Exec(ctx, fmt.Sprintf("CREATE SUBSCRIPTION builtin CONNECTION '%s' PUBLICATION %s WITH (two_phase)",
		c.Publisher.GetDSN(), history.PublicationColumns))
	if err != nil {
		return err
	}
	return topology.WaitUntil(ctx, func(ctx context.Context) error {
		_, err := topology.QueryValue[bool](ctx, subscriber.GetDSN(), "SELECT true FROM pg_subscription WHERE subtwophasestate = 'e'")
		return err
	})
}

// prepareAdoption returns the scenario that adopts the built-in subscription. Until that has started the
// applier, no fault can.
func (c *campaign) prepareAdoption() injection {
	subscriber := c.Subscribers[columnsIndex]
	unlock := c.lockQuietly(subscriber.Applier.Name)
	return injection{name: "adopt", run: func(a *actor) error {
		a.sleepWhileCommitting()
		a.logf("  %s: %s", a.name, subscriber.Name)
		arguments := []string{"adopt", subscriber.Name, "--from-subscription", "builtin"}
		ctx, cancel := context.WithTimeout(a.ctx, a.drawDuration(maxDowntime))
		defer cancel()
		err := a.tryCommand(ctx, arguments...) // the timeout kills it
		if err != nil {
			a.countEffect("adopt was repeated")
			err = a.runCommand(a.ctx, arguments...)
		}
		err = errors.Join(err, subscriber.Applier.Start())
		unlock()
		if err != nil {
			return err
		}
		return a.requireCopyCount(columnsIndex, 0)
	}}
}
