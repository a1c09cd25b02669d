package publisher

import (
	"context"
	"fmt"

	"github.com/jackc/pgx/v5"

	"pgfanout/internal/base/pg"
)

// PhysicalSlot is the name of the replication slot that retains WAL for one relay. The slot is never
// active: a relay streams without it and advances it by SQL. A walsender that uses a slot must be
// told a flush position, and then delays a fast shutdown until that position reaches the end of WAL.
type PhysicalSlot string

// GetPhysicalSlot returns the slot of a relay that replicates the given database.
func GetPhysicalSlot(relayName string, database pg.OID) PhysicalSlot {
	return PhysicalSlot(fmt.Sprintf("pgfanout_%s_%d", relayName, database))
}

// ReadRestartLSN returns the slot's restart_lsn, or 0 if the slot is missing or invalidated.
func (s PhysicalSlot) ReadRestartLSN(ctx context.Context, conn *pgx.Conn) (pg.LSN, error) {
	const query = `SELECT coalesce(max(restart_lsn - '0/0'), 0)::int8 FROM pg_replication_slots WHERE slot_name = $1 AND wal_status <> 'lost'`
	var restartLSN pg.LSN
	if err := conn.QueryRow(ctx, query, string(s)).Scan(&restartLSN); err != nil {
		return 0, fmt.Errorf("read physical slot %s: %w", s, err)
	}
	return restartLSN, nil
}

// Create replaces any slot of this name, and returns its restart_lsn: the redo LSN of the latest checkpoint.
func (s PhysicalSlot) Create(ctx context.Context, conn *pgx.Conn) (pg.LSN, error) {
	if err := s.Drop(ctx, conn); err != nil {
		return 0, err
	}
	const query = `SELECT (lsn - '0/0')::int8 FROM pg_create_physical_replication_slot($1, true)`
	var restartLSN pg.LSN
	if err := conn.QueryRow(ctx, query, string(s)).Scan(&restartLSN); err != nil {
		return 0, fmt.Errorf("create physical slot %s: %w", s, err)
	}
	return restartLSN, nil
}

// Advance releases the WAL below lsn, which must not be below the slot's restart_lsn.
func (s PhysicalSlot) Advance(ctx context.Context, conn *pgx.Conn, lsn pg.LSN) error {
	if _, err := conn.Exec(ctx, `SELECT pg_replication_slot_advance($1, $2::text::pg_lsn)`, string(s), lsn.String()); err != nil {
		return fmt.Errorf("advance physical slot %s to %s: %w", s, lsn, err)
	}
	return nil
}

// Save makes the slot's restart_lsn durable, which PostgreSQL otherwise does only at a checkpoint. Only the creation of a slot
// writes it at once, so this replaces the slot with a copy. It briefly needs one more of max_replication_slots.
func (s PhysicalSlot) Save(ctx context.Context, conn *pgx.Conn) error {
	// An error drops the temporary slot. The lock, "pgfa" and "slot" in ASCII, keeps a peer from taking the entry that is briefly free.
	const script = `DO $$ DECLARE copy_name text = 'pgfanout_' || pg_backend_pid() || '_copy'; BEGIN
		PERFORM pg_advisory_xact_lock(1885824609, 1936486260);
		PERFORM pg_copy_physical_replication_slot(%s, copy_name, true); PERFORM pg_drop_replication_slot(%[1]s);
		PERFORM pg_copy_physical_replication_slot(copy_name, %[1]s, false); PERFORM pg_drop_replication_slot(copy_name); END $$`
	if err := conn.PgConn().Exec(ctx, fmt.Sprintf(script, pg.QuoteLiteral(string(s)))).Close(); err != nil {
		return fmt.Errorf("make the position of physical slot %s durable: %w", s, err)
	}
	return nil
}

// Drop removes the slot if it exists.
func (s PhysicalSlot) Drop(ctx context.Context, conn *pgx.Conn) error {
	const query = `SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots WHERE slot_name = $1`
	if _, err := conn.Exec(ctx, query, string(s)); err != nil {
		return fmt.Errorf("drop physical slot %s: %w", s, err)
	}
	return nil
}
