package sqlconn

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"sync"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
)

// poolProbeTimeout limits the wait for a second backend. A pooler in transaction mode has that of the first connection free.
const poolProbeTimeout = time.Second

// ErrSharedBackend reports a connection pooler in transaction mode.
var ErrSharedBackend = errors.New("connection pooler shares one backend between connections")

// probedPools has the pools that refuseSharedBackend has accepted.
var probedPools sync.Map

// refuseSharedBackend must precede any setting of the session, which such a pooler would pass to its other clients.
func refuseSharedBackend(ctx context.Context, conn *pgconn.PgConn, connConfig *pgconn.Config) error {
	pool := [...]string{conn.Conn().RemoteAddr().String(), connConfig.Database, connConfig.User}
	if _, isProbed := probedPools.Load(pool); isProbed {
		return nil
	}
	pid, err := queryBackendPID(ctx, conn, "", 0)
	if err != nil {
		return err
	}
	if pid != conn.PID() && probeBackendPID(ctx, connConfig) == pid {
		return ErrSharedBackend
	}
	probedPools.Store(pool, true)
	return nil
}

// probeBackendPID returns the PID of a new connection's backend, or 0 if that gets none.
func probeBackendPID(ctx context.Context, connConfig *pgconn.Config) uint32 {
	ctx, cancel := context.WithTimeout(ctx, poolProbeTimeout)
	defer cancel()
	connConfig = connConfig.Copy()
	connConfig.AfterConnect = nil
	conn, err := pgconn.ConnectConfig(ctx, connConfig)
	if err != nil {
		return 0
	}
	defer Close(conn)
	pid, _ := queryBackendPID(ctx, conn, "", 0) // 0 after an error
	return pid
}

// queryBackendPID first runs script, which has statementCount statements. A standby refuses a serializable query.
func queryBackendPID(ctx context.Context, conn *pgconn.PgConn, script string, statementCount int) (uint32, error) {
	results, err := conn.Exec(ctx, "SET TRANSACTION ISOLATION LEVEL READ COMMITTED;"+script+"SELECT pg_catalog.pg_backend_pid()").ReadAll()
	if errors.Is(err, context.DeadlineExceeded) {
		return 0, ErrPoolExhausted
	} else if err != nil {
		return 0, err
	}
	// A connection pooler can pass on the unread results of the backend's previous client.
	if expected := statementCount + 2; len(results) != expected || len(results[expected-1].Rows) != 1 {
		return 0, fmt.Errorf("results of the connection's first query: expected %d, the last with one row, actual %d", expected, len(results))
	}
	pid, err := strconv.ParseUint(string(results[len(results)-1].Rows[0][0]), 10, 32)
	return uint32(pid), err
}
