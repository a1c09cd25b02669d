package sqlconn

import (
	"cmp"
	"context"

	"github.com/jackc/pgx/v5"
)

// RunInTransaction runs the statements of settings, which may be empty, and then read, in a REPEATABLE READ
// transaction that it rolls back. If conn is already in a transaction it uses a savepoint, so that read
// sees that transaction's changes and leaves it as it was.
func RunInTransaction(ctx context.Context, conn *pgx.Conn, settings string, read func() error) error {
	begin := "BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY;"
	end := "ROLLBACK"
	if conn.PgConn().TxStatus() != 'I' {
		begin = "SAVEPOINT pgfanout_read;"
		end = "ROLLBACK TO pgfanout_read; RELEASE pgfanout_read"
	}
	_, err := conn.Exec(ctx, begin+settings)
	if err == nil {
		err = read()
	}
	_, endErr := conn.Exec(ctx, end)
	return cmp.Or(err, endErr)
}

// QueryAsLogin runs a query for one row as the session's user, which unlike a default role can see and signal that
// user's other backends. conn must not be in a transaction.
func QueryAsLogin(ctx context.Context, conn *pgx.Conn, sql string, argument any, destinations ...any) error {
	var batch pgx.Batch
	batch.Queue("SELECT pg_catalog.set_config('role', 'none', true)")
	batch.Queue(sql, argument).QueryRow(func(row pgx.Row) error { return row.Scan(destinations...) })
	return conn.SendBatch(ctx, &batch).Close()
}
