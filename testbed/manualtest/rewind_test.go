package manualtest

import "pgfanout/testbed/topology"

// eraseCommits promotes a standby that lacks two commits which the subscriber has.
func (s *scenario) eraseCommits() []string {
	ctx := s.t.Context()
	standby, dsn := s.startStandby(s.top.Publisher)
	s.top.Keys = topology.Keys{"publisher": topology.Keys{"dsn": dsn, "wait_for_standbys": "none"}}
	topology.RequireNoError(s.t, s.top.WriteConfig())
	s.startUp()
	s.top.Publisher.MustExec(s.t, "INSERT INTO orders VALUES (41, 'kept')")
	s.top.RequireConverged(s.t)
	s.requireSuccess(`until psql "$STANDBY" -Atc "SELECT note FROM orders WHERE id = 41" | grep -q kept; do sleep 0.1; done`)
	topology.RequireNoError(s.t, standby.Server.Stop(ctx))
	s.top.Publisher.MustExec(s.t, "INSERT INTO orders VALUES (42, 'erased order')")
	s.top.Publisher.MustExec(s.t, "UPDATE orders SET note = 'erased note' WHERE id = 1")
	s.top.RequireConverged(s.t)
	s.top.Publisher.Server.Kill()
	topology.RequireNoError(s.t, standby.Server.Start(ctx))
	topology.RequireNoError(s.t, standby.Server.Promote(ctx))
	s.top.Publisher = standby
	s.requireStatus("lost", 3, "pgfanout resync warehouse --rewind")
	return []string{"erased commits: 2", "table public.orders: discarded rows: 2", "erased order", "erased note"}
}
