package manualtest

import (
	"errors"

	"pgfanout/testbed/topology"
)

// prepareMajorUpgrade runs pg_upgrade between two clusters of the publisher's version.
func (s *scenario) prepareMajorUpgrade() []string {
	s.startUp()
	ctx, server := s.t.Context(), s.top.Publisher.Server
	s.runConsoleBlock = func() {
		if server.IsRunning() {
			topology.RequireNoError(s.t, server.Stop(ctx))
		} else {
			topology.RequireNoError(s.t, errors.Join(server.Upgrade(ctx, server.Version), server.Start(ctx)))
		}
	}
	return []string{"the relays are prepared", "is stored by relay1", "the slots continue on PostgreSQL", "applied "}
}
