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

// DropTables reverses CreateTables, CreateConsumerView and CreateReaders.
func DropTables(ctx context.Context, conn *pgx.Conn) error {
	if err := dropConsumerView(ctx, conn); err != nil {
		return err
	}
	if err := changeReaders(ctx, conn, formatReaderRemoval("true")); err != nil {
		return err
	}
	return publisherSchema.Remove(ctx, conn)
}

// ListPhysicalSlots returns the slots that any relay of conn's database has on conn's server.
func ListPhysicalSlots(ctx context.Context, conn *pgx.Conn) ([]PhysicalSlot, error) {
	rows, _ := conn.Query(ctx, `SELECT slot_name FROM pg_replication_slots, pg_database d
		WHERE d.datname = current_database() AND slot_type = 'physical' AND slot_name ~ ('^pgfanout_.+_' || d.oid || '$') ORDER BY 1`)
	return pgx.CollectRows(rows, pgx.RowTo[PhysicalSlot])
}

// ListOrphanedSlots returns the slots that relays of the given names had for databases which no longer exist.
func ListOrphanedSlots(ctx context.Context, conn *pgx.Conn, relayNames ...string) ([]PhysicalSlot, error) {
	rows, _ := conn.Query(ctx, `SELECT slot_name FROM pg_replication_slots, regexp_match(slot_name, '^pgfanout_(.+)_([0-9]+)$') parts
		WHERE slot_type = 'physical' AND NOT active AND parts[1] = ANY ($1) AND parts[2] NOT IN (SELECT oid::text FROM pg_database) ORDER BY 1`, relayNames)
	return pgx.CollectRows(rows, pgx.RowTo[PhysicalSlot])
}
