package upgradetest

import (
	"strings"
	"testing"
)

// testUpgradeBesideDownstreamSlot has a subscriber whose own built-in subscriber would stop at the tables of a migration.
func testUpgradeBesideDownstreamSlot(t *testing.T, c *cluster) {
	c.subscriber.MustExec(t, "CREATE PUBLICATION downstream FOR ALL TABLES")
	c.subscriber.MustExec(t, "SELECT pg_create_logical_replication_slot('downstream', 'pgoutput')")
	const countSQL = "SELECT count(*) FROM pg_tables WHERE schemaname = 'pgfanout'"
	expectedCount := c.subscriber.MustQueryText(t, countSQL)
	c.upgradeDaemons(t)
	if status := c.RequireState(t, "warehouse", "blocked"); !strings.Contains(status.Error, "FOR ALL TABLES") {
		t.Fatalf("expected an error about the publication, actual %q", status.Error)
	}
	if result, err := c.RunCommand(t.Context(), "resync", "warehouse", "--table", "public.orders"); err != nil || result.ExitCode == 0 {
		t.Errorf("resync: expected a refusal, actual %+v, error %v", result, err)
	}
	if count := c.subscriber.MustQueryText(t, countSQL); count != expectedCount {
		t.Fatalf("expected no migration and %s tables in the schema pgfanout, actual %s", expectedCount, count)
	}
	c.subscriber.MustExec(t, "DROP PUBLICATION downstream; CREATE PUBLICATION downstream FOR TABLES IN SCHEMA public")
	c.requireEqualWithoutCopy(t)
}
