package apply_test

import (
	"testing"

	"pgfanout/testbed/topology"
)

// The foreign partition stands for a table with so many dead rows that a scan exceeds controlTimeout.
func TestEmptinessCheckHasNoTimeout(t *testing.T) {
	top, subscriber := startWithoutDDL(t, "CREATE TABLE item (id int)")
	top.Publisher.MustExec(t, "CREATE TABLE late (id int)")
	topology.RequireNoError(t, top.WaitUntilApplied(t.Context()))
	subscriber.MustExec(t, `CREATE EXTENSION file_fdw; CREATE SERVER files FOREIGN DATA WRAPPER file_fdw;
		CREATE TABLE late (id int) PARTITION BY LIST (id); CREATE TABLE late_fast PARTITION OF late FOR VALUES IN (1);
		CREATE FOREIGN TABLE late_slow PARTITION OF late FOR VALUES IN (2) SERVER files OPTIONS (program 'sleep 32')`)
	top.Publisher.MustExec(t, "INSERT INTO late VALUES (1)")
	topology.RequireNoError(t, top.WaitUntilApplied(t.Context()))
	requireText(t, subscriber.Database, "SELECT count(*) FROM late_fast", "1")
}

func TestEmptinessCheckReportsLock(t *testing.T) {
	top, subscriber := start(t, "CREATE TABLE item (id int)", "CREATE TABLE item (id int); CREATE TABLE late (id int)")
	holder := subscriber.ConnectForTest(t)
	_, err := holder.Exec(t.Context(), "BEGIN; LOCK late")
	topology.RequireNoError(t, err)
	top.Publisher.MustExec(t, "CREATE TABLE late (id int); INSERT INTO late VALUES (1)")
	requireStop(t, top, "blocked", "public.late", "lock")
	topology.RequireNoError(t, holder.Close(t.Context()))
	requireEqualRows(t, top)
}
