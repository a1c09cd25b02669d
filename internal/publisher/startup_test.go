package publisher

import (
	"context"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"pgfanout/internal/base/sqlconn"
	"pgfanout/internal/base/task"
	"pgfanout/internal/config"
	"pgfanout/testbed/pgserver"
)

func TestAttemptsBehindACatalogLockLeaveFewBackends(t *testing.T) {
	t.Parallel()
	server := pgserver.StartForTest(t, pgserver.Options{})
	hosts, err := ParseHosts(server.GetDSN("postgres"))
	requireEqual(t, "hosts", 1, len(hosts), err)
	requireLimitedAttempts(t, server, func(ctx context.Context) (*pgx.Conn, error) { return hosts[0].Connect(ctx, nil) })
}

func TestAttemptsBehindACatalogLockLeaveFewSubscriberBackends(t *testing.T) {
	t.Parallel()
	server := pgserver.StartForTest(t, pgserver.Options{})
	requireLimitedAttempts(t, server, func(ctx context.Context) (*pgx.Conn, error) {
		return sqlconn.ConnectSubscriber(ctx, &config.Subscription{DSN: server.GetDSN("postgres")}, "", nil)
	})
}

func requireLimitedAttempts(t *testing.T, server *pgserver.Server, openConnection func(context.Context) (*pgx.Conn, error)) {
	t.Helper()
	const attemptCount = 60
	connect := func(timeout time.Duration) error {
		ctx, cancel := context.WithTimeout(t.Context(), timeout)
		defer cancel()
		conn, err := openConnection(ctx)
		if err == nil {
			sqlconn.Close(conn)
		}
		return err
	}
	admin := server.ConnectForTest(t, "postgres")
	pgserver.MustExec(t, admin, "BEGIN; LOCK pg_db_role_setting")
	for range attemptCount {
		requireEqual(t, "the attempt fails", true, connect(30*time.Millisecond) != nil, nil)
	}
	if count := pgserver.MustQueryValue[int](t, admin, "SELECT count(*) FROM pg_locks WHERE NOT granted"); count > attemptCount/3 {
		t.Errorf("waiting backends: expected at most %d, actual %d", attemptCount/3, count)
	}
	pgserver.MustExec(t, admin, "COMMIT")
	for deadline := time.Now().Add(time.Minute); connect(time.Minute) != nil; {
		requireEqual(t, "a connection within a minute", true, time.Now().Before(deadline), task.Sleep(t.Context(), 10*time.Millisecond))
	}
}
