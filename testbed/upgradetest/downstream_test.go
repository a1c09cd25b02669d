package upgradetest

import (
	"context"
	"strings"
	"testing"

	"pgfanout/testbed/topology"
)

// testUpgradeBesideDownstreamSlot has a subscriber whose own built-in subscriber would stop at the tables of a migration.
func testUpgradeBesideDownstreamSlot(t *testing.T, c *cluster) {
	c.subscriber.MustExec(t, "CREATE PUBLICATION downstream FOR ALL TABLES")
	c.subscriber.MustExec(t, "SELECT pg_create_logical_replication_slot('downstream', 'pgoutput')")
	const digestSQL = `SELECT md5(string_agg(definition, ',' ORDER BY definition)) FROM (
		SELECT concat(relname, '.', attname) FROM pg_class c JOIN pg_attribute ON attrelid = c.oid WHERE relnamespace = 'pgfanout'::regnamespace AND relkind = 'r'
		UNION ALL SELECT concat(proname, prosrc) FROM pg_proc WHERE pronamespace = 'pgfanout'::regnamespace) objects (definition)`
	// The previous release drops the staging tables of its first copy in the background.
	topology.RequireNoError(t, topology.WaitUntil(t.Context(), func(ctx context.Context) error {
		_, err := topology.QueryValue[int](ctx, c.subscriber.GetDSN(), `SELECT 1 FROM pg_tables WHERE schemaname = 'pgfanout' AND tablename ~ '^copy_\d' HAVING count(*) = 0`)
		return err
	}))
	expectedDigest := c.subscriber.MustQueryText(t, digestSQL)
	c.upgradeDaemons(t)
	if status := c.RequireState(t, "warehouse", "blocked"); !strings.Contains(status.Error, "FOR ALL TABLES") {
		t.Fatalf("expected an error about the publication, actual %q", status.Error)
	}
	if result, err := c.RunCommand(t.Context(), "resync", "warehouse", "--table", "public.orders"); err != nil || result.ExitCode == 0 {
		t.Errorf("resync: expected a refusal, actual %+v, error %v", result, err)
	}
	if digest := c.subscriber.MustQueryText(t, digestSQL); digest != expectedDigest {
		t.Fatalf("digest of the columns and functions in the schema pgfanout: expected %s without a migration, actual %s", expectedDigest, digest)
	}
	c.subscriber.MustExec(t, "DROP PUBLICATION downstream; CREATE PUBLICATION downstream FOR TABLES IN SCHEMA public")
	c.requireEqualWithoutCopy(t)
}
