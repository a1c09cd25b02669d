package copier_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"

	"pgfanout/testbed/topology"
)

// The skipped transactions alter the tables in the opposite order of a reader that never pauses.
func TestPausedCopyLocksAlteredTablesTogether(t *testing.T) {
	const tableCount = 8
	var schema, readerSQL, ddlSQL string
	for index := range tableCount {
		schema += fmt.Sprintf("CREATE TABLE table_%d (id int PRIMARY KEY);", index)
		readerSQL += fmt.Sprintf("TABLE table_%d; SELECT pg_sleep(0.002);", index)
		ddlSQL += fmt.Sprintf("BEGIN; ALTER TABLE table_%d ADD added int; COMMIT;", tableCount-1-index)
	}
	top, subscriber := createTopology(t, topology.Options{Schema: schema, PublisherSQL: `CREATE SCHEMA other; CREATE TABLE other.item (id int PRIMARY KEY);
		CREATE PUBLICATION items FOR TABLES IN SCHEMA public, TABLE other.item`}, topology.Subscription{})
	startAndConverge(t, top)
	subscriber.Applier.Kill()
	top.Publisher.MustExec(t, "BEGIN; ALTER PUBLICATION items SET TABLES IN SCHEMA public, TABLE other.item WHERE (id > 0); COMMIT;"+ddlSQL)
	stop := repeatUntilStopped(t, subscriber.Database, func(conn *pgx.Conn) error {
		_, _ = conn.Exec(t.Context(), readerSQL) // on a slow machine, the server can detect a deadlock first
		return t.Context().Err()
	})
	topology.RequireNoError(t, subscriber.Applier.Start())
	waitForRow(t, subscriber.Database, "pg_attribute WHERE attname = 'added'")
	stop()
	top.RequireConverged(t)
	if attemptCount := strings.Count(subscriber.Applier.ReadLog(), "copying tables") - 1; attemptCount > tableCount/2 {
		t.Fatalf("expected at most %d attempts of the second copy, actual %d", tableCount/2, attemptCount)
	}
}
