package sqlconn

import (
	"context"
	"errors"
	"net"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"

	"pgfanout/testbed/topology"
)

// startLingeringServer returns the configuration for a server that calls respond after each startup message, and closes
// no socket before the end of the test.
func startLingeringServer(t *testing.T, respond func(*pgproto3.Backend)) *pgconn.Config {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	topology.RequireNoError(t, err)
	context.AfterFunc(t.Context(), func() { _ = listener.Close() })
	go func() {
		for {
			conn, err := listener.Accept()
			if err != nil {
				return
			}
			context.AfterFunc(t.Context(), func() { _ = conn.Close() })
			go func() {
				backend := pgproto3.NewBackend(conn, conn)
				message, _ := backend.ReceiveStartupMessage() // nil after an error
				if _, isStartup := message.(*pgproto3.StartupMessage); isStartup {
					respond(backend)
				}
			}()
		}
	}()
	connConfig, err := pgconn.ParseConfig("postgres://test@" + listener.Addr().String() + "/test?sslmode=disable")
	topology.RequireNoError(t, err)
	return connConfig
}

// attemptConnection connects with a limiter whose delay after maxAbandonedCount attempts is maxAttemptInterval.
func attemptConnection(ctx context.Context, limiter *StartupLimiter, connConfig *pgconn.Config) error {
	limiter.mutex.Lock()
	limiter.firstAt = limiter.firstAt.Add(-attemptAgeDivisor * maxAttemptInterval)
	limiter.mutex.Unlock()
	connConfig = connConfig.Copy()
	return limiter.LimitAttempt(connConfig, func() error {
		_, err := pgconn.ConnectConfig(ctx, connConfig)
		return err
	})
}

func TestRefusedConnectionsDoNotLimitAttempts(t *testing.T) {
	connConfig := startLingeringServer(t, func(backend *pgproto3.Backend) {
		backend.Send(&pgproto3.ErrorResponse{Severity: "FATAL", Code: CodeTooManyConnections, Message: "sorry, too many clients already"})
		_ = backend.Flush() // the client reports a failure
	})
	var limiter StartupLimiter
	for index := range 2 * maxAbandonedCount {
		if err := attemptConnection(t.Context(), &limiter, connConfig); !HasErrorCode(err, CodeTooManyConnections) {
			t.Fatalf("attempt %d: expected SQLSTATE %s, actual %v", index, CodeTooManyConnections, err)
		}
	}
}

func TestUnansweredConnectionsLimitAttempts(t *testing.T) {
	cancellations := make(chan context.CancelFunc, maxAbandonedCount+1)
	connConfig := startLingeringServer(t, func(*pgproto3.Backend) { (<-cancellations)() })
	var limiter StartupLimiter
	for index := range maxAbandonedCount + 1 {
		ctx, cancel := context.WithCancel(t.Context())
		cancellations <- cancel
		err := attemptConnection(ctx, &limiter, connConfig)
		if index < maxAbandonedCount && !errors.Is(err, context.Canceled) {
			t.Fatalf("attempt %d: expected a cancellation, actual %v", index, err)
		}
		if index == maxAbandonedCount && (err == nil || !strings.Contains(err.Error(), "has not answered")) {
			t.Fatalf("attempt %d: expected the limiter's error, actual %v", index, err)
		}
	}
}
