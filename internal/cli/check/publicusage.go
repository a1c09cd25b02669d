package check

import (
	"context"

	"github.com/jackc/pgx/v5"
)

// checkPublicUsage reports a subscriber on which the applier cannot let all roles call pgfanout.wait_for_lsn.
func (c *checker) checkPublicUsage(ctx context.Context, conn *pgx.Conn) error {
	const query = `SELECT coalesce((SELECT CASE WHEN executors.oid IS NULL THEN 'CREATE SCHEMA pgfanout_executors AUTHORIZATION ' ELSE 'ALTER SCHEMA pgfanout_executors OWNER TO ' END || own.nspowner::regrole || ';'
		FROM pg_namespace own LEFT JOIN pg_namespace executors ON executors.nspname = 'pgfanout_executors'
		WHERE own.nspname = 'pgfanout' AND pg_has_role(own.nspowner, 'USAGE')
			AND NOT coalesce(executors.nspowner = own.nspowner, has_database_privilege(current_database(), 'CREATE'))), '')`
	var fix string
	err := conn.QueryRow(ctx, query).Scan(&fix)
	if fix != "" {
		c.addEncodedFinding(SeverityWarning, "other roles of the subscriber cannot call pgfanout.wait_for_lsn, because the applier's role lacks the schema pgfanout_executors",
			"on the subscriber, and then restart the applier:\n"+fix)
	}
	return err
}
