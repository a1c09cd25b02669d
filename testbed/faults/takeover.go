package faults

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"pgfanout/testbed/topology"
)

// addStandbyAppliers registers two standby appliers that use the links of applier.
func (c *cluster) addStandbyAppliers(applier *topology.Daemon, binary string) {
	var standbys []*topology.Daemon
	for _, suffix := range []string{"-standby1", "-standby2"} {
		standbys = append(standbys, c.AddDaemon(applier.Name+suffix, binary, append(slices.Clone(applier.Options.Arguments), "--standby")...))
	}
	c.standbyAppliers = append(c.standbyAppliers, standbys)
}

// takeOverApplier kills an applier beside two standbys, and then kills or pauses each standby that takes over. The subscriber may fail over with the first kill.
func (a *actor) takeOverApplier() (err error) {
	failsOver := a.random.IntN(3) == 0
	index := a.random.IntN(len(a.Subscribers))
	if failsOver {
		if index, err = a.startSubscriberStandby(true); err != nil {
			return err
		}
		a.permittedStops[index] = missingStandbyPattern
	}
	applier, standbys := a.Subscribers[index].Applier, a.standbyAppliers[index]
	defer a.lockTarget(applier.Name)()
	err = errors.Join(requireNoCrash(a.ctx, applier), a.startStandbyApplier(standbys[0]), a.startStandbyApplier(standbys[1]))
	a.sleepUpTo(maxSilence)
	applier.Kill()
	if err == nil && failsOver {
		err = a.promoteSubscriberStandby(index)
	}
	var active *topology.Daemon
	if err == nil {
		active, err = a.awaitActiveApplier(standbys...)
	}
	for count := 1 + a.random.IntN(2); err == nil && count > 0; count-- {
		a.sleepUpTo(maxDowntime)
		failed, isKilled := active, a.random.IntN(2) == 0
		if isKilled {
			failed.Kill()
		} else {
			failed.Pause()
		}
		active, err = a.awaitActiveApplier(standbys[1-slices.Index(standbys, failed)])
		a.sleepUpTo(maxDowntime)
		if isKilled {
			err = errors.Join(err, a.startStandbyApplier(failed))
		} else {
			failed.Resume()
			a.sleepUpTo(maxSilence)
			err = errors.Join(err, requireNoCrash(a.ctx, failed))
		}
	}
	for _, standby := range standbys {
		standby.Kill()
	}
	return errors.Join(err, applier.Start())
}

// startStandbyApplier returns once the log describes the new process.
func (a *actor) startStandbyApplier(standby *topology.Daemon) error {
	offset := len(standby.ReadLog())
	if err := standby.Start(); err != nil {
		return err
	}
	return a.waitUntil(a.ctx, func(context.Context) error {
		if !strings.Contains(standby.ReadLog()[offset:], topology.StandbyWaitMessage) {
			return fmt.Errorf("%s has not started to wait:\n%s", standby.Name, standby.ReadLogTail())
		}
		return nil
	})
}

// awaitActiveApplier returns the first of standbys that has taken over.
func (a *actor) awaitActiveApplier(standbys ...*topology.Daemon) (active *topology.Daemon, err error) {
	err = a.waitUntil(a.ctx, func(context.Context) error {
		index := slices.IndexFunc(standbys, (*topology.Daemon).HasTakenOver)
		if index < 0 {
			return fmt.Errorf("%s has not taken over:\n%s", standbys[0].Name, standbys[0].ReadLogTail())
		}
		active = standbys[index]
		return nil
	})
	if err == nil {
		a.countEffect("standby applier took over")
	}
	return active, err
}
