package sqlconn_test

import (
	"testing"

	"pgfanout/internal/base/sqlconn"
	"pgfanout/internal/config"
	"pgfanout/testbed/pgserver"
	"pgfanout/testbed/topology"
)

func TestIgnoredErrorLeavesNoReplacedStatement(t *testing.T) {
	t.Parallel()
	server := pgserver.StartForTest(t, pgserver.Options{})
	const replacementSQL = `DO $$ DECLARE cached text := (SELECT name FROM pg_prepared_statements); BEGIN
		EXECUTE format('DEALLOCATE %I; PREPARE %1$I AS SELECT 2', cached); RAISE 'failure'; END $$`
	for name, test := range map[string]struct {
		statements []string
		isClosed   bool
	}{
		"ordinary error":   {[]string{"SELECT 1 / 0"}, false},
		"replacement":      {[]string{replacementSQL}, true},
		"in a transaction": {[]string{"BEGIN; SAVEPOINT attempt", replacementSQL, "ROLLBACK TO attempt"}, true},
	} {
		conn, err := sqlconn.ConnectSubscriber(t.Context(), &config.Subscription{DSN: server.GetDSN("postgres")}, "test", nil)
		topology.RequireNoError(t, err)
		topology.RequireNoError(t, conn.DeallocateAll(t.Context()))
		var value int
		topology.RequireNoError(t, conn.QueryRow(t.Context(), "SELECT 1").Scan(&value))
		for _, statement := range test.statements {
			_, _ = conn.Exec(t.Context(), statement) // the test ignores errors, as a caller may
		}
		if err = conn.QueryRow(t.Context(), "SELECT 1").Scan(&value); value != 1 || (err != nil) != test.isClosed || conn.IsClosed() != test.isClosed {
			t.Errorf("%s: expected value 1 and closed = %t, actual value %d and error %v", name, test.isClosed, value, err)
		}
		sqlconn.Close(conn)
	}
}
