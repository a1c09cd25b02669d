package store

import (
	"context"
	"slices"
	"strings"
	"sync"
	"unicode"

	"github.com/jackc/pgx/v5"
	"golang.org/x/sync/errgroup"

	"pgfanout/internal/base/isolation"
	"pgfanout/internal/base/sqlconn"
)

// Each ROLLBACK PREPARED waits for a flush, while the stream waits for all of them. Concurrent ones share their flushes.
const (
	maxRollbackConnectionCount = 24
	minRollbacksPerConnection  = 8
	// rollbackEpoch is the epoch of no applier, so that every fence ends a connection that is detached under it.
	rollbackEpoch Epoch = 1
)

// rollBackConcurrently returns the GIDs that it has rolled back, also after an error.
func (s *Store) rollBackConcurrently(ctx context.Context, gids []string) (endedGIDs []string, err error) {
	conns := []*pgx.Conn{s.Conn}
	// A further connection would need the publisher's encoding for such a GID, and could wait for a pool.
	needsEncoding := func(gid string) bool {
		return strings.ContainsFunc(gid, func(character rune) bool { return character > unicode.MaxASCII })
	}
	if count := min(maxRollbackConnectionCount, len(gids)/minRollbacksPerConnection); count > 1 && !sqlconn.IsPooled(s.Conn.PgConn()) && !slices.ContainsFunc(gids, needsEncoding) {
		for _, conn := range s.openRollbackConnections(ctx, count-1) {
			defer sqlconn.Close(conn)
			conns = append(conns, conn)
		}
		// A later fence must first end s.Conn, and so finds their locks.
		if err = s.Conn.Ping(ctx); err != nil {
			return nil, err
		}
	}
	var mutex sync.Mutex
	var rollbacks errgroup.Group
	for firstIndex, conn := range conns {
		rollbacks.Go(func() error {
			defer isolation.ContainPanic(ctx)
			for index := firstIndex; index < len(gids); index += len(conns) {
				if err := (&Store{Conn: conn}).EndPrepared(ctx, gids[index], false); err != nil {
					return err
				}
				mutex.Lock()
				endedGIDs = append(endedGIDs, gids[index])
				mutex.Unlock()
			}
			return nil
		})
	}
	err = rollbacks.Wait()
	return endedGIDs, err
}

// openRollbackConnections returns fewer than count connections if the server refuses some.
func (s *Store) openRollbackConnections(ctx context.Context, count int) []*pgx.Conn {
	conns := make([]*pgx.Conn, count)
	var attempts sync.WaitGroup
	for index := range conns {
		attempts.Go(func() {
			defer isolation.ContainPanic(ctx)
			conn, err := sqlconn.ConnectSameSubscriber(ctx, s.Conn)
			if err != nil {
				return
			}
			if _, err = conn.Exec(ctx, "SELECT pg_catalog.pg_advisory_lock_shared($1)", s.getDetachedLockKey(rollbackEpoch)); err != nil {
				sqlconn.Close(conn)
				return
			}
			conns[index] = conn
		})
	}
	attempts.Wait()
	return slices.DeleteFunc(conns, func(conn *pgx.Conn) bool { return conn == nil })
}
