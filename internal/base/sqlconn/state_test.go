package sqlconn_test

import (
	"sync"
	"testing"

	"pgfanout/internal/base/sqlconn"
	"pgfanout/internal/config"
	"pgfanout/testbed/pgserver"
	"pgfanout/testbed/topology"
)

// The goroutines of an applier read these properties of its control connection. The race detector reports a conflicting write.
func TestPropertiesAreReadableWhileStatementsFail(t *testing.T) {
	t.Parallel()
	server := pgserver.StartForTest(t, pgserver.Options{})
	conn, err := sqlconn.ConnectSubscriber(t.Context(), &config.Subscription{DSN: server.GetDSN("postgres")}, "test", nil)
	topology.RequireNoError(t, err)
	defer sqlconn.Close(conn)
	var expectedPID uint32
	topology.RequireNoError(t, conn.QueryRow(t.Context(), "SELECT pg_backend_pid()").Scan(&expectedPID))

	var reader sync.WaitGroup
	defer reader.Wait()
	reader.Go(func() {
		if pid, isPooled := sqlconn.GetBackendPID(conn.PgConn()), sqlconn.IsPooled(conn.PgConn()); pid != expectedPID || isPooled {
			t.Errorf("expected PID %d without a pooler, actual PID %d and IsPooled = %t", expectedPID, pid, isPooled)
		}
	})
	if _, err = conn.Exec(t.Context(), "SELECT 1 / 0"); err == nil {
		t.Error("SELECT 1 / 0: expected an error, actual none")
	}
}
