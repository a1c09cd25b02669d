package compat

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"pgfanout/internal/base/pg"
	"pgfanout/testbed/topology"
)

// sessionSettings undoes the unusual defaults of a round. A statement that waits for another session of
// its script would wait forever, so lock_timeout ends it.
const sessionSettings = `SET DateStyle = ISO; SET IntervalStyle = postgres; SET TimeZone = UTC; SET array_nulls = on; SET xmloption = content;
	SET search_path = public; SET default_transaction_isolation = 'read committed'; SET jit = off`

const syntaxError = "42601"

// session is a connection to the publisher, with the state of its transaction.
type session struct {
	number         int
	conn           *pgx.Conn
	savepointCount int
	originName     string // of the session's replication origin, which hasOrigin selects
	hasOrigin      bool
}

func openSession(ctx context.Context, database topology.Database, number int) (*session, error) {
	conn, err := database.Connect(ctx)
	if err != nil {
		return nil, err
	}
	if _, err = conn.Exec(ctx, sessionSettings+"; SET lock_timeout = '2ms'"); err != nil {
		return nil, errors.Join(err, conn.Close(ctx))
	}
	return &session{number: number, conn: conn}, nil
}

func (s *session) isInTransaction() bool { return s.conn.PgConn().TxStatus() != 'I' }

// record logs a statement. After an error it rolls back to the last savepoint, or the transaction.
// A statement's error is expected unless it shows a defect of the generator, which ends the script.
func (s *script) record(ctx context.Context, session *session, sql string, err error) bool {
	s.statistics.StatementCount.Add(1)
	s.log = append(s.log, fmt.Sprintf("/* %d */ %s", session.number, sql))
	if err == nil {
		statement := executedStatement{sql: sql, phase: s.phase}
		if !multiTablePattern.MatchString(sql) {
			statement.table = s.currentTable
		}
		s.statements = append(s.statements, statement)
		return true
	}
	s.statistics.FailedStatementCount.Add(1)
	s.log = append(s.log, "-- "+err.Error())
	if serverErr, isServerError := errors.AsType[*pgconn.PgError](err); !isServerError || serverErr.Code == syntaxError {
		s.err = fmt.Errorf("%s: %.500s: %w", s.namespace, sql, err)
	} else if session.isInTransaction() && session.savepointCount > 0 {
		s.execute(ctx, session, "ROLLBACK TO SAVEPOINT step")
	} else if session.isInTransaction() {
		s.execute(ctx, session, "ROLLBACK")
	}
	return false
}

// execute runs statements, and reports whether they succeeded.
func (s *script) execute(ctx context.Context, session *session, sql string) bool {
	if s.err != nil {
		return false
	}
	return s.record(ctx, session, sql, session.conn.PgConn().Exec(ctx, sql).Close())
}

func (s *script) copyRows(ctx context.Context, session *session, sql, rows string) {
	_, err := session.conn.PgConn().CopyFrom(ctx, strings.NewReader(rows), sql)
	s.record(ctx, session, sql+";\n"+rows+`\.`, err)
}

// readColumns returns the columns of a table that a session sees, or none if it does not see the table.
func (s *script) readColumns(ctx context.Context, session *session, t *table) []*column {
	const sql = "SELECT attname::text FROM pg_attribute WHERE attrelid = to_regclass($1) AND attnum > 0"
	rows, _ := session.conn.Query(ctx, sql, t.quoteName()) // CollectRows returns the error
	names, err := pgx.CollectRows(rows, pgx.RowTo[string])
	if err != nil {
		s.record(ctx, session, sql, err)
	}
	return t.listColumns(func(c *column) bool { return slices.Contains(names, c.name) })
}

func (s *script) controlTransaction(ctx context.Context, session *session) {
	switch percentile := s.random.IntN(100); {
	case !session.isInTransaction():
		session.savepointCount = 0
		s.execute(ctx, session, "BEGIN")
	case percentile < 35:
		session.savepointCount++
		s.execute(ctx, session, "SAVEPOINT step")
	case percentile < 50 && session.savepointCount > 0:
		s.execute(ctx, session, "ROLLBACK TO SAVEPOINT step")
	case percentile < 60 && session.savepointCount > 0:
		session.savepointCount--
		s.execute(ctx, session, "RELEASE SAVEPOINT step")
	default:
		s.endTransaction(ctx, session)
	}
}

// endTransaction commits, rolls back or prepares. GIDs are reused as soon as they are free.
func (s *script) endTransaction(ctx context.Context, session *session) {
	if !session.isInTransaction() {
		return
	}
	session.savepointCount = 0
	if percentile := s.random.IntN(100); percentile >= 30 {
		s.execute(ctx, session, chooseItem(s.random, "COMMIT", "COMMIT", "COMMIT", "COMMIT", "COMMIT", "ROLLBACK"))
		return
	}
	gid := s.namespace + " '"
	for slices.Contains(s.preparedGIDs, gid) {
		gid += `\`
	}
	if s.execute(ctx, session, "PREPARE TRANSACTION "+pg.QuoteLiteral(gid)) {
		s.preparedGIDs = append(s.preparedGIDs, gid)
	}
}

// resolvePrepared ends one prepared transaction, if there is one.
func (s *script) resolvePrepared(ctx context.Context) {
	if len(s.preparedGIDs) == 0 {
		return
	}
	index := s.random.IntN(len(s.preparedGIDs))
	if s.execute(ctx, s.sessions[0], chooseItem(s.random, "COMMIT", "COMMIT", "COMMIT", "ROLLBACK")+" PREPARED "+pg.QuoteLiteral(s.preparedGIDs[index])) {
		s.preparedGIDs = slices.Delete(s.preparedGIDs, index, index+1)
	}
}

// endTransactions ends all transactions of the script but that of kept, which may be nil.
func (s *script) endTransactions(ctx context.Context, kept *session) {
	for _, session := range s.sessions {
		if session != kept {
			s.endTransaction(ctx, session)
		}
	}
	for len(s.preparedGIDs) > 0 && s.err == nil {
		s.resolvePrepared(ctx)
	}
}
