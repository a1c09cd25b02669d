package manualtest

import (
	"context"
	"fmt"
	"strings"

	"pgfanout/testbed/topology"
)

// stopAsynchronousStandby leaves a relay that has stopped waiting for the publisher's only standby.
func (s *scenario) stopAsynchronousStandby() []string {
	ctx := s.t.Context()
	standby, dsn := s.startStandby(s.top.Publisher)
	s.top.Keys = topology.Keys{"publisher": topology.Keys{"dsn": dsn}}
	topology.RequireNoError(s.t, s.top.WriteConfig())
	s.startUp()
	topology.RequireNoError(s.t, standby.Server.Stop(ctx))
	s.top.Publisher.MustExec(s.t, "INSERT INTO orders VALUES (11)")
	s.top.RequireConverged(s.t)
	s.runConsoleBlock = func() {
		topology.RequireNoError(s.t, standby.Server.Start(ctx))
		topology.RequireNoError(s.t, topology.WaitUntil(ctx, func(ctx context.Context) error {
			result, err := s.top.RunCommand(ctx, "status")
			if err == nil && strings.Contains(result.Stdout, "does not wait") {
				err = fmt.Errorf("expected no warning, actual status:\n%s", result.Stdout)
			}
			return err
		}))
	}
	return []string{"does not wait for the standbys of wait_for_standbys (" + standby.Server.GetAddress(), "applied "}
}
