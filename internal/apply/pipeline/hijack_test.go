package pipeline

import (
	"context"
	"net"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"pgfanout/testbed/pgserver"
)

// While isSlow, slowConn returns from Write late enough for pgconn to start its background reader.
type slowConn struct {
	net.Conn
	isSlow *bool
}

func (c slowConn) Write(data []byte) (int, error) {
	size, err := c.Conn.Write(data)
	if *c.isSlow {
		time.Sleep(100 * time.Millisecond)
	}
	return size, err
}

func TestFirstResultArrivesAfterSlowWrite(t *testing.T) {
	config, err := pgconn.ParseConfig(pgserver.StartForTest(t, pgserver.Options{}).GetDSN("postgres"))
	if err != nil {
		t.Fatal(err)
	}
	isSlow := true
	config.AfterNetConnect = func(_ context.Context, _ *pgconn.Config, conn net.Conn) (net.Conn, error) {
		return slowConn{conn, &isSlow}, nil
	}
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
	defer cancel()
	source, err := pgconn.ConnectConfig(ctx, config)
	if err != nil {
		t.Fatal(err)
	}
	if err := source.Exec(ctx, "SELECT 1").Close(); err != nil {
		t.Fatal(err)
	}
	isSlow = false
	conn, err := New(ctx, source)
	if err != nil {
		t.Fatal(err)
	}
	conn.Queue("SELECT 1")
	conn.SendSync()
	if err := conn.Await(); err != nil {
		t.Fatalf("expected the first result, actual %v", err)
	}
}
