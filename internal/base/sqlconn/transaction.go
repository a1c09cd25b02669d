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
