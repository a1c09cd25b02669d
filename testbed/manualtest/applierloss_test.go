package manualtest

import (
	"context"
	"fmt"
	"strings"

	"pgfanout/testbed/topology"
)

func (s *scenario) prepareApplierLoss() []string {
	s.subscriber.Keys = topology.Keys{"machine": []string{"wh1", "wh2"}}
	topology.RequireNoError(s.t, s.top.WriteConfig())
	topology.RequireNoError(s.t, s.top.Relays[0].Start())
	if output := s.top.MustRunCommand(s.t, "check"); !strings.Contains(output, "dsn has a local address") {
		s.t.Errorf("expected a warning about the local dsn, actual output:\n%s", output)
	}
	first, second := s.top.AddCommand("wh1", "up", "--machine", "wh1"), s.top.AddCommand("wh2", "up", "--machine", "wh2")
	topology.RequireNoError(s.t, first.Start())
	s.top.RequireConverged(s.t)
	topology.RequireNoError(s.t, second.Start())
	topology.RequireNoError(s.t, topology.WaitUntil(s.t.Context(), func(ctx context.Context) error {
		result, err := s.top.RunCommand(ctx, "status")
		if err == nil && (!strings.Contains(result.Stdout, "active on") || !strings.Contains(result.Stdout, "standby on")) {
			err = fmt.Errorf("expected an active applier and a standby, actual status:\n%s", result.Stdout)
		}
		return err
	}))
	s.runConsoleBlock = func() {
		topology.RequireNoError(s.t, first.Stop(s.t.Context()))
		s.top.Publisher.MustExec(s.t, "INSERT INTO orders VALUES (11)")
	}
	return []string{"equal, 11 rows"}
}
