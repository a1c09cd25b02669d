package connection

import (
	"context"
	"sync"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"pgfanout/internal/apply/store"
	"pgfanout/internal/base/pg"
	"pgfanout/internal/base/sqlconn"
)

// lockCancellation distinguishes the lockWatcher's cancellations from an administrator's.
type lockCancellation struct {
	mutex        sync.Mutex
	hasCanceled  bool
	blockingLSNs []pg.LSN // of the subscription's prepared transactions that caused the last cancellation
}

func (c *lockCancellation) CancelWaits(ctx context.Context, conn *pgx.Conn, waits []*store.LockWait, blockingLSNs []pg.LSN) error {
	c.mutex.Lock()
	c.hasCanceled = true
	c.blockingLSNs = blockingLSNs
	c.mutex.Unlock()
	pids := make([]int64, len(waits))
	for index, wait := range waits {
		pids[index] = wait.PID
	}
	return sqlconn.QueryAsLogin(ctx, conn, "SELECT count(pg_catalog.pg_cancel_backend(pid)) FROM pg_catalog.unnest($1::int4[]) pid WHERE pg_catalog.pg_blocking_pids(pid) <> '{}'", pids, nil)
}

// ListBlockers returns the subscription's prepared transactions that have caused err.
func (c *lockCancellation) ListBlockers(err error) []pg.LSN {
	if !sqlconn.HasErrorCode(err, codeQueryCanceled, sqlconn.CodeLockNotAvailable) {
		return nil
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.blockingLSNs
}

// translateError turns the error of a canceled lock wait into that of a lock timeout.
func (c *lockCancellation) translateError(serverError *pgconn.PgError) {
	if serverError.Code != codeQueryCanceled {
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.hasCanceled {
		serverError.Code = sqlconn.CodeLockNotAvailable
		serverError.Message = "the statement waits for a lock of a prepared or later transaction"
	}
}

const codeQueryCanceled = "57014"
