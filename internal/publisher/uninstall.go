package publisher

import (
	"context"

	"github.com/jackc/pgx/v5"
)

// HasTables reports whether CreateTables has run in conn's database.
func HasTables(ctx context.Context, conn *pgx.Conn) (bool, error) {
	return publisherSchema.IsInstalled(ctx, conn)
}

// ListTables returns the qualified names of the tables that CreateTables creates.
func ListTables() ([]string, error) { return publisherSchema.ListTables() }

// DropTables reverses CreateTables.
func DropTables(ctx context.Context, conn *pgx.Conn) error { return publisherSchema.Remove(ctx, conn) }

// ListPhysicalSlots returns the slots that any relay of conn's database has on conn's server.
func ListPhysicalSlots(ctx context.Context, conn *pgx.Conn) ([]PhysicalSlot, error) {
	rows, _ := conn.Query(ctx, `SELECT slot_name FROM pg_replication_slots, pg_database d
		WHERE d.datname = current_database() AND slot_type = 'physical' AND slot_name ~ ('^pgfanout_.+_' || d.oid || '$') ORDER BY 1`)
	return pgx.CollectRows(rows, pgx.RowTo[PhysicalSlot])
}
