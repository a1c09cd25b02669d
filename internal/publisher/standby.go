package publisher

import (
	"context"

	"github.com/jackc/pgx/v5"
)

// IsRequiredStandby reports whether commits would wait without end if the consumer of a slot disconnected.
func IsRequiredStandby(ctx context.Context, conn *pgx.Conn, slotName string) (bool, error) {
	const query = `
		SELECT current_setting('synchronous_standby_names'), count(*) FILTER (WHERE is_consumer) > 0, count(*) FILTER (WHERE NOT is_consumer AND flush_lsn IS NOT NULL)
		FROM pg_stat_get_wal_senders(), LATERAL (SELECT EXISTS (SELECT FROM pg_replication_slots WHERE slot_name = $1 AND active_pid = pid)) slot (is_consumer)
		WHERE sync_priority > 0`
	var names string
	var isStandby bool
	var otherCount int
	err := conn.QueryRow(ctx, query, slotName).Scan(&names, &isStandby, &otherCount)
	return isStandby && otherCount < parseQuorumSize(names), err
}
