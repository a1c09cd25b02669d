package coordinator

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgxpool"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/base/sqlconn"
)

// The names of the participants, which end their GIDs.
const (
	ParticipantPublisher = "publisher"
	ParticipantLedger    = "ledger"
)

// requestTimeout limits one attempt at an operation, including the wait for a connection.
const requestTimeout = 10 * time.Second

// errSetup reports a participant that cannot work until an operator changes it.
var errSetup = errors.New("invalid setup")

// participant is one database of the distributed transactions.
type participant struct {
	name    string
	setup   string // SQL that creates or checks the tables
	pool    *pgxpool.Pool
	history *history
}

// newParticipant does not connect. Its connections have run as their application_name.
func newParticipant(name, dsn, setup, run string, connectionCount int, history *history) (*participant, error) {
	config, err := pgxpool.ParseConfig(dsn)
	if err != nil {
		return nil, fmt.Errorf("--%s is not a valid connection string", name) // err may quote a password
	}
	config.MaxConns = int32(connectionCount)
	config.ConnConfig.RuntimeParams["application_name"] = run
	if config.ConnConfig.ConnectTimeout == 0 {
		config.ConnConfig.ConnectTimeout = requestTimeout
	}
	pool, err := pgxpool.NewWithConfig(context.Background(), config)
	return &participant{name: name, setup: setup, pool: pool, history: history}, err
}

// useConnection calls use with a connection and a timeout. The pool closes a connection that is
// returned inside a transaction, which rolls that back.
func (p *participant) useConnection(ctx context.Context, use func(context.Context, *pgx.Conn) error) error {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	if err := p.pool.AcquireFunc(ctx, func(conn *pgxpool.Conn) error { return use(ctx, conn.Conn()) }); err != nil {
		return fmt.Errorf("%s: %w", p.name, err)
	}
	return nil
}

// initialize checks the server, and ends the backends of earlier runs, whose application_name
// begins with runPrefix: one of them may still be executing a PREPARE.
func (p *participant) initialize(ctx context.Context, runPrefix string) error {
	return p.useConnection(ctx, func(ctx context.Context, conn *pgx.Conn) error {
		var canPrepare bool
		var oldBackendCount int
		err := conn.QueryRow(ctx, `
			SELECT current_setting('max_prepared_transactions')::int > 0, count(pg_terminate_backend(pid))
			FROM pg_stat_activity
			WHERE starts_with(application_name, $1) AND application_name <> current_setting('application_name')`,
			runPrefix).Scan(&canPrepare, &oldBackendCount)
		switch {
		case err != nil:
			return err
		case !canPrepare:
			return fmt.Errorf("%w: max_prepared_transactions is 0: set it to at least --max-in-doubt and restart the server", errSetup)
		case oldBackendCount > 0:
			return fmt.Errorf("%d backends of an earlier run have not exited", oldBackendCount)
		}
		_, err = conn.Exec(ctx, p.setup)
		if serverError, isFound := errors.AsType[*pgconn.PgError](err); isFound && strings.HasPrefix(serverError.Code, "42") {
			return fmt.Errorf("%w: %w: the publisher needs schema.sql and seed.sql of the freight workload, "+
				"and the ledger needs the CREATE privilege", errSetup, err)
		}
		return err
	})
}

func (p *participant) newEvent(operation Operation, key string) Event {
	return Event{Operation: operation, Payment: key, Participant: p.name, GID: key + ":" + p.name}
}

// prepareTransaction runs query, whose one row is the new Details, and prepares its transaction.
// isSent tells whether the transaction may be prepared, even if there is an error.
func (p *participant) prepareTransaction(ctx context.Context, key, query string, arguments ...any) (details Details, isSent bool, err error) {
	err = p.useConnection(ctx, func(ctx context.Context, conn *pgx.Conn) error {
		var batch pgx.Batch
		batch.Queue("BEGIN ISOLATION LEVEL READ COMMITTED")
		batch.Queue(query, arguments...).QueryRow(func(row pgx.Row) error {
			return row.Scan((*uint32)(&details.XID), &details.PaymentID, &details.OrderID, &details.Region)
		})
		if err := conn.SendBatch(ctx, &batch).Close(); err != nil {
			return err
		}
		event := p.newEvent(OperationPrepare, key)
		event.Details = details
		isSent = true
		return p.sendCommand(ctx, conn, "PREPARE TRANSACTION ", event)
	})
	return details, isSent, err
}

// sendVerdict makes one attempt at verdict, which is OperationCommit or OperationRollback. Only
// this coordinator ends its transactions, so one that is not prepared needs no verdict.
func (p *participant) sendVerdict(ctx context.Context, key string, verdict Operation) error {
	err := p.useConnection(ctx, func(ctx context.Context, conn *pgx.Conn) error {
		return p.sendCommand(ctx, conn, string(verdict)+" PREPARED ", p.newEvent(verdict, key))
	})
	if serverError, isFound := errors.AsType[*pgconn.PgError](err); isFound && serverError.Code == sqlconn.CodeUndefinedObject {
		return nil
	}
	return err
}

func (p *participant) sendCommand(ctx context.Context, conn *pgx.Conn, command string, event Event) error {
	return p.history.recordRequest(event, func() error {
		_, err := conn.Exec(ctx, command+pg.QuoteLiteral(event.GID))
		return err
	})
}

// listPrepared returns the keys of the prepared payments that begin with prefix.
func (p *participant) listPrepared(ctx context.Context, prefix string) (keys []string, err error) {
	err = p.useConnection(ctx, func(ctx context.Context, conn *pgx.Conn) error {
		return conn.QueryRow(ctx, `
			SELECT array_agg(left(gid, -length($2))) FROM pg_prepared_xacts
			WHERE database = current_database() AND starts_with(gid, $1) AND right(gid, length($2)) = $2`,
			prefix, ":"+p.name).Scan(&keys)
	})
	return keys, err
}
