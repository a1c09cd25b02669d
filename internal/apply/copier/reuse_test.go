package copier_test

import (
	"testing"

	"pgfanout/testbed/topology"
)

// The subscriber lacks a column, so the staging table is unmapped from the start.
func TestUnmappedStagingFollowsColumns(t *testing.T) {
	top, subscriber, resume := startPausedCopy(t, topology.Options{
		Schema: `CREATE DOMAIN code AS char(8) DEFAULT 'd'; CREATE TYPE pair AS (label text, taken_at timestamptz);
			CREATE TABLE item (removed int, taken_at timestamptz, code code, quantity int, label text, PRIMARY KEY (taken_at, code));`,
		PublisherSQL: `INSERT INTO item SELECT g, now() + g * interval '1 s', g::text, g, repeat('x', 300) FROM generate_series(1, 20000) g;
			ALTER TABLE item ADD early int DEFAULT 1;` + publishAll,
	}, "")
	subscriber.Applier.Kill()
	for _, sql := range []string{
		"UPDATE item SET code = 'moved' WHERE quantity % 1000 = 1; DELETE FROM item WHERE quantity % 1000 = 2",
		"BEGIN; ALTER TABLE item ADD undone int DEFAULT 7; PREPARE TRANSACTION 'undone'", "ROLLBACK PREPARED 'undone'",
		"BEGIN; ALTER TABLE item ADD undone int; INSERT INTO item VALUES (0, now(), 'new'); PREPARE TRANSACTION 'done'", "COMMIT PREPARED 'done'",
		`ALTER TABLE item DROP removed, ADD bytes bytea DEFAULT '\x00275c', ADD fallback code, ADD nested pair[] DEFAULT ARRAY[('a"', now())::pair],
			ADD period tstzrange DEFAULT '[2020-01-01,)', ADD duration interval DEFAULT '-1 day 2 s', ADD ratio float8 DEFAULT pi(), ADD flags bit(3) DEFAULT '101',
			ADD price money DEFAULT 1.5, ADD document json DEFAULT '{"a":  1}'`,
		"ALTER TABLE item ALTER ratio SET DEFAULT 0, ALTER label TYPE varchar; ALTER TABLE item RENAME code TO number; UPDATE item SET ratio = 1 WHERE quantity % 1000 = 3",
	} {
		top.Publisher.MustExec(t, sql)
	}
	resume()
	startAndConverge(t, top)
	requireRestarts(t, subscriber)
}
