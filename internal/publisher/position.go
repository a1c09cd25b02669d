package publisher

import (
	"context"
	"fmt"

	"github.com/jackc/pgx/v5"

	"pgfanout/internal/base/pg"
)

// ReadCurrentLSN returns a position at or after every commit that the publisher has acknowledged.
// It commits an empty transaction, so that a complete record follows the position and is flushed.
func ReadCurrentLSN(ctx context.Context, conn *pgx.Conn) (pg.LSN, error) {
	// The commit must not wait for a synchronous standby, which may be absent.
	const query = "SELECT pg_current_wal_insert_lsn()::text, pg_current_xact_id(), set_config('synchronous_commit', 'local', true)"
	var text string
	if err := conn.QueryRow(ctx, query).Scan(&text, nil, nil); err != nil {
		return 0, fmt.Errorf("read the publisher's position: %w", err)
	}
	return pg.ParseLSN(text)
}
