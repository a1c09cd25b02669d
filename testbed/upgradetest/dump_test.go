package upgradetest

import (
	"path/filepath"
	"testing"

	"pgfanout/testbed/topology"
)

func dumpDatabase(t *testing.T, database topology.Database, options ...string) (path string) {
	t.Helper()
	path = filepath.Join(database.Server.Directory, database.DatabaseName+".sql")
	_, err := database.Server.RunProgram(t.Context(), "pg_dump", append(options, "--file", path, database.GetDSN())...)
	topology.RequireNoError(t, err)
	return path
}

// restoreDatabase replaces the contents of database by the dump at path.
func restoreDatabase(t *testing.T, database topology.Database, path string) {
	t.Helper()
	database.MustExec(t, "DROP SCHEMA IF EXISTS public, pgfanout, pgfanout_executors CASCADE; CREATE SCHEMA public; DROP PUBLICATION IF EXISTS slice")
	_, err := database.Server.RunProgram(t.Context(), "psql", database.GetDSN(), "--set", "ON_ERROR_STOP=1", "--file", path)
	topology.RequireNoError(t, err)
}

func TestSubscriberFromSchemaOnlyDump(t *testing.T) {
	t.Parallel()
	for _, release := range []string{"199f98b", "59b1c9e", "eb54f0b", "10f5c061", "current"} {
		t.Run(release, func(t *testing.T) {
			t.Parallel()
			binary, err := topology.GetBinary("pgfanout")
			topology.RequireNoError(t, err)
			if release != "current" {
				binary = buildPreviousRelease(t, release)
			}
			c := startCluster(t, binary)
			path := dumpDatabase(t, c.subscriber.Database, "--schema-only")
			c.upgradeDaemons(t)
			c.RequireConverged(t)

			clone, err := c.AddSubscriber(t.Context(), topology.Subscription{Name: "clone", Publications: []string{"slice"}})
			topology.RequireNoError(t, err)
			restoreDatabase(t, clone.Database, path)
			topology.RequireNoError(t, clone.Applier.Start())
			c.RequireConverged(t)
			// The first migration needs no row in the history.
			const definitionsSQL = `SELECT string_agg(definition, E'\n' ORDER BY definition) FROM (
				SELECT table_name || '.' || column_name FROM information_schema.columns WHERE table_schema = 'pgfanout' AND table_name !~ '^copy_\d'
				UNION ALL SELECT indexdef FROM pg_indexes WHERE schemaname = 'pgfanout' AND tablename !~ '^copy_\d'
				UNION ALL SELECT name FROM pgfanout.subscriber_migrations WHERE name <> '001_initial.sql') definitions (definition)`
			if expected, actual := c.subscriber.MustQueryText(t, definitionsSQL), clone.MustQueryText(t, definitionsSQL); actual != expected {
				t.Errorf("schema pgfanout: expected\n%s\nactual\n%s", expected, actual)
			}
		})
	}
}

func TestDumpOfPreviousReleaseReceivesPreparedTransactionAgain(t *testing.T) {
	t.Parallel()
	c := startCluster(t, buildPreviousRelease(t, "eb54f0b"))
	c.prepareTransaction(t, "payment")
	c.Publisher.MustExec(t, c.buildChangeSQL())
	c.RequireConverged(t)
	topology.RequireNoError(t, c.subscriber.Applier.Stop(t.Context()))
	path := dumpDatabase(t, c.subscriber.Database)
	c.subscriber.MustExec(t, "ROLLBACK PREPARED 'payment'")
	restoreDatabase(t, c.subscriber.Database, path)

	c.upgradeDaemons(t)
	c.subscriber.RequirePreparedGIDs(t, "payment")
	c.Publisher.MustExec(t, "COMMIT PREPARED 'payment'")
	c.RequireConverged(t)
}
