package check

import (
	"context"
	"fmt"
	"strings"

	"github.com/jackc/pgx/v5"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/publisher"
)

// checkPhysicalSlots warns of whatever removes the slot of a stopped relay before max_slot_wal_keep_size does.
func (c *checker) checkPhysicalSlots(ctx context.Context, conn *pgx.Conn) error {
	// Patroni passes these settings as arguments of the postmaster. SQL does not show its ignore_slots.
	const query = `
		SELECT oid::int8, coalesce(current_setting('idle_replication_slot_timeout', true), '0'),
			(SELECT count(*) = 3 FROM pg_settings WHERE name IN ('cluster_name', 'hot_standby', 'max_replication_slots') AND source = 'command line')
		FROM pg_database WHERE datname = current_database()`
	var database pg.OID
	var idleTimeout string
	var hasPatroni bool
	if err := conn.QueryRow(ctx, query).Scan(&database, &idleTimeout, &hasPatroni); err != nil {
		return err
	}
	if idleTimeout != "0" {
		c.addFinding(SeverityWarning, "idle_replication_slot_timeout is "+idleTimeout+", so a relay that is stopped for longer loses the WAL that it needs",
			"ALTER SYSTEM SET idle_replication_slot_timeout = 0; SELECT pg_reload_conf();")
	}
	if hasPatroni {
		var entries []string
		for _, relay := range c.config.Relays {
			entries = append(entries, fmt.Sprintf("{name: %s, type: physical}", publisher.GetPhysicalSlot(relay.Name, database)))
		}
		c.addFinding(SeverityWarning, "Patroni runs this server, and drops the relays' physical slots unless its ignore_slots lists them",
			"unless it does, add this with `patronictl edit-config`: ignore_slots: ["+strings.Join(entries, ", ")+"]")
	}
	return nil
}
