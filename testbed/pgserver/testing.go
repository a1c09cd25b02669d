package pgserver

import (
	"context"
	"fmt"
	"testing"

	"github.com/jackc/pgx/v5"

	"pgfanout/testbed/process"
)

// SkipIfShort leaves a test that needs a server out of `go test -short`.
func SkipIfShort(t testing.TB) {
	t.Helper()
	if testing.Short() {
		t.Skip("-short runs only the tests that need no PostgreSQL server")
	}
}

// StartForTest starts a server that is closed when the test ends.
func StartForTest(t testing.TB, options Options) *Server {
	t.Helper()
	AcquirePermit(t)
	server, err := Start(t.Context(), options)
	if err != nil {
		t.Fatal(err)
	}
	server.CloseAfterTest(t)
	return server
}

// CloseAfterTest closes the server when the test ends, and prints its log if the test failed.
func (s *Server) CloseAfterTest(t testing.TB) {
	t.Cleanup(func() {
		if t.Failed() {
			t.Logf("log of PostgreSQL %d on port %d:\n%s", s.Version, s.Port, process.ReadLogTail(s.LogPath, LogTailLength))
		}
		if err := s.Close(); err != nil {
			t.Error(err)
		}
	})
}

// ConnectForTest returns a connection that is closed when the test ends.
func (s *Server) ConnectForTest(t testing.TB, database string) *pgx.Conn {
	t.Helper()
	conn, err := s.Connect(t.Context(), database)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { conn.Close(context.Background()) })
	return conn
}

// MustExec runs one or several statements and fails the test on an error.
func MustExec(t testing.TB, conn *pgx.Conn, sql string, arguments ...any) {
	t.Helper()
	if _, err := conn.Exec(t.Context(), sql, arguments...); err != nil {
		t.Fatalf("%s: %v", sql, err)
	}
}

// MustQueryValue returns the only value of a query's first row and fails the test on an error.
func MustQueryValue[T any](t testing.TB, conn *pgx.Conn, sql string, arguments ...any) T {
	t.Helper()
	var value T
	if err := conn.QueryRow(t.Context(), sql, arguments...).Scan(&value); err != nil {
		t.Fatalf("%s: %v", sql, err)
	}
	return value
}

// RunForEachVersion runs a parallel subtest for each supported major version.
func RunForEachVersion(t *testing.T, test func(t *testing.T, version int)) {
	for _, version := range Versions {
		t.Run(fmt.Sprintf("PostgreSQL%d", version), func(t *testing.T) {
			t.Parallel()
			test(t, version)
		})
	}
}
