package bench

import (
	"context"
	"fmt"

	"pgfanout/testbed/topology"
)

// ordinaryOwnerSQL gives the workload's objects to a role that may only use and create objects in their schemas.
// It commits each statement, because thousands of tables would fill the lock table.
const ordinaryOwnerSQL = `DO $$ DECLARE statement text; BEGIN
	FOR statement IN
		WITH schemas AS (SELECT oid FROM pg_namespace WHERE nspname !~ '^(pg_|information_schema$|pgfanout$)'),
		dependents AS (SELECT classid, objid FROM pg_depend WHERE deptype IN ('e', 'i') AND objsubid = 0)
		SELECT format('GRANT USAGE, CREATE ON SCHEMA %s TO application', oid::regnamespace) FROM schemas
		UNION ALL SELECT format('ALTER TABLE %s OWNER TO application', oid::regclass) FROM pg_class
			WHERE relnamespace IN (TABLE schemas) AND (tableoid, oid) NOT IN (TABLE dependents) AND (relkind IN ('r', 'p', 'v', 'm')
				OR relkind = 'S' AND NOT EXISTS (SELECT FROM pg_depend WHERE (classid, objid, deptype) = (pg_class.tableoid, oid, 'a')))
		UNION ALL SELECT format('ALTER TYPE %s OWNER TO application', oid::regtype) FROM pg_type
			WHERE typnamespace IN (TABLE schemas) AND (tableoid, oid) NOT IN (TABLE dependents)
		UNION ALL SELECT format('ALTER ROUTINE %s OWNER TO application', oid::regprocedure) FROM pg_proc
			WHERE pronamespace IN (TABLE schemas) AND (tableoid, oid) NOT IN (TABLE dependents)
	LOOP
		SET LOCAL synchronous_commit = off;
		EXECUTE statement;
		COMMIT;
	END LOOP;
END $$`

// assignOwner runs ordinaryOwnerSQL, unless Options.HasSuperuserTables is set.
func (r *runner) assignOwner(ctx context.Context, database topology.Database) error {
	if r.HasSuperuserTables {
		return nil
	}
	if err := database.Exec(ctx, ordinaryOwnerSQL); err != nil {
		return fmt.Errorf("give the objects of database %s to an ordinary role: %w", database.DatabaseName, err)
	}
	return nil
}
