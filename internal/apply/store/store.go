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
// Every connection of an applier shares the fence lock, and the one that read the state also holds a
// session lock with a random value. A batch holds the lock of its sequence number, and a prepared
// transaction that of its prepare LSN, which also identifies it in pg_locks.
package store

import (
	"context"
	_ "embed"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/jackc/pgx/v5"

	"pgfanout/internal/pg"
)

// FormatVersion is the version of the tables and of the record encoding.
const FormatVersion = 1

//go:embed schema.sql
var schemaSQL string

// ErrSuperseded reports that another applier has started for the subscription.
var ErrSuperseded = errors.New("another applier has taken over the subscription")

var errSessionEnded = errors.New("the connection that read the subscriber's state has ended")

// ID identifies a subscription within one subscriber database.
type ID int64

// Epoch counts the starts of a subscription's appliers.
type Epoch int64

const (
	lockFence = iota
	lockSequence
	lockPrepare
	lockSession
	lockValueBits = 54
	// lsnAlignment is the alignment of WAL records, by which an LSN is divided to fit a lock key.
	lsnAlignment = 8
	// installLockKey serializes the creation of the schema and of subscription rows.
	installLockKey = 3<<lockValueBits | 0x706766616e6f
)

func (id ID) getLockKey(kind, value int64) int64 {
	return int64(id)<<(lockValueBits+2) | kind<<lockValueBits | value
}

func (id ID) getPrepareLockKey(lsn pg.LSN) int64 {
	return id.getLockKey(lockPrepare, int64(lsn/lsnAlignment))
}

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

// StartSession joins the store's own connection, and lets others join for as long as that lasts.
func (s *Store) StartSession(ctx context.Context, epoch Epoch) error {
	s.sessionLockKey = s.ID.getLockKey(lockSession, rand.Int64N(1<<lockValueBits))
	if _, err := s.Conn.Exec(ctx, "SELECT pg_catalog.pg_advisory_lock($1)", s.sessionLockKey); err != nil {
		return err
	}
	return s.Join(ctx, s.Conn, epoch)
}

// Join takes the fence lock on a connection, then checks that no later applier has started and that
// the store's own connection is still open. If it is not, an operator's command, a crash or a failover
// may have changed the state that the session has read.
func (s *Store) Join(ctx context.Context, conn *pgx.Conn, epoch Epoch) error {
	if _, err := conn.Exec(ctx, "SELECT pg_catalog.pg_advisory_lock_shared($1)", s.ID.getLockKey(lockFence, 0)); err != nil {
		return err
	}
	var current Epoch
	var isSessionLockFree bool
	err := conn.QueryRow(ctx, "SELECT epoch, pg_catalog.pg_try_advisory_xact_lock_shared($2) FROM pgfanout.subscriptions WHERE id = $1",
		s.ID, s.sessionLockKey).Scan(&current, &isSessionLockFree)
	switch {
	case err != nil:
		return err
	case current > epoch:
		return ErrSuperseded
	case isSessionLockFree && conn != s.Conn:
		return errSessionEnded
	}
	return nil
}

// ClaimEpoch starts a new epoch, which supersedes all earlier appliers.
func (s *Store) ClaimEpoch(ctx context.Context) (epoch Epoch, err error) {
	err = s.Conn.QueryRow(ctx, "UPDATE pgfanout.subscriptions SET epoch = epoch + 1 WHERE id = $1 RETURNING epoch", s.ID).Scan(&epoch)
	return epoch, err
}

// Fence terminates all other connections of the subscription's appliers and waits until they have
// exited, after which the state is stable. It holds the fence lock exclusively until Unfence.
//
// An applier passes its epoch, after StartSession. The epoch is stored again, because a subscriber that was
// restored from a backup has an older one. An operator's command passes 0.
func (s *Store) Fence(ctx context.Context, epoch Epoch) error {
	key := s.ID.getLockKey(lockFence, 0)
	for {
		var isLocked bool
		var current Epoch
		err := s.Conn.QueryRow(ctx, `SELECT pg_catalog.pg_try_advisory_lock($1), epoch, may_replace_rows, is_dropped
			FROM pgfanout.subscriptions WHERE id = $2`, key, s.ID).Scan(&isLocked, &current, &s.MayReplaceRows, &s.IsDropped)
		switch {
		case err != nil:
			return err
		case epoch != 0 && current > epoch:
			return ErrSuperseded
		case isLocked:
			_, err = s.Conn.Exec(ctx, "UPDATE pgfanout.subscriptions SET epoch = $2 WHERE id = $1 AND epoch < $2", s.ID, epoch)
			return err
		}
		_, err = s.Conn.Exec(ctx, `SELECT pg_catalog.pg_terminate_backend(pid) FROM pg_catalog.pg_locks l
			WHERE `+advisoryLockCondition+` AND `+lockKeyExpression+` = $1 AND granted AND mode = 'ShareLock'
			AND pid <> pg_catalog.pg_backend_pid()`, key)
		if err != nil {
			return fmt.Errorf("terminate the previous applier's connections: %w", err)
		}
		time.Sleep(5 * time.Millisecond)
	}
}

// Unfence lets further connections join.
func (s *Store) Unfence(ctx context.Context) error {
	_, err := s.Conn.Exec(ctx, "SELECT pg_catalog.pg_advisory_unlock($1)", s.ID.getLockKey(lockFence, 0))
	return err
}

const (
	advisoryLockCondition = `l.locktype = 'advisory' AND l.objsubid = 1
		AND l.database = (SELECT oid FROM pg_catalog.pg_database WHERE datname = pg_catalog.current_database())`
	lockKeyExpression = `(l.classid::int8 << 32 | l.objid::int8)`
)
