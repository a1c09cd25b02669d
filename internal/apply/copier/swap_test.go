package copier_test

import (
	"testing"

	"pgfanout/testbed/pgserver"
	"pgfanout/testbed/topology"
)

// Only the Copy entry has the INSERT and the DELETE, and a reader prevents the swap that follows them.
func TestFailedSwapAppliesChangesOfKeylessTableOnce(t *testing.T) {
	for name, killsApplier := range map[string]bool{"timeout": false, "kill": true} {
		t.Run(name, func(t *testing.T) {
			top, subscriber := createTopology(t, topology.Options{
				Schema: "CREATE TABLE event (kind text, payload text); CREATE TABLE other (id int PRIMARY KEY);",
				PublisherSQL: `ALTER TABLE event REPLICA IDENTITY FULL; CREATE PUBLICATION items FOR TABLE other;
					INSERT INTO event SELECT 'old', g || repeat('x', 200) FROM generate_series(1, 30000) g;
					INSERT INTO event SELECT 'duplicate', '' FROM generate_series(1, 20)`,
			}, topology.Subscription{Keys: topology.Keys{"max_copy_connections": 1}})
			startAndConverge(t, top)
			resume := pauseRanges(t, subscriber, "NEW.first_block > 0")
			top.Publisher.MustExec(t, "ALTER PUBLICATION items ADD TABLE event")
			waitForPause(t, subscriber)
			top.Publisher.MustExec(t, `INSERT INTO event VALUES ('new', ''); INSERT INTO other VALUES (1);
				DELETE FROM event WHERE ctid = (SELECT min(ctid) FROM event WHERE kind = 'duplicate')`)
			waitForRow(t, subscriber.Database, "other")
			reader := subscriber.ConnectForTest(t)
			pgserver.MustExec(t, reader, "BEGIN; TABLE event")
			if killsApplier {
				pgserver.MustExec(t, reader, "LOCK event IN SHARE MODE") // also prevents the insertion of the staged rows
			}
			resume()
			if killsApplier {
				waitForRow(t, subscriber.Database, "pg_locks WHERE relation = 'event'::regclass AND NOT granted")
				subscriber.Applier.Kill()
				// The server would otherwise run the rest of the pipeline, which commits the copy.
				pgserver.MustExec(t, reader, `SELECT pg_terminate_backend(pid, 60000) FROM pg_stat_activity
					WHERE datname = current_database() AND state = 'active' AND pid <> pg_backend_pid(); COMMIT`)
			}
			startAndConverge(t, top)
			if !killsApplier {
				requireRestarts(t, subscriber)
			}
		})
	}
}
