package connection

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"sync/atomic"

	"github.com/jackc/pgx/v5"

	"pgfanout/internal/base/sqlconn"
	"pgfanout/internal/config"
	"pgfanout/internal/format/failure"
)

const (
	// defaultPooledMaxConnections leaves about half of PgBouncer's default pool of 20 to other clients.
	defaultPooledMaxConnections = 8
	MinWriterCount              = 2
)

// PoolLimit is the number of writers that the subscriber's connection pooler can serve. No query
// returns the size of a pool, so the applier learns it from a connection that gets no backend.
type PoolLimit struct {
	writerCount atomic.Int64 // 0 until the pool was exhausted
	// connectMutex keeps two connections from taking the last two of the pool, and then both waiting for a spare one.
	connectMutex sync.Mutex
}

func (p *PoolLimit) WasExhausted() bool { return p.writerCount.Load() != 0 }

// GetMaxConnections returns the limit of writers for the session whose first connection is conn.
func (p *PoolLimit) GetMaxConnections(conn *pgx.Conn, subscription *config.Subscription) int {
	if !sqlconn.IsPooled(conn.PgConn()) {
		return cmp.Or(subscription.MaxConnections, DefaultMaxConnections)
	}
	return cmp.Or(int(p.writerCount.Load()), subscription.MaxConnections, defaultPooledMaxConnections)
}

// lowerLimit records that the pool was exhausted with openWriterCount writers. It reports whether a
// session can run with fewer connections.
func (p *PoolLimit) lowerLimit(openWriterCount int) bool {
	return p.writerCount.Swap(int64(max(MinWriterCount, openWriterCount/2))) == 0 || openWriterCount > MinWriterCount
}

// RequireSessionPooling refuses a pooler in transaction mode, which would pass the applier's locks and
// settings to other clients. The mode can have changed since the process's first connection.
func RequireSessionPooling(ctx context.Context, conn *pgx.Conn, subscription *config.Subscription) error {
	if !sqlconn.IsPooled(conn.PgConn()) {
		return nil
	}
	second, err := ConnectSubscriber(ctx, subscription)
	if err != nil {
		return err
	}
	defer sqlconn.Close(second)
	return convertPoolError(sqlconn.RequireSessionMode(ctx, conn.PgConn(), second.PgConn()))
}

// connectWithinPool opens a further connection to the server of first. It never takes the last connection
// of a pool, which a command such as resync needs.
func connectWithinPool(ctx context.Context, first *pgx.Conn) (*pgx.Conn, error) {
	conn, err := sqlconn.ConnectSameSubscriber(ctx, first)
	if err != nil || !sqlconn.IsPooled(conn.PgConn()) {
		return conn, convertPoolError(err)
	}
	spare, err := sqlconn.ConnectSameSubscriber(ctx, first)
	if err != nil {
		sqlconn.Close(conn)
		return nil, convertPoolError(err)
	}
	sqlconn.Close(spare)
	return conn, nil
}

// IsConnectionRefused reports whether the subscriber has no free connection for the server, the database or the role.
func IsConnectionRefused(err error) bool {
	return sqlconn.HasErrorCode(err, sqlconn.CodeTooManyConnections)
}

func convertPoolError(err error) error {
	if errors.Is(err, sqlconn.ErrPoolExhausted) {
		return failure.New(failure.CodeConnectionPool, "connect to the subscriber: %v", sqlconn.ErrPoolExhausted)
	}
	if errors.Is(err, sqlconn.ErrSharedBackend) {
		return failure.New(failure.CodeConnectionPool, "the subscriber's %v", sqlconn.ErrSharedBackend)
	}
	return err
}

// DefaultMaxConnections is the default of max_connections.
const DefaultMaxConnections = 32
