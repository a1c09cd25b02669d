package faults

import (
	"context"
	"errors"
	"fmt"
	"time"

	"pgfanout/internal/base/task"
	"pgfanout/testbed/pgserver"
	"pgfanout/testbed/proxy"
	"pgfanout/testbed/topology"
)

const (
	maxDowntime = 1500 * time.Millisecond
	// maxSilence exceeds the timeouts of a stream, and maxLongSilence those of SQL connections.
	maxSilence       = 4 * time.Second
	maxLongSilence   = 20 * time.Second
	longSilenceShare = 0.05

	exitCodeLost       = 3
	exitCodeSuperseded = 4
	exitCodeDifferent  = 7
)

// faultInjections never permit the loss of a slot.
var faultInjections = []injection{
	{"kill-relay", 5, func(a *actor) error { return a.restartDaemon(choose(a, a.Relays).Daemon, nil) }},
	{"pause-relay", 2, func(a *actor) error { return a.pauseDaemon(choose(a, a.Relays).Daemon) }},
	{"stop-relay", 1, func(a *actor) error { return a.stopDaemon(choose(a, a.Relays).Daemon) }},
	{"tear-relay-tail", 3, (*actor).tearRelayTail},
	{"fill-relay-disk", 2, (*actor).fillRelayDisk},
	{"fail-relay-writes", 1, (*actor).failRelayWrites},
	{"kill-applier", 7, func(a *actor) error { return a.restartDaemon(choose(a, a.Subscribers).Applier, nil) }},
	{"pause-applier", 2, func(a *actor) error { return a.pauseDaemon(choose(a, a.Subscribers).Applier) }},
	{"replace-paused-applier", 3, (*actor).replacePausedApplier},
	{"kill-subscriber", 5, func(a *actor) error { return a.disturbSubscriber(a.crashServer) }},
	{"pause-subscriber", 2, func(a *actor) error { return a.disturbSubscriber(a.pauseServer) }},
	{"restart-subscriber", 1, func(a *actor) error { return a.disturbSubscriber(a.restartServer) }},
	{"terminate-applier-backend", 4, func(a *actor) error { return a.disturbSubscriber(a.terminateBackend) }},
	{"kill-publisher", 3, func(a *actor) error { return a.disturbHost(a.crashServer) }},
	{"pause-publisher", 1, func(a *actor) error { return a.disturbHost(a.pauseServer) }},
	{"restart-publisher", 1, func(a *actor) error { return a.disturbHost(a.restartServer) }},
	{"kill-coordinator", 1, func(a *actor) error { return a.restartDaemon(a.coordinator.Daemon, nil) }},
	{"pause-coordinator", 1, func(a *actor) error { return a.pauseDaemon(a.coordinator.Daemon) }},
	{"kill-ledger", 1, func(a *actor) error {
		defer a.lockTarget("ledger")()
		return a.crashServer(a.coordinator.Ledger.Server)
	}},
	{"cut-link", 6, func(a *actor) error { return a.disturbLink((*proxy.Proxy).Cut) }},
	{"reject-link", 3, func(a *actor) error { return a.disturbLink((*proxy.Proxy).Reject) }},
	{"silence-link", 7, func(a *actor) error {
		direction := choose(a, []proxy.Direction{proxy.ToServer, proxy.ToClient, proxy.BothDirections})
		return a.disturbLink(func(p *proxy.Proxy) { p.Silence(direction) })
	}},
	{"delay-link", 2, func(a *actor) error {
		roundTripTime := time.Duration(1+a.random.IntN(30)) * time.Millisecond
		return a.disturbLink(func(p *proxy.Proxy) { p.SetRoundTripTime(roundTripTime) })
	}},
}

func (a *actor) sleepWhileSilent() {
	if a.random.Float64() < longSilenceShare {
		a.sleepUpTo(maxLongSilence)
	} else {
		a.sleepUpTo(maxSilence)
	}
}

// requireNoCrash returns an error if a daemon has exited by itself, unless its slot was lost.
func requireNoCrash(ctx context.Context, daemon *topology.Daemon) error {
	if daemon.IsRunning() {
		return nil
	}
	exitCode, err := daemon.Wait(ctx)
	if err == nil && exitCode != exitCodeLost {
		err = fmt.Errorf("%s exited with code %d:\n%s", daemon.Name, exitCode, daemon.ReadLogTail())
	}
	return err
}

// restartDaemon kills a daemon, calls whileDown unless that is nil, and starts the daemon.
func (a *actor) restartDaemon(daemon *topology.Daemon, whileDown func() error) error {
	defer a.lockTarget(daemon.Name)()
	err := requireNoCrash(a.ctx, daemon)
	daemon.Kill()
	if err == nil && whileDown != nil {
		err = whileDown()
	}
	a.sleepUpTo(maxDowntime)
	return errors.Join(err, daemon.Start())
}

