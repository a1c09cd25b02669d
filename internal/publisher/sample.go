package publisher

import (
	"context"
	"fmt"
	"time"

	"github.com/jackc/pgx/v5"

	"pgfanout/internal/base/pg"
)

// TransactionSample relates XIDs to WAL. Its fields are read in order, so every transaction that
// precedes Xmin had ended by FlushLSN, and every transaction with WAL below FlushLSN precedes NextXID.
type TransactionSample struct {
	Xmin     pg.XID
	FlushLSN pg.LSN
	NextXID  pg.XID
	// OldestPreparedAge is 0 if the database has no prepared transaction.
	OldestPreparedAge time.Duration
}

// SampleTransactions takes a sample without assigning an XID.
func SampleTransactions(ctx context.Context, conn *pgx.Conn) (TransactionSample, error) {
	var xmin, age int64
	var flushLSN pg.LSN
	var preparedAge time.Duration
	err := conn.QueryRow(ctx, `SELECT pg_snapshot_xmin(pg_current_snapshot())::text::int8, `+flushLSNExpression+`,
		coalesce(now() - min(prepared), '0') FROM pg_prepared_xacts WHERE database = current_database()`).Scan(&xmin, &flushLSN, &preparedAge)
	if err == nil {
		// In a transaction without an XID, age measures from the next XID. A snapshot's xmax is too
		// low, because it only follows the transactions that have ended.
		err = conn.QueryRow(ctx, `SELECT age('3'::xid)`).Scan(&age)
	}
	if err != nil {
		return TransactionSample{}, fmt.Errorf("sample the running transactions: %w", err)
	}
	return TransactionSample{Xmin: pg.XID(xmin), FlushLSN: flushLSN, NextXID: pg.XID(age + 3), OldestPreparedAge: preparedAge}, nil
}
