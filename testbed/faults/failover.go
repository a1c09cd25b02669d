package faults

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"pgfanout/internal/base/task"
	"pgfanout/testbed/proxy"
	"pgfanout/testbed/topology"
)

// minErasedDuration is the shortest time for which a server commits before it loses those commits.
const minErasedDuration = 500 * time.Millisecond

func (a *actor) lockHosts() (unlock func()) {
	unlockFirst := a.lockHost(0)
	unlockSecond := a.lockHost(1)
	return func() {
		unlockSecond()
		unlockFirst()
	}
}

func (a *actor) sleepWhileCommitting() {
	_ = task.Sleep(a.ctx, minErasedDuration) // the next wait reports the end of ctx
	a.sleepUpTo(maxSilence)
}

// rebuildPublisherStandby does nothing in a campaign without a standby.
func (a *actor) rebuildPublisherStandby() error {
	if !a.options.HasStandby {
		return nil
	}
	if err := a.publisherHosts.rebuildStandby(a.ctx); err != nil {
		return err
	}
	return a.publisherHosts.synchronizeStandby(a.ctx)
}

// failOverPublisher promotes the synchronous standby and gives it a new standby.
func (a *actor) failOverPublisher() error {
	a.sleepUpTo(maxFaultDelay)
	defer a.lockHosts()()
	if err := a.publisherHosts.failOver(a.ctx); err != nil {
		return err
	}
	if err := a.rebuildPublisherStandby(); err != nil {
		return err
	}
	return a.recorder.ReadWAL(a.ctx) // the new standby has no older WAL
}

// failOverPublisherTwice fails over again as soon as the relays have the WAL that the new standby lacks.
func (a *actor) failOverPublisherTwice() error {
	if err := a.failOverPublisher(); err != nil {
		return err
	}
	lsn, _, err := a.markPosition(a.ctx)
	if err != nil {
		return err
	}
	err = a.waitUntil(a.ctx, func(ctx context.Context) error {
		current, err := a.readStatus(ctx)
		return errors.Join(err, requireRelaysAt(&current, lsn))
	})
	if err != nil {
		return err
	}
	return a.failOverPublisher()
}

// eraseCommits calls erase, which leaves a running primary without the commits since the call. In half of the
// cases one applier is down meanwhile, so that its subscriber receives none of them. isUnlisted is that of erasure.
func (a *actor) eraseCommits(isUnlisted bool, erase func() error) error {
	if !slices.Contains(a.mayBeLost, true) { // a sole relay may have damaged files
		if err := a.beginErasure(isUnlisted); err != nil {
			return err
		}
	}
	a.permitLossOfAll()
	return a.withStandbyWait("none", func() error { return a.recordErasure(erase) })
}

// recordErasure calls erase, tells the recorder which commits it has erased, and gives the primary a new standby.
func (a *actor) recordErasure(erase func() error) error {
	// The ledger would keep the erased payments.
	defer a.lockTarget(a.coordinator.Name)()
	defer a.lockQuietly("ledger")()
	defer a.lockHosts()()
	if err := a.stopCoordinator(a.ctx); err != nil {
		return err
	}
	eraseAndRecord := func() error {
		return a.recorder.RecordErasure(a.ctx, func() error {
			if err := erase(); err != nil {
				return err
			}
			return a.rebuildPublisherStandby()
		})
	}
	var err error
	if a.random.IntN(2) == 0 {
		err = a.restartDaemon(choose(a, a.Subscribers).Applier, eraseAndRecord)
	} else {
		err = eraseAndRecord()
	}
	if err != nil {
		return err
	}
	return errors.Join(a.recorder.ReadWAL(a.ctx), a.coordinator.Start())
}

// failOverPublisherAsynchronously promotes a standby that lacks the last seconds.
func (a *actor) failOverPublisherAsynchronously() error {
	hosts := a.publisherHosts
	return a.eraseCommits(false, func() error {
		hosts.getStandby().Kill()
		if err := hosts.setSynchronousStandby(a.ctx, ""); err != nil {
			return err
		}
		a.sleepWhileCommitting()
		return hosts.failOver(a.ctx)
	})
}

// failOverBesideLaggingRelay cuts one relay off from the publisher before the standby stops, so it decodes no WAL that the
// failover erases. The other relays fail with the primary, and the appliers reach the lagging one before the promotion.
func (a *actor) failOverBesideLaggingRelay() error {
	hosts := a.publisherHosts
	lagging := choose(a, a.Relays)
	relayLink := a.links[slices.IndexFunc(a.links, func(l link) bool { return l.name == lagging.Name+" to publisher" })]
	others := slices.DeleteFunc(slices.Clone(a.Relays), func(relay *topology.Relay) bool { return relay == lagging })
	return a.eraseCommits(false, func() (err error) {
		defer a.lockTarget(relayLink.name)()
		relayLink.updateProxies((*proxy.Proxy).Reject)
		relayLink.updateProxies((*proxy.Proxy).Cut)
		a.sleepWhileCommitting()
		hosts.getStandby().Kill()
		err = hosts.setSynchronousStandby(a.ctx, "")
		a.sleepWhileCommitting()
		for _, relay := range others {
			defer a.lockTarget(relay.Name)()
			relay.Kill()
		}
		hosts.getPrimary().Kill()
		relayLink.updateProxies((*proxy.Proxy).Heal)
		a.sleepUpTo(maxSilence)
		err = errors.Join(err, hosts.failOver(a.ctx))
		for _, relay := range others {
			err = errors.Join(err, relay.Start())
		}
		return err
	})
}

