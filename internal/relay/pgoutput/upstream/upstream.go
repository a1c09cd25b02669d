// Package upstream runs a consumer's SQL on the publisher, as the consumer's own role. It parses no SQL, so only the
// privileges of that role confine it.
package upstream

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"maps"
	"strconv"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"pgfanout/internal/base/netio"
	"pgfanout/internal/base/sqlconn"
	"pgfanout/internal/config"
	"pgfanout/internal/publisher"
)

const (
	defaultConnectTimeout = 3 * time.Second
	// identitySQL depends on no setting and needs no privilege.
	identitySQL = `SELECT pg_catalog.encode(pg_catalog.timestamptz_send(pg_catalog.pg_postmaster_start_time()), 'hex'), oid, datname
		FROM pg_catalog.pg_database WHERE datname OPERATOR(pg_catalog.=) pg_catalog.current_database()`
)

// Target is the primary that the relay follows, and the DSN by which a consumer reaches it.
type Target struct {
	DSN     string
	Address string // of the primary in publisher.dsn
	Status  publisher.HostStatus
}

// connect tries the hosts of the DSN, the relay's primary first. It accepts only that server and its database, because a
// snapshot of any other would not match the change log.
func (t Target) connect(ctx context.Context, configure func(*pgx.ConnConfig)) (conn *pgx.Conn, databaseName string, err error) {
	parsed, err := config.ParseDSN(t.DSN)
	if err != nil {
		return nil, "", err
	}
	if parsed.ConnectTimeout == 0 {
		parsed.ConnectTimeout = defaultConnectTimeout
	}
	parsed.DialFunc = netio.Dial
	var hosts []*pgx.ConnConfig
	for _, host := range sqlconn.SplitHosts(parsed) {
		if hosts = append(hosts, host); sqlconn.FormatHostAddress(host) == t.Address {
			hosts[0], hosts[len(hosts)-1] = host, hosts[0]
		}
	}
	var errs []error
	for _, host := range hosts {
		configure(host)
		if conn, err = pgx.ConnectConfig(ctx, host); err == nil {
			if databaseName, err = t.checkIdentity(ctx, conn.PgConn()); err == nil {
				return conn, databaseName, nil
			}
			sqlconn.Close(conn)
		}
		errs = append(errs, err)
	}
	return nil, "", errors.Join(errs...)
}

func (t Target) checkIdentity(ctx context.Context, conn *pgconn.PgConn) (databaseName string, err error) {
	result := conn.ExecParams(ctx, identitySQL, nil, nil, nil, nil).Read()
	if result.Err != nil {
		return "", result.Err
	}
	if len(result.Rows) != 1 || string(result.Rows[0][0]) != fmt.Sprintf("%016x", t.Status.StartTime) || string(result.Rows[0][1]) != strconv.Itoa(int(t.Status.Database)) {
		return "", fmt.Errorf("the consumer's dsn leads to %s, which is not the database that the relay follows on %s", conn.Conn().RemoteAddr(), t.Address)
	}
	return string(result.Rows[0][2]), nil
}

// ConnectInternally opens a connection with pgfanout's own settings, on which the client runs nothing.
func (t Target) ConnectInternally(ctx context.Context, applicationName string) (*pgx.Conn, error) {
	conn, _, err := t.connect(ctx, func(host *pgx.ConnConfig) {
		sqlconn.Configure(&host.Config, sqlconn.Settings{"application_name": applicationName})
	})
	return conn, err
}

// Session is a connection that carries a client's queries. Only Cancel and Interrupt are safe for concurrent use.
type Session struct {
	DatabaseName string
	// Parameters has the values of the server's ParameterStatus messages.
	Parameters map[string]string
	// TransactionStatus is that of the last ReadyForQuery message.
	TransactionStatus byte

	conn  *pgconn.PgConn // not used for messages
	input *bufio.Reader

	answerCall func(publisher.SlotCall) // nil before HandleSlotCalls
	slotCall   slotCallState
}

// Connect opens a session with the client's startup settings. The settings of the DSN take precedence.
func (t Target) Connect(ctx context.Context, settings map[string]string) (*Session, error) {
	conn, databaseName, err := t.connect(ctx, func(host *pgx.ConnConfig) {
		merged := maps.Clone(settings)
		maps.Copy(merged, host.RuntimeParams)
		if settings["options"] != "" && host.RuntimeParams["options"] != "" {
			merged["options"] = settings["options"] + " " + host.RuntimeParams["options"]
		}
		host.RuntimeParams = merged
	})
	if err != nil {
		return nil, err
	}
	var hijacked *pgconn.HijackedConn
	if err = conn.PgConn().SyncConn(ctx); err == nil {
		hijacked, err = conn.PgConn().Hijack()
	}
	if err != nil {
		sqlconn.Close(conn)
		return nil, err
	}
	s := &Session{DatabaseName: databaseName, Parameters: maps.Clone(hijacked.ParameterStatuses), TransactionStatus: hijacked.TxStatus}
	s.input = bufio.NewReaderSize(hijacked.Conn, bufferSize)
	if s.conn, err = pgconn.Construct(hijacked); err != nil {
		return nil, errors.Join(err, hijacked.Conn.Close())
	}
	return s, nil
}

// Cancel asks the server to cancel the running query.
func (s *Session) Cancel(ctx context.Context) error { return s.conn.CancelRequest(ctx) }

// Interrupt closes the socket, which ends a concurrent call.
func (s *Session) Interrupt() { _ = s.conn.Conn().Close() }

// Close ends an idle session.
func (s *Session) Close() {
	s.finishSlotCall()
	socket := s.conn.Conn()
	_ = socket.SetDeadline(time.Now().Add(time.Second))
	_, _ = socket.Write([]byte{'X', 0, 0, 0, 4}) // Terminate keeps the server from logging an error
	s.Interrupt()
}
