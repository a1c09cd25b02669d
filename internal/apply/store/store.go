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
//	subscription ID (7 bits) | kind (2 bits) | value (54 bits)
//
// Every connection of an applier shares the fence lock with value 0, and the one that read the state
// holds one with a random value. A batch holds the lock of its sequence number, and a prepared
// transaction that of its prepare LSN, which also identifies it in pg_locks.
// A connection whose PREPARE a batch awaits holds the fourth kind until the transaction is prepared.
package store

import (
	"context"
	_ "embed"
	"errors"
	"fmt"

	"github.com/jackc/pgx/v5"
)

// FormatVersion is the version of the tables and of the record encoding.
const FormatVersion = 1

//go:embed schema.sql
var schemaSQL string

// ID identifies a subscription within one subscriber database.
type ID int64

// Store is the state of one subscription, read through one connection.
type Store struct {
	Conn *pgx.Conn
	ID   ID
	// MayReplaceRows permits the initial copy to delete existing rows.
	MayReplaceRows bool
	IsDropped      bool

	sessionLockKey int64 // set by StartSession
}

// Find returns the subscription's store, or nil if it has none.
func Find(ctx context.Context, conn *pgx.Conn, name string) (*Store, error) {
	isInstalled, err := readIsInstalled(ctx, conn)
	if err != nil || !isInstalled {
		return nil, err
	}
	store := &Store{Conn: conn}
	var version int
	err = conn.QueryRow(ctx, "SELECT id, format_version FROM pgfanout.subscriptions WHERE name = $1", name).Scan(&store.ID, &version)
	switch {
	case errors.Is(err, pgx.ErrNoRows):
		return nil, nil
	case err == nil && version != FormatVersion:
		return nil, fmt.Errorf("the subscriber's state has format version %d, expected %d; run the release of pgfanout that wrote it", version, FormatVersion)
	}
	return store, err
}

func readIsInstalled(ctx context.Context, conn *pgx.Conn) (isInstalled bool, err error) {
	err = conn.QueryRow(ctx, `SELECT EXISTS (SELECT FROM pg_catalog.pg_tables
		WHERE schemaname = 'pgfanout' AND tablename = 'subscriptions')`).Scan(&isInstalled)
	return isInstalled, err
}

// Open returns the subscription's store, and creates it if necessary.
func Open(ctx context.Context, conn *pgx.Conn, name string) (*Store, error) {
	if store, err := Find(ctx, conn, name); store != nil || err != nil {
		return store, err
	}
	err := pgx.BeginFunc(ctx, conn, func(tx pgx.Tx) error {
		if _, err := tx.Exec(ctx, "SELECT pg_catalog.pg_advisory_xact_lock($1)", int64(installLockKey)); err != nil {
			return err
		}
		isInstalled, err := readIsInstalled(ctx, conn)
		if err == nil && !isInstalled {
			_, err = tx.Exec(ctx, schemaSQL)
		}
		if err == nil {
			_, err = tx.Exec(ctx, `INSERT INTO pgfanout.subscriptions (id, name, format_version)
				SELECT coalesce(max(id), 0) + 1, $1, $2 FROM pgfanout.subscriptions ON CONFLICT (name) DO NOTHING`, name, FormatVersion)
		}
		return err
	})
	if err != nil {
		return nil, fmt.Errorf("create schema pgfanout on the subscriber: %w", err)
	}
	return Find(ctx, conn, name)
}
