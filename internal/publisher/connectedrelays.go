package publisher

import (
	"context"

	"github.com/jackc/pgx/v5"
)

// ListConnectedRelays returns the relays that poll conn's database.
func ListConnectedRelays(ctx context.Context, conn *pgx.Conn) ([]string, error) {
	rows, _ := conn.Query(ctx, `SELECT DISTINCT substr(application_name, length($1) + 1) FROM pg_stat_activity
		WHERE datname = current_database() AND starts_with(application_name, $1) ORDER BY 1`, applicationNamePrefix) // CollectRows returns the error
	return pgx.CollectRows(rows, pgx.RowTo[string])
}
