package compat_test

import (
	"path/filepath"
	"testing"

	"pgfanout/testbed/pgserver"
	"pgfanout/testbed/topology"
)

func TestSubscriberContinuesAfterMajorUpgrade(t *testing.T) {
	t.Parallel()
	for name, transferData := range map[string]func(t *testing.T, source, destination *pgserver.Server){"pg_upgrade": upgradeCluster, "pg_dumpall": restoreClusterDump} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s, _ := createScenario(t, []string{"server subscriber 15 --data-checksums"})
			s.runSteps(
				"both> CREATE TYPE state AS ENUM ('new'); CREATE TABLE item (id int PRIMARY KEY, state state, code int)",
				"p> CREATE PUBLICATION p FOR ALL TABLES",
				`s> CREATE ROLE app; CREATE FUNCTION accept(int) RETURNS bool RETURN true; ALTER TABLE item OWNER TO app, ADD CHECK (accept(id));
					ALTER TYPE state OWNER TO app; CREATE ROLE applier LOGIN IN ROLE app; CREATE SCHEMA pgfanout AUTHORIZATION applier;
					GRANT SET ON PARAMETER session_replication_role TO applier`,
				"subscriber_role applier", "start", "converge",
				"p> INSERT INTO item VALUES (1, 'new', 1); ALTER TABLE item DROP code, ADD note text", "converge",
				"expect SELECT count(*) FROM pgfanout.leaf_files => 1", "kill applier")

			subscriber := s.top.Subscribers[0]
			destination := pgserver.StartForTest(t, pgserver.Options{InitdbArguments: []string{"--data-checksums"}})
			transferData(t, subscriber.Server, destination)
			subscriber.Server = destination
			delete(s.conns, "s>")
			s.runSteps("subscriber_role applier", "p> ALTER TYPE state ADD VALUE 'paid'", "p> UPDATE item SET state = 'paid'", "start", "converge",
				// The added column has one record, and the dropped one two: its former name, and that of store.GetSourceDropSQL.
				"expect SELECT (SELECT count(*) FROM pgfanout.former_columns WHERE table_oid = 'item'::regclass) + count(*) FROM pgfanout.created_columns => 3",
				"expect SELECT array_agg(table_oid::regclass) FROM (SELECT table_oid FROM pgfanout.former_columns WHERE table_oid <> 0 UNION SELECT table_oid FROM pgfanout.created_columns) r => {item}")
		})
	}
}

func upgradeCluster(t *testing.T, source, destination *pgserver.Server) {
	topology.RequireNoError(t, source.Stop(t.Context()))
	topology.RequireNoError(t, destination.Stop(t.Context()))
	topology.RequireNoError(t, source.RunUpgrade(t.Context(), destination))
	topology.RequireNoError(t, destination.Start(t.Context()))
}

func restoreClusterDump(t *testing.T, source, destination *pgserver.Server) {
	path := filepath.Join(destination.Directory, "dump.sql")
	_, err := destination.RunProgram(t.Context(), "pg_dumpall", "--dbname", source.GetDSN("postgres"), "--file", path)
	topology.RequireNoError(t, err)
	// The large objects consume OIDs, so that no table keeps its own.
	_, err = destination.RunProgram(t.Context(), "psql", destination.GetDSN("postgres"), "--command", "SELECT lo_create(0) FROM generate_series(1, 1000)", "--file", path)
	topology.RequireNoError(t, err)
}
