package manualtest

import (
	"errors"
	"os/exec"
	"strings"

	"pgfanout/testbed/topology"
)

// startPreviousRelease runs two relays and the applier with release 0.4.0. Each console block upgrades the next process.
func (s *scenario) startPreviousRelease() []string {
	path, err := exec.Command(repositoryRoot+"/scripts/build-release", "10f5c061").Output()
	topology.RequireNoError(s.t, err)
	_, err = s.top.AddRelay("relay2")
	topology.RequireNoError(s.t, err)
	daemons := []*topology.Daemon{s.top.Relays[0].Daemon, s.subscriber.Applier, s.top.Relays[1].Daemon}
	for _, daemon := range daemons {
		daemon.Options.Path = strings.TrimSpace(string(path))
	}
	waitForRelays := func() {
		topology.RequireNoError(s.t, s.top.WaitUntilDecoded(s.t.Context()))
		s.top.RequireConverged(s.t)
	}
	topology.RequireNoError(s.t, s.top.StartDaemons(s.t.Context()))
	waitForRelays()
	s.runConsoleBlock = func() {
		daemon := daemons[0]
		daemons, daemon.Options.Path = daemons[1:], s.top.Binary
		topology.RequireNoError(s.t, errors.Join(daemon.Stop(s.t.Context()), daemon.Start()))
		waitForRelays()
	}
	return []string{"relay relay2: it is of another release", "release's appliers: warehouse", "release's appliers: none"}
}
