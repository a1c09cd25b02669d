package apply_test

import (
	"testing"
	"time"

	"pgfanout/testbed/topology"
)

// Planning the scan evaluates the index predicate. Its delay stands for so many dead rows that the scan exceeds controlTimeout.
func TestEmptinessCheckHasNoTimeout(t *testing.T) {
	top, subscriber := startWithoutDDL(t, "CREATE TABLE item (id int)")
	top.Publisher.MustExec(t, "CREATE TABLE late (id int)")
	topology.RequireNoError(t, top.WaitUntilApplied(t.Context()))
	subscriber.MustExec(t, `CREATE FUNCTION delay_scan() RETURNS int IMMUTABLE LANGUAGE plpgsql AS $$ BEGIN
			IF current_query() LIKE '%EXISTS (SELECT FROM ONLY "public"."' || 'late")%' THEN PERFORM pg_sleep(32); END IF; RETURN 0; END $$;
		CREATE TABLE late (id int); CREATE INDEX ON late (id) WHERE id > delay_scan()`)
	startTime := time.Now()
	top.Publisher.MustExec(t, "INSERT INTO late VALUES (1)")
	topology.RequireNoError(t, top.WaitUntilApplied(t.Context()))
	if duration := time.Since(startTime); duration < 32*time.Second {
		t.Fatalf("expected delay_scan to delay the transaction by 32 s, actual %s", duration)
	}
	requireText(t, subscriber.Database, "SELECT count(*) FROM late", "1")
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
