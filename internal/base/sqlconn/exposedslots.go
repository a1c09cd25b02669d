package sqlconn

import (
	"context"

	"github.com/jackc/pgx/v5"
)

// ListExposedSlots returns the slots that may stream a FOR ALL TABLES publication, whose built-in subscriptions would stop
// at a new table. Only the command of an active slot's WAL sender tells its publications, and only to a role with pg_read_all_stats.
func ListExposedSlots(ctx context.Context, conn *pgx.Conn, ignoredSlots []string) ([]string, error) {
	rows, _ := conn.Query(ctx, `
		SELECT DISTINCT slot_name FROM pg_replication_slots s LEFT JOIN pg_stat_activity a ON a.pid = s.active_pid, pg_publication p,
			substring(a.query FROM $$publication_names '(".*")'.*\)$$ || '$') names
		WHERE s.database = current_database() AND s.plugin = 'pgoutput' AND NOT s.temporary AND p.puballtables
			AND (strpos(names, '"' || replace(replace(p.pubname, '"', '""'), '''', '''''') || '"') = 0) IS NOT TRUE
			AND (slot_name = ANY ($1)) IS NOT TRUE
		ORDER BY 1`, ignoredSlots) // CollectRows returns the error
	return pgx.CollectRows(rows, pgx.RowTo[string])
}
