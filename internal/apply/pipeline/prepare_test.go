package pipeline_test

import (
	"slices"
	"testing"

	"pgfanout/internal/apply/pipeline"
	"pgfanout/testbed/pgserver"
	"pgfanout/testbed/topology"
)

func TestUnusedStatementsAreDeallocatedOnlyIfTheyAreScanned(t *testing.T) {
	server := pgserver.StartForTest(t, pgserver.Options{})
	conn, err := pipeline.New(t.Context(), server.ConnectForTest(t, "postgres").PgConn())
	topology.RequireNoError(t, err)
	var listings []string
	for _, isScanned := range []bool{false, true, false} {
		conn.Queue("SELECT 'rare'")
		for range 1000 {
			if isScanned {
				conn.RecordStatementScan()
			}
			conn.Begin()
			conn.Queue("SELECT 'frequent'")
			conn.Queue("COMMIT")
		}
		conn.QueueWithResult("SELECT string_agg(statement, ',' ORDER BY name::int) FROM pg_prepared_statements WHERE statement ~ '^SELECT .(rare|frequent)'",
			func(value []byte) { listings = append(listings, string(value)) })
		conn.SendSync()
		topology.RequireNoError(t, conn.Await())
	}
	expected := []string{"SELECT 'rare',SELECT 'frequent'", "SELECT 'frequent'", "SELECT 'frequent',SELECT 'rare'"}
	if !slices.Equal(listings, expected) {
		t.Fatalf("prepared statements: expected %q, actual %q", expected, listings)
	}
}