// promoteTwoStandbys promotes the standby and then an earlier copy of it, which selects the same timeline number.
func (a *actor) promoteTwoStandbys() error {
	hosts := a.publisherHosts
	return a.eraseCommits(true, func() error {
		hosts.getStandby().Kill()
		path, err := hosts.getStandby().Backup(a.ctx, "second-standby")
		if err = errors.Join(err, hosts.getStandby().Start(a.ctx)); err != nil {
			return err
		}
		a.sleepUpTo(maxDowntime)
		if err := errors.Join(hosts.failOver(a.ctx), hosts.setSynchronousStandby(a.ctx, "")); err != nil {
			return err
		}
		a.sleepWhileCommitting()
		hosts.getPrimary().Kill()
		return errors.Join(hosts.getStandby().Restore(a.ctx, path), os.RemoveAll(path), hosts.failOver(a.ctx))
	})
}

// restorePublisher returns the primary to a snapshot of its disk, so that it continues on the same timeline.
func (a *actor) restorePublisher() error {
	hosts := a.publisherHosts
	return a.eraseCommits(true, func() error {
		primary := hosts.getPrimary()
		primary.Kill()
		path, err := primary.Backup(a.ctx, "snapshot")
		if err = errors.Join(err, primary.Start(a.ctx)); err != nil {
			return err
		}
		a.sleepWhileCommitting()
		return errors.Join(hosts.removeStandby(), primary.Restore(a.ctx, path), os.RemoveAll(path))
	})
}

// restoreSubscriber returns a subscriber to a base backup that is some seconds old. It resumes from
// there if a relay still has that position, and is otherwise lost.
func (a *actor) restoreSubscriber() error {
	index := a.random.IntN(len(a.Subscribers))
	subscriber := a.Subscribers[index]
	a.mayBeLost[index] = true
	unlock := a.lockTarget(subscriber.Name)
	path, err := subscriber.Server.Backup(a.ctx, "restore")
	unlock()
	if err != nil {
		return err
	}
	a.sleepUpTo(maxSilence)
	// The backup has no older WAL, so the recorder must have read it.
	if err := a.recorder.ReadWAL(a.ctx); err != nil {
		return err
	}
	defer a.lockTarget(subscriber.Name)()
	return a.recorder.RecordRewind(index, func() error { return errors.Join(subscriber.Server.Restore(a.ctx, path), os.RemoveAll(path)) })
}

// startSubscriberStandby gives a random subscriber a standby, and returns the subscriber's index.
func (a *actor) startSubscriberStandby(isSynchronous bool) (index int, err error) {
	index = a.random.IntN(len(a.Subscribers))
	unlock := a.lockTarget(a.Subscribers[index].Name)
	err = a.subscriberHosts[index].rebuildStandby(a.ctx)
	if err == nil && isSynchronous {
		err = a.subscriberHosts[index].synchronizeStandby(a.ctx)
	}
	unlock()
	if err != nil {
		return 0, fmt.Errorf("start a standby of %s: %w", a.Subscribers[index].Name, err)
	}
	return index, a.recorder.ReadWAL(a.ctx) // the standby has no older WAL
}

// failOverSubscriber promotes a synchronous standby, which must cancel no claim. The standby is down for a
// while before, so the primary has commits that the failover undoes.
func (a *actor) failOverSubscriber() error {
	index, err := a.startSubscriberStandby(true)
	if err != nil {
		return err
	}
	a.permittedStops[index] = missingStandbyPattern
	a.sleepUpTo(maxSilence)
	return a.promoteSubscriberStandby(index)
}

// failOverSubscriberAsynchronously promotes a standby that lacks confirmed commits.
func (a *actor) failOverSubscriberAsynchronously() error {
	index, err := a.startSubscriberStandby(false)
	if err != nil {
		return err
	}
	a.mayBeLost[index] = true
	return a.recorder.RecordRewind(index, func() error { return a.promoteSubscriberStandby(index) })
}

func (a *actor) promoteSubscriberStandby(index int) error {
	hosts := a.subscriberHosts[index]
	defer a.lockTarget(a.Subscribers[index].Name)()
	hosts.getStandby().Kill()
	a.sleepUpTo(maxSilence)
	return errors.Join(hosts.failOver(a.ctx), hosts.removeStandby())
}