func (a *actor) stopDaemon(daemon *topology.Daemon) error {
	defer a.lockTarget(daemon.Name)()
	_ = task.Sleep(a.ctx, maxDowntime/3) // a process that has just started does not handle SIGTERM yet
	return errors.Join(requireNoCrash(a.ctx, daemon), daemon.Stop(a.ctx), daemon.Start())
}

func (a *actor) pauseDaemon(daemon *topology.Daemon) error {
	defer a.lockTarget(daemon.Name)()
	daemon.Pause()
	a.sleepWhileSilent()
	daemon.Resume()
	return nil
}

// replacePausedApplier resumes an applier beside its replacement. One of them must exit, and which
// depends on who was the last to connect.
func (a *actor) replacePausedApplier() error {
	index := a.random.IntN(len(a.Subscribers))
	applier := a.Subscribers[index].Applier
	spare := a.spareAppliers[index]
	defer a.lockTarget(applier.Name)()
	applier.Pause()
	err := spare.Start()
	a.sleepUpTo(maxSilence)
	applier.Resume()
	if err != nil {
		return err
	}
	err = a.waitUntil(a.ctx, func(context.Context) error {
		if applier.IsRunning() && spare.IsRunning() {
			return fmt.Errorf("%s and its replacement are both running", applier.Name)
		}
		return nil
	})
	for _, daemon := range []*topology.Daemon{applier, spare} {
		if err != nil || daemon.IsRunning() {
			continue
		}
		if exitCode, _ := daemon.Wait(a.ctx); exitCode == exitCodeSuperseded {
			a.countEffect("applier exited as superseded")
		} else {
			err = requireNoCrash(a.ctx, daemon)
		}
	}
	a.sleepUpTo(maxDowntime)
	spare.Kill()
	applier.Kill() // the replacement may have superseded it since
	return errors.Join(err, applier.Start())
}

func (a *actor) disturbSubscriber(disturb func(*pgserver.Server) error) error {
	subscriber := choose(a, a.Subscribers)
	defer a.lockTarget(subscriber.Name)()
	return disturb(subscriber.Server)
}

func (a *actor) lockHost(index int) (unlock func()) {
	return a.lockTarget(fmt.Sprintf("publisher host %d", index))
}

func (a *actor) disturbHost(disturb func(*pgserver.Server) error) error {
	index := 0
	if a.options.HasStandby {
		index = a.random.IntN(2)
	}
	defer a.lockHost(index)()
	return disturb(a.publisherHosts.servers[index])
}

func (a *actor) crashServer(server *pgserver.Server) error {
	server.Kill()
	a.sleepUpTo(maxDowntime)
	return server.Start(a.ctx)
}

func (a *actor) pauseServer(server *pgserver.Server) error {
	server.Pause()
	a.sleepWhileSilent()
	server.Resume()
	return nil
}

func (a *actor) restartServer(server *pgserver.Server) error {
	ctx, cancel := context.WithTimeout(a.ctx, recoveryTimeout)
	defer cancel()
	return server.Restart(ctx)
}

// terminateSQL ends the first of the applier's backends that is seen in a matching statement.
const terminateSQL = `DO $$ BEGIN
	WHILE clock_timestamp() < now() + '300 ms' LOOP
		PERFORM pg_terminate_backend(pid) FROM (SELECT pid FROM pg_stat_get_activity(NULL)
			WHERE starts_with(application_name, 'pgfanout') AND state = 'active' AND query LIKE '%s' LIMIT 1) matching;
		EXIT WHEN FOUND;
		PERFORM pg_stat_clear_snapshot();
	END LOOP;
END $$`

// terminateBackend repeatedly ends one of the applier's connections while the others continue. It
// selects statements that a random time would rarely hit, such as the COMMIT just before a verdict.
func (a *actor) terminateBackend(server *pgserver.Server) (err error) {
	for range 1 + a.random.IntN(4) {
		pattern := choose(a, []string{"COMMIT", "COMMIT", "%PREPARED%", "PREPARE%", "%await%", "%"})
		err = errors.Join(err, server.Exec(a.ctx, "postgres", fmt.Sprintf(terminateSQL, pattern)))
		a.sleepUpTo(maxDowntime)
	}
	return err
}

func (a *actor) disturbLink(disturb func(*proxy.Proxy)) error {
	chosen := choose(a, a.links)
	defer a.lockTarget(chosen.name)()
	chosen.updateProxies(disturb)
	a.sleepWhileSilent()
	isCut := a.random.IntN(2) == 0 // the withheld data is then never delivered
	for _, p := range chosen.proxies {
		if isCut {
			p.Cut()
		}
		p.SetRoundTripTime(0)
		p.Heal()
	}
	return nil
}
