// Package store keeps an applier's durable state in the schema pgfanout of its subscriber.
//
// Every subscriber transaction inserts one row into pgfanout.positions, so the position commits
// with the data. Rows are never updated: a prepared transaction stops pruning, and the version chain
// of an updated row would grow for as long as it is pending. Each row holds a Record, encoded with
// package codec in the order of its fields; pgfanout.subscriptions.format_version versions both that
// encoding and the tables. The state is the result of the last complete record and those after it.
//
// A verdict cannot be part of a transaction. The record before it announces it, and the prepared
// transaction inserts a row into pgfanout.markers, which is visible exactly if it committed.
//
// Advisory locks have the key
//
//	subscription ID (7 bits) | kind (3 bits) | value (53 bits)
//
// Every connection of an applier shares the fence lock with value 0, and the one that read the state
// holds one with a random value. A batch holds the lock of its sequence number, and a prepared
// transaction that of its prepare LSN, which also identifies it in pg_locks.
// A connection whose PREPARE a batch awaits holds the fourth kind until the transaction is prepared.
package store

import (
	"context"
	"embed"
	"errors"
	"fmt"

	"github.com/jackc/pgx/v5"

	"pgfanout/internal/base/migration"
	"pgfanout/internal/format/failure"
)

// FormatVersion is the value of pgfanout.subscriptions.format_version once this release has opened a
// subscription. Every earlier version remains readable, and earlier releases refuse this one.
const FormatVersion = 5

//go:embed migrations functions
var schemaFiles embed.FS

var subscriberSchema = migration.Schema{
	Files: schemaFiles, HistoryTable: "subscriber_migrations", InitialTable: "subscriptions",
	FormerFunctions:    []string{"claim_key", "check_table_files", "mark_filled_leaves", "count_maintenance", "list_table_files", "has_truncation_files", "is_swappable"},
	OptionalMigrations: []string{"005_publisher_index.sql"},
	UnqualifiedStatements: []string{
		"UPDATE pgfanout.adopted_transactions SET recorded_xid = pg_catalog.pg_current_xact_id()::xid", "UPDATE pgfanout.copy_tables SET snapshot_id = 0",
	},
	LockSQL: fmt.Sprintf("SELECT pg_catalog.pg_advisory_xact_lock(%d)", int64(installLockKey)),
}

// ID identifies a subscription within one subscriber database.
type ID int64

// Store is the state of one subscription, read through one connection.
type Store struct {
	Conn *pgx.Conn
	ID   ID
	// MayReplaceRows permits the initial copy to delete existing rows.
	MayReplaceRows bool
	IsDropped      bool

	formatVersion  int
	sessionLockKey int64  // set by StartSession
	positionsFile  string // see positionsFileSQL; set by StartSession
	hasWALProof    bool   // hasNoIntermediateStart has returned true
}

// IsInstalled reports whether the database has the tables of any subscription's store.
func IsInstalled(ctx context.Context, conn *pgx.Conn) (bool, error) {
	return subscriberSchema.IsInstalled(ctx, conn)
}

// HasPendingMigration reports whether Open would create or alter tables.
func HasPendingMigration(ctx context.Context, conn *pgx.Conn) (bool, error) {
	return subscriberSchema.HasPendingMigration(ctx, conn)
}

// Find returns the subscription's store, or nil if it has none. It upgrades an existing schema.
func Find(ctx context.Context, conn *pgx.Conn, name string) (*Store, error) {
	if err := requireCompleteRestore(ctx, conn); err != nil {
		return nil, err
	}
	store, err := Inspect(ctx, conn, name)
	if store == nil {
		return nil, err
	}
	return store, subscriberSchema.Migrate(ctx, conn)
}

// ProtectTables keeps other roles from writing the store's tables, and lets them read its position.
func (s *Store) ProtectTables(ctx context.Context) error {
	names, err := subscriberSchema.ListTables()
	if err == nil {
		_, err = s.Conn.Exec(ctx, "SELECT pgfanout.protect_tables($1), pgfanout.grant_public_usage()", names)
	}
	return err
}

// Inspect is Find that changes nothing. The store may lack the tables and columns of later migrations.
func Inspect(ctx context.Context, conn *pgx.Conn, name string) (*Store, error) {
	isInstalled, err := subscriberSchema.IsInstalled(ctx, conn)
	if err != nil || !isInstalled {
		return nil, err
	}
	store := &Store{Conn: conn}
	err = conn.QueryRow(ctx, "SELECT id, format_version, may_replace_rows, is_dropped FROM pgfanout.subscriptions WHERE name = $1", name).
		Scan(&store.ID, &store.formatVersion, &store.MayReplaceRows, &store.IsDropped)
	switch {
	case errors.Is(err, pgx.ErrNoRows):
		return nil, nil
	case err != nil:
		return nil, err
	case store.formatVersion > FormatVersion:
		return nil, failure.New(failure.CodeFormatMismatch, "the subscriber's state has format version %d, expected at most %d", store.formatVersion, FormatVersion)
	}
	return store, nil
}

// IsCurrent reports whether Open would return the same as the call of Find that returned s, which may be nil.
func (s *Store) IsCurrent() bool { return s != nil && s.formatVersion == FormatVersion }

// Open returns the subscription's store in the current format, and creates it if necessary.
func Open(ctx context.Context, conn *pgx.Conn, name string) (*Store, error) {
	store, err := Find(ctx, conn, name)
	if err != nil || store.IsCurrent() {
		return store, err
	}
	if err := subscriberSchema.Migrate(ctx, conn); err != nil {
		return nil, err
	}
	err = pgx.BeginFunc(ctx, conn, func(tx pgx.Tx) error {
		if _, err := tx.Exec(ctx, subscriberSchema.LockSQL); err != nil {
			return err
		}
		_, err := tx.Exec(ctx, `INSERT INTO pgfanout.subscriptions AS s (id, name, format_version)
			SELECT coalesce(max(id) FILTER (WHERE name = $1), max(id) + 1, 1), $1, $2 FROM pgfanout.subscriptions
			ON CONFLICT (name) DO UPDATE SET format_version = $2 WHERE s.format_version < $2`, name, FormatVersion)
		return err
	})
	if err != nil {
		return nil, fmt.Errorf("write pgfanout.subscriptions on the subscriber: %w", err)
	}
	return Find(ctx, conn, name)
}
