package apply_test

import (
	"context"
	"testing"

	"golang.org/x/sync/errgroup"

	"pgfanout/testbed/topology"
)

// The queries lock the tables in one of two orders, and the entry in a third. Subscriber triggers prolong each of its
// statements, so that a query always arrives between two of them.
func TestDDLPassesQueriesWithAnotherLockOrder(t *testing.T) {
	const schema = "CREATE TABLE a (id int DEFAULT 0); CREATE TABLE b (id int DEFAULT 0); CREATE TABLE c (id int DEFAULT 0);"
	const delaySQL = `CREATE FUNCTION delay_ddl() RETURNS event_trigger LANGUAGE plpgsql AS 'BEGIN PERFORM pg_sleep(0.05); END';
		CREATE FUNCTION delay_row() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN PERFORM pg_sleep(0.05); RETURN NULL; END';
		CREATE TRIGGER delay AFTER INSERT ON b EXECUTE FUNCTION delay_row(); ALTER TABLE b ENABLE ALWAYS TRIGGER delay;
		CREATE EVENT TRIGGER delay ON ddl_command_end EXECUTE FUNCTION delay_ddl(); ALTER EVENT TRIGGER delay ENABLE ALWAYS`
	for name, test := range map[string]struct{ query, sql string }{
		"columns":    {"SELECT FROM c, b, a", "ALTER TABLE a ADD note text; ALTER TABLE b ADD note text; ALTER TABLE c ADD note text"},
		"truncation": {"SELECT FROM c, a", "TRUNCATE a; INSERT INTO b VALUES (1); INSERT INTO c VALUES (1); TRUNCATE c"},
	} {
		t.Run(name, func(t *testing.T) {
			top, subscriber := start(t, schema, "")
			subscriber.MustExec(t, delaySQL)
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			var readers errgroup.Group
			conn := subscriber.ConnectForTest(t)
			readers.Go(func() (err error) {
				for err == nil && ctx.Err() == nil {
					_, err = conn.Exec(t.Context(), test.query)
				}
				return err
			})
			commitBacklog(t, top, test.sql)
			top.RequireConverged(t)
			cancel()
			topology.RequireNoError(t, readers.Wait())
		})
	}
}
