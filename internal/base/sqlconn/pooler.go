package sqlconn

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strconv"
	"sync"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
)

const (
	// poolProbeTimeout limits the wait for a second backend, and the start of the last round on a slow link.
	poolProbeTimeout    = time.Second
	poolProbeRoundCount = 32
)

var errNoSecondBackend = errors.New("a second connection gets no backend")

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
	if pid != conn.PID() {
		err = probePool(ctx, conn, connConfig)
	}
	if err == nil {
		probedPools.Store(pool, true)
	}
	return err
}

func probePool(ctx context.Context, conn *pgconn.PgConn, connConfig *pgconn.Config) error {
	connectCtx, cancel := context.WithTimeout(ctx, poolProbeTimeout)
	defer cancel()
	connConfig = connConfig.Copy()
	connConfig.AfterConnect = nil
	second, err := pgconn.ConnectConfig(connectCtx, connConfig)
	if err != nil {
		return requireSeparateBackends(ctx, conn)
	}
	defer Close(second)
	return RequireSessionMode(ctx, conn, second)
}

// RequireSessionMode tests two idle connections of one pool. second gets no backend if first has the pool's last one.
func RequireSessionMode(ctx context.Context, first, second *pgconn.PgConn) error {
	if err := requireSeparateBackends(ctx, first, second); !errors.Is(err, errNoSecondBackend) {
		return err
	}
	return requireSeparateBackends(ctx, first)
}

// requireSeparateBackends returns ErrSharedBackend if a connection changes its backend, or a backend its connection. No query
// returns the mode of a pool, and other clients disturb the order in which it assigns backends, so this takes many samples.
// first has two successive ones in each round, because a pool that rotates two backends gives alternating clients one each.
func requireSeparateBackends(ctx context.Context, first *pgconn.PgConn, others ...*pgconn.PgConn) error {
	pids, clients := map[*pgconn.PgConn]uint32{}, map[uint32]*pgconn.PgConn{}
	for round, start := 0, time.Now(); round < poolProbeRoundCount && time.Since(start) < poolProbeTimeout; round++ {
		for _, conn := range append([]*pgconn.PgConn{first, first}, others...) {
			pid, err := sampleBackendPID(ctx, conn, conn == first)
			if err != nil {
				return err
			}
			if cmp.Or(pids[conn], pid) != pid || cmp.Or(clients[pid], conn) != conn {
				return ErrSharedBackend
			}
			pids[conn], clients[pid] = pid, conn
		}
	}
	return nil
}

func sampleBackendPID(ctx context.Context, conn *pgconn.PgConn, isFirst bool) (uint32, error) {
	if isFirst {
		return queryBackendPID(ctx, conn, "", 0)
	}
	ctx, cancel := context.WithTimeout(ctx, poolProbeTimeout)
	defer cancel()
	pid, err := queryBackendPID(ctx, conn, "", 0)
	if err != nil {
		return 0, errNoSecondBackend
	}
	return pid, nil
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
