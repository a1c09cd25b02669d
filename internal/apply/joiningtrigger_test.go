package apply_test

import (
	"testing"

	"pgfanout/testbed/topology"
)

// Without hash and merge joins, a join of two tables without an index takes quadratic time.
func TestJoinOfTriggerHasDefaultPlannerSettings(t *testing.T) {
	top, subscriber := start(t, versionedTableSQL, formatTriggerSchema("AFTER UPDATE",
		"PERFORM FROM audit JOIN audit other USING (id); "+formatAuditInsert("current_setting('enable_hashjoin')")))
	commitBacklog(t, top, formatVersions(1, 20))
	topology.RequireNoError(t, top.WaitUntilApplied(t.Context()))
	requireText(t, subscriber.Database, "SELECT count(*) FROM audit WHERE context = 'on'", "20")
}
