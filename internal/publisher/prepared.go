package publisher

import (
	"context"
	"time"

	"github.com/jackc/pgx/v5"

	"pgfanout/internal/base/pg"
)

// ReadPrepareTimes returns the times of the database's prepared transactions, which identify them even
// if a GID is reused.
func ReadPrepareTimes(ctx context.Context, conn *pgx.Conn) (map[pg.Timestamp]bool, error) {
	times := map[pg.Timestamp]bool{}
	var preparedAt time.Time
	rows, _ := conn.Query(ctx, "SELECT prepared FROM pg_prepared_xacts WHERE database = current_database()") // ForEachRow returns the error
	_, err := pgx.ForEachRow(rows, []any{&preparedAt}, func() error {
		times[pg.NewTimestamp(preparedAt)] = true
		return nil
	})
	return times, err
}
