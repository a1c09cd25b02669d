package faults

import (
	"context"
	"errors"
	"fmt"
	"regexp"
	"time"

	"pgfanout/testbed/pgserver"
)

const (
	publisherUpgradeRound = 1
	// maxUpgradeCommandDuration is the longest time after which the first execution of a step is killed.
	maxUpgradeCommandDuration = 300 * time.Millisecond
	maxShutdownAttempts       = 5
)

// upgradeCopyPattern matches the warnings of a relay that has no proof that a table is unchanged.
var upgradeCopyPattern = regexp.MustCompile(`(?m)^.*(tables may have changed before the upgrade|every table must be copied).*$`)

// upgradePublisher follows the runbook's major upgrade, with kills at each step. The shutdown interrupts the load. No slot may be lost,
// and no table copied.
func (a *actor) upgradePublisher() error {
	defer a.lockTarget(a.coordinator.Name)()
	defer a.lockQuietly("ledger")()
	defer a.lockHosts()()
	if err := a.stopCoordinator(a.ctx); err != nil {
		return err
	}
	resumeTwoPhase, err := a.recorder.PauseTwoPhase(a.ctx)
	defer resumeTwoPhase()
	if err != nil {
		return err
	}
	// pg_upgrade refuses aclitem from PostgreSQL 15, and cannot restore the statistics of pg_node_tree.
	err = a.waitUntil(a.ctx, func(ctx context.Context) error {
		return a.execOnPublisher(ctx, "ALTER TABLE history.unsupported ALTER privileges TYPE text[], ALTER expression TYPE text")
	})
	if err != nil {
		return err
	}
	// This subscriber reads across the upgrade afterwards.
	if err := a.restartDaemon(a.Subscribers[a.random.IntN(len(a.Subscribers))].Applier, a.runUpgradeSteps); err != nil {
		return err
	}
	for _, relay := range a.Relays {
		// The freight load does not wait for `finish`.
		if line := upgradeCopyPattern.FindString(relay.ReadLog()); line != "" && a.options.BackgroundRate == 0 {
			return fmt.Errorf("%s requires copies although no client wrote before `finish`: %s", relay.Name, line)
		}
	}
	return errors.Join(a.rebuildPublisherStandby(), a.recorder.ReadWAL(a.ctx), a.coordinator.Start())
}

func (a *actor) runUpgradeSteps() error {
	if err := a.shutDownForUpgrade(); err != nil {
		return err
	}
	defer a.recorder.PauseLoad()()
	if err := errors.Join(a.killAllRelays(), a.upgradeCluster()); err != nil {
		return err
	}
	if err := errors.Join(a.crashServer(a.Publisher.Server), a.killAllRelays(), a.interruptUpgradeStep("finish")); err != nil {
		return err
	}
	killErrs := make(chan error)
	go func(killer *actor) {
		killer.sleepUpTo(maxDowntime)
		killErrs <- killer.killAllRelays()
	}(a.newActor(a.ctx, a.random, a.name))
	if err := errors.Join(a.runCommand(a.ctx, "upgrade-publisher", "finish", "--timeout", "30s"), <-killErrs); err != nil {
		return err
	}
	return a.restartDaemon(choose(a, a.Relays).Daemon, nil)
}

func (a *actor) killAllRelays() error { return a.stopAllRelays(nil) }

// interruptUpgradeStep kills a step after a random time, unless it has ended by then.
func (a *actor) interruptUpgradeStep(step string) error {
	ctx, cancel := context.WithTimeout(a.ctx, time.Duration(a.random.Int64N(int64(maxUpgradeCommandDuration))))
	defer cancel()
	if a.tryCommand(ctx, "upgrade-publisher", step) != nil && ctx.Err() != nil {
		a.countEffect("step of the publisher's upgrade was killed")
	}
	return a.ctx.Err()
}

// shutDownForUpgrade returns when `confirm` has succeeded. Faults can keep the shutdown from all relays, after which the runbook
// restarts the old cluster.
func (a *actor) shutDownForUpgrade() (err error) {
	server := a.Publisher.Server
	for attempt := range maxShutdownAttempts {
		err = errors.Join(a.interruptUpgradeStep("prepare"), a.runCommand(a.ctx, "upgrade-publisher", "prepare", "--timeout", "30s"))
		if err == nil && attempt == 0 { // that relay misses the shutdown
			err = a.restartDaemon(choose(a, a.Relays).Daemon, nil)
		}
		if err != nil {
			return err
		}
		ctx, cancel := context.WithTimeout(a.ctx, recoveryTimeout)
		err = errors.Join(server.Stop(ctx), a.interruptUpgradeStep("confirm"))
		cancel()
		if err != nil {
			return err
		}
		if err = a.tryCommand(a.ctx, "upgrade-publisher", "confirm", "--timeout", "15s"); err == nil {
			return nil
		}
		a.logf("  %v", err)
		a.countEffect("no relay had the publisher's shutdown")
		if err := server.Start(a.ctx); err != nil {
			return err
		}
	}
	return err
}

// upgradeCluster replaces the stopped primary by a running one of the newest version, and removes its standby.
func (a *actor) upgradeCluster() error {
	server, standby := a.Publisher.Server, a.publisherHosts.getStandby()
	clone, err := server.Clone(a.ctx, pgserver.Options{Settings: map[string]string{"autovacuum": "off"}})
	if err != nil {
		return err
	}
	version, err := pgserver.FindNewestVersion()
	if err = errors.Join(err, a.recorder.RecordUpgrade(a.ctx, clone.GetDSN(a.Publisher.DatabaseName)), clone.Close(), a.publisherHosts.removeStandby()); err != nil {
		return err
	}
	a.logf("  pg_upgrade from %d to %d", server.Version, version)
	if err := server.Upgrade(a.ctx, version); err != nil {
		return err
	}
	standby.Version, standby.BinaryDirectory = server.Version, server.BinaryDirectory
	return server.Start(a.ctx)
}
