package publisher

import (
	"context"
	"testing"
	"time"

	"pgfanout/internal/base/sqlconn"
	"pgfanout/internal/base/task"
	"pgfanout/testbed/pgserver"
)

func TestAttemptsBehindACatalogLockLeaveFewBackends(t *testing.T) {
	t.Parallel()
	const attemptCount = 60
	server := pgserver.StartForTest(t, pgserver.Options{})
	hosts, err := ParseHosts(server.GetDSN("postgres"))
	requireEqual(t, "hosts", 1, len(hosts), err)
	connect := func(timeout time.Duration) error {
		ctx, cancel := context.WithTimeout(t.Context(), timeout)
		defer cancel()
		conn, err := hosts[0].Connect(ctx, nil)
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
