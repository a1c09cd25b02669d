package history

import (
	"context"
	"errors"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"pgfanout/internal/base/task"
	"pgfanout/testbed/coordinator"
)

const (
	connectTimeout = 2 * time.Second
	requestTimeout = 15 * time.Second
	retryInterval  = 50 * time.Millisecond
)

// session is a connection to a primary server that is reopened after a failure.
type session struct {
	dsn      string
	settings map[string]string
	conn     *pgx.Conn // nil while disconnected
}

// run calls request with a connection. After any error but a statement's it closes the connection.
func (s *session) run(ctx context.Context, timeout time.Duration, request func(context.Context, *pgx.Conn) error) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	if err := s.connect(ctx); err != nil {
		return errors.Join(err, task.Sleep(ctx, retryInterval))
	}
	err := request(ctx, s.conn)
	if classifyOutcome(err) == coordinator.OutcomeUnknown {
		s.close()
	}
	return err
}

func (s *session) exec(ctx context.Context, sql string) error {
	return s.run(ctx, requestTimeout, func(ctx context.Context, conn *pgx.Conn) error {
		_, err := conn.Exec(ctx, sql)
		return err
	})
}

func (s *session) connect(ctx context.Context) error {
	if s.conn != nil {
		return nil
	}
	config, err := pgx.ParseConfig(s.dsn)
	if err != nil {
		return err
	}
	config.ConnectTimeout = connectTimeout
	config.ValidateConnect = pgconn.ValidateConnectTargetSessionAttrsPrimary
	config.RuntimeParams["application_name"] = "history"
	config.RuntimeParams["jit"] = "off"
	for name, value := range s.settings {
		config.RuntimeParams[name] = value
	}
	s.conn, err = pgx.ConnectConfig(ctx, config)
	return err
}

func (s *session) close() {
	if s.conn != nil {
		_ = s.conn.PgConn().Conn().Close() // unlike Close, it does not wait for a silent server
		s.conn = nil
	}
}

// classifyOutcome treats only an ERROR as a refusal, because a FATAL one can follow a commit.
func classifyOutcome(err error) coordinator.Outcome {
	if err == nil {
		return coordinator.OutcomeAcknowledged
	}
	if pgErr, ok := errors.AsType[*pgconn.PgError](err); ok && pgErr.SeverityUnlocalized == "ERROR" {
		return coordinator.OutcomeRefused
	}
	return coordinator.OutcomeUnknown
}

// mayHaveExecuted reports whether the server may have executed a request that failed with err.
func mayHaveExecuted(err error) bool {
	_, isConnectError := errors.AsType[*pgconn.ConnectError](err)
	return !isConnectError && classifyOutcome(err) == coordinator.OutcomeUnknown
}

// listPreparedGIDs returns the sorted GIDs of the clients' prepared transactions.
func (s *session) listPreparedGIDs(ctx context.Context) (gids []string, err error) {
	err = s.run(ctx, requestTimeout, func(ctx context.Context, conn *pgx.Conn) error {
		return conn.QueryRow(ctx, `SELECT array(SELECT gid FROM pg_prepared_xacts
			WHERE database = current_database() AND starts_with(gid, $1) ORDER BY gid COLLATE "C")`, gidPrefix).Scan(&gids)
	})
	return gids, err
}
