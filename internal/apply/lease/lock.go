package lease

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"time"

	"github.com/jackc/pgx/v5"

	"pgfanout/internal/apply/connection"
	"pgfanout/internal/apply/store"
	"pgfanout/internal/base/pg"
	"pgfanout/internal/base/sqlconn"
	"pgfanout/internal/config"
	"pgfanout/internal/protocol"
)

// queryTimeout is the time after which a silent server is replaced by the one that the DSN then selects.
const queryTimeout = 2 * time.Second

var errInRecovery = errors.New("the server is a standby")

// lock is the advisory lock of a subscription, on a connection of its own. Its key depends only on the subscription's name,
// because the subscriber may have no store yet. A key of two integers never equals one of the store's.
type lock struct {
	subscription *config.Subscription
	conn         *pgx.Conn // nil after release
	isHeld       bool
	renewalTime  time.Time
}

func (l *lock) getKey() []any {
	digest := sha256.Sum256([]byte("pgfanout lease " + l.subscription.Name))
	return []any{int32(binary.BigEndian.Uint32(digest[:])), int32(binary.BigEndian.Uint32(digest[4:]))}
}

// runQueries connects if necessary, and releases the lock after an error.
func (l *lock) runQueries(ctx context.Context, run func(context.Context) error) (err error) {
	isNew := l.conn == nil
	if isNew {
		if l.conn, err = connection.ConnectSubscriber(ctx, l.subscription); err != nil {
			return err
		}
		err = connection.RequireSessionPooling(ctx, l.conn, l.subscription)
	}
	ctx, cancel := context.WithTimeout(ctx, queryTimeout)
	defer cancel()
	if isNew && err == nil {
		_, err = l.conn.Exec(ctx, fmt.Sprintf("SET idle_session_timeout = %d", protocol.MaxApplierSilence.Milliseconds()))
	}
	if err == nil {
		err = run(ctx)
	}
	if err != nil {
		l.release()
		return fmt.Errorf("query the lease on the subscriber: %w", err)
	}
	return nil
}

// inspect reports whether the lock is free, and if so, returns the subscription's stored epoch or 0.
func (l *lock) inspect(ctx context.Context) (stored store.Epoch, isFree bool, err error) {
	err = l.runQueries(ctx, func(ctx context.Context) error {
		// A host that has become a standby never has the active applier's lock.
		var isInRecovery bool
		const query = "SELECT pg_catalog.pg_try_advisory_xact_lock_shared($1, $2), pg_catalog.pg_is_in_recovery()"
		err := l.conn.QueryRow(ctx, query, l.getKey()...).Scan(&isFree, &isInRecovery)
		if err == nil && isInRecovery {
			err = errInRecovery
		}
		if err == nil && isFree {
			stored, err = store.InspectEpoch(ctx, l.conn, l.subscription.Name)
		}
		return err
	})
	return stored, isFree, err
}

// acquire takes the lock if it is free, and renews it if it is held.
func (l *lock) acquire(ctx context.Context) (isHeld bool, err error) {
	if l.isHeld && time.Since(l.renewalTime) < renewalInterval {
		return true, nil
	}
	err = l.runQueries(ctx, func(ctx context.Context) error {
		l.renewalTime = time.Now()
		if l.isHeld {
			return l.conn.Ping(ctx)
		}
		return l.conn.QueryRow(ctx, "SELECT pg_catalog.pg_try_advisory_lock($1, $2)", l.getKey()...).Scan(&l.isHeld)
	})
	return l.isHeld, err
}

// getTimeline returns 0 if there is no connection, or if the DSN has one host.
func (l *lock) getTimeline() pg.TimelineID {
	if l.conn == nil {
		return 0
	}
	return sqlconn.GetTimeline(l.conn)
}

// release closes the connection.
func (l *lock) release() {
	if l.conn != nil {
		sqlconn.Close(l.conn)
	}
	l.conn, l.isHeld = nil, false
}
