package coordinator

import (
	"context"
	"errors"
	"fmt"
	"slices"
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
	name           string
	setup          string // SQL that creates or checks the tables
	committedQuery string // selects those of the keys $1 whose payment has a row
	pool           *pgxpool.Pool
	history        *history
}

// warningKey is the key in a connection's CustomData of the warning that its current command has received.
const warningKey = "warning"

// openPool does not connect. Its connections have run as their application_name, and must pass checkConnection unless that is nil.
func (p *participant) openPool(dsn, run string, connectionCount int, checkConnection func(context.Context, *pgx.Conn) error) error {
	config, err := pgxpool.ParseConfig(dsn)
	if err != nil {
		return fmt.Errorf("--%s is not a valid connection string", p.name) // err may quote a password
	}
	config.MaxConns = int32(connectionCount)
	config.AfterConnect = checkConnection
	config.ConnConfig.RuntimeParams["application_name"] = run
	config.ConnConfig.RuntimeParams["synchronous_commit"] = "on"
	config.ConnConfig.RuntimeParams["client_min_messages"] = "warning"
	config.ConnConfig.OnNotice = func(conn *pgconn.PgConn, notice *pgconn.Notice) { conn.CustomData()[warningKey] = notice.Message }
	if config.ConnConfig.ConnectTimeout == 0 {
		config.ConnConfig.ConnectTimeout = requestTimeout
	}
	p.pool, err = pgxpool.NewWithConfig(context.Background(), config)
	return err
}

// executeDurably runs sql, which ends a transaction. The server reports a canceled wait for its synchronous standby only by a warning.
func executeDurably(ctx context.Context, conn *pgx.Conn, sql string, arguments ...any) error {
	delete(conn.PgConn().CustomData(), warningKey)
	if _, err := conn.Exec(ctx, sql, arguments...); err != nil {
		return err
	}
	if warning, isFound := conn.PgConn().CustomData()[warningKey]; isFound {
		return fmt.Errorf("the transaction may not be durable: %s", warning)
	}
	return nil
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

// terminateOtherRuns ends the backends of other runs, whose application_name contains logMarker:
// one of them may still be executing a PREPARE or a verdict.
func (p *participant) terminateOtherRuns(ctx context.Context, logMarker string) error {
	return p.useConnection(ctx, func(ctx context.Context, conn *pgx.Conn) error {
		var backendCount int
		err := conn.QueryRow(ctx, `
			SELECT count(pg_terminate_backend(pid)) FROM pg_stat_activity
			WHERE strpos(application_name, $1) > 0 AND application_name <> current_setting('application_name')`,
			logMarker).Scan(&backendCount)
		if backendCount > 0 {
			return fmt.Errorf("%d backends of an earlier run have not exited", backendCount)
		}
		return err
	})
}

// initialize checks the server and its tables.
func (p *participant) initialize(ctx context.Context) error {
	return p.useConnection(ctx, func(ctx context.Context, conn *pgx.Conn) error {
		var canPrepare bool
		err := conn.QueryRow(ctx, "SELECT current_setting('max_prepared_transactions')::int > 0").Scan(&canPrepare)
		switch {
		case err != nil:
			return err
		case !canPrepare:
			return fmt.Errorf("%w: max_prepared_transactions is 0: set it to at least --max-in-doubt and restart the server", errSetup)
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

// sendVerdict makes one attempt at verdict, which is OperationCommit or OperationRollback. A
// transaction that is not prepared counts as committed only if its row is present.
func (p *participant) sendVerdict(ctx context.Context, key string, verdict Operation) error {
	err := p.useConnection(ctx, func(ctx context.Context, conn *pgx.Conn) error {
		return p.sendCommand(ctx, conn, string(verdict)+" PREPARED ", p.newEvent(verdict, key))
	})
	if !sqlconn.HasErrorCode(err, sqlconn.CodeUndefinedObject) {
		return err
	}
	if verdict == OperationRollback {
		return nil
	}
	committed, err := p.listCommitted(ctx, []string{key})
	if err != nil {
		return err
	}
	return p.requirePayments([]string{key}, committed)
}

// requirePayments returns errSetup unless each key of logged, whose verdict is commit, is in present.
func (p *participant) requirePayments(logged, present []string) error {
	for _, key := range logged {
		if !slices.Contains(present, key) {
			return fmt.Errorf("%w: the verdict on payment %s is commit, but it is neither prepared nor committed on the %s: correct --%[3]s; "+
				"if a coordinator with a copy of the decision log has taken over, use its --data-directory or an empty one", errSetup, key, p.name)
		}
	}
	return nil
}

func (p *participant) sendCommand(ctx context.Context, conn *pgx.Conn, command string, event Event) error {
	return p.history.recordRequest(event, func() error { return executeDurably(ctx, conn, command+pg.QuoteLiteral(event.GID)) })
}

// listCommitted returns those of keys whose payment is durably committed. A row is visible even if the wait
// for the synchronous standby was interrupted, so a later transaction that writes WAL repeats that wait.
func (p *participant) listCommitted(ctx context.Context, keys []string) (committed []string, err error) {
	if len(keys) == 0 {
		return nil, nil
	}
	err = p.useConnection(ctx, func(ctx context.Context, conn *pgx.Conn) error {
		if err := conn.QueryRow(ctx, p.committedQuery, keys).Scan(&committed); err != nil {
			return err
		}
		return executeDurably(ctx, conn, "SELECT pg_logical_emit_message(true, 'coordinator', '')")
	})
	return committed, err
}

// listPrepared returns the keys of the prepared payments of all coordinators.
func (p *participant) listPrepared(ctx context.Context) (keys []string, err error) {
	err = p.useConnection(ctx, func(ctx context.Context, conn *pgx.Conn) error {
		return conn.QueryRow(ctx, `
			SELECT array_agg(left(gid, -length($1))) FROM pg_prepared_xacts
			WHERE database = current_database() AND right(gid, length($1)) = $1`, ":"+p.name).Scan(&keys)
	})
	return keys, err
}
