package sqlconn

import (
	"context"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
)

// The code of a table's owner can replace a prepared statement of a subscriber's connection, and no rollback undoes that. An executor
// that returns checks for such statements, but one that fails does not. A connection therefore checks after each error, before it runs anything else.

// replacedStatementsSQL finds the names of packages pipeline and pgx that an SQL command has prepared.
const replacedStatementsSQL = `SELECT 1 FROM pg_catalog.pg_prepared_statement() WHERE from_sql AND name OPERATOR(pg_catalog.~) '^([0-9]|stmtcache_)'`

// statementGuard is a pgx.QueryTracer and a pgx.BatchTracer.
type statementGuard struct{}

// guardStatements makes the connections of connConfig call CloseIfStatementIsReplaced before each query.
func guardStatements(connConfig *pgx.ConnConfig) {
	connConfig.Tracer = statementGuard{}
	keepsConnection := connConfig.OnPgError
	connConfig.OnPgError = func(conn *pgconn.PgConn, err *pgconn.PgError) bool {
		getState(conn).hasUncheckedError = true
		return keepsConnection == nil || keepsConnection(conn, err)
	}
}

// CloseIfStatementIsReplaced closes conn unless its statements are known to be its own. An aborted transaction
// runs no statement that an owner can prepare, so the check follows its end.
func CloseIfStatementIsReplaced(ctx context.Context, conn *pgconn.PgConn) {
	state := getState(conn)
	if !state.hasUncheckedError || conn.TxStatus() == 'E' || conn.IsBusy() {
		return
	}
	state.hasUncheckedError = false
	if results, err := conn.Exec(ctx, replacedStatementsSQL).ReadAll(); err != nil || len(results[0].Rows) > 0 {
		Close(conn)
	}
}

// checkBeforeQuery keeps the connection if ctx has ended, because pgx then sends no query.
func checkBeforeQuery(ctx context.Context, conn *pgx.Conn) context.Context {
	if ctx.Err() == nil {
		CloseIfStatementIsReplaced(ctx, conn.PgConn())
	}
	return ctx
}

func (statementGuard) TraceQueryStart(ctx context.Context, conn *pgx.Conn, _ pgx.TraceQueryStartData) context.Context {
	return checkBeforeQuery(ctx, conn)
}

func (statementGuard) TraceBatchStart(ctx context.Context, conn *pgx.Conn, _ pgx.TraceBatchStartData) context.Context {
	return checkBeforeQuery(ctx, conn)
}

func (statementGuard) TraceQueryEnd(context.Context, *pgx.Conn, pgx.TraceQueryEndData)     {}
func (statementGuard) TraceBatchQuery(context.Context, *pgx.Conn, pgx.TraceBatchQueryData) {}
func (statementGuard) TraceBatchEnd(context.Context, *pgx.Conn, pgx.TraceBatchEndData)     {}
