package publisher

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"pgfanout/testbed/pgserver"
)

// A server on Windows runs the loop without client_connection_check_interval.
func TestGuardSendsNothingWhileItHasABackendToGuard(t *testing.T) {
	t.Parallel()
	server := pgserver.StartForTest(t, pgserver.Options{})
	guarded := server.ConnectForTest(t, "postgres")
	connConfig := guarded.Config().Config.Copy()
	var noticeCount atomic.Int64
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	connConfig.OnNotice = func(*pgconn.PgConn, *pgconn.Notice) {
		noticeCount.Add(1)
		cancel()
	}
	conn, err := pgconn.ConnectConfig(ctx, connConfig)
	if err != nil {
		t.Fatal(err)
	}
	result := make(chan error)
	go func() {
		result <- conn.Exec(ctx, fmt.Sprintf(guardSQL, fmt.Sprint("pid = ", guarded.PgConn().PID()))).Close()
	}()
	time.Sleep(time.Second)
	if count := noticeCount.Load(); count != 0 {
		t.Errorf("messages while the backend runs: expected 0, actual %d", count)
	}
	_ = guarded.Close(t.Context())
	if err := <-result; noticeCount.Load() == 0 {
		t.Errorf("expected a message after the backend has ended, actual error %v", err)
	}
}
