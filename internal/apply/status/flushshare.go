package status

import (
	"context"
	"math"
	"sync/atomic"

	"github.com/jackc/pgx/v5"

	"pgfanout/internal/apply/connection"
	"pgfanout/internal/apply/schedule"
)

// flushShareWeight is the weight of one sample. At one sample for each connection.ConfirmInterval, the average covers about 4 s.
const flushShareWeight = 0.05

// isFlushingVerdictSQL also counts the wait for a synchronous standby. PostgreSQL 17 changed the case of the events.
// Unlike a batch or a PREPARE, a verdict has no XID of its own.
const isFlushingVerdictSQL = `SELECT EXISTS (SELECT FROM pg_catalog.pg_stat_activity WHERE pid = ANY ($1::int8[])
	AND pg_catalog.lower(wait_event) IN ('walsync', 'walwrite', 'syncrep') AND backend_xid IS NULL)`

// flushShare estimates the share of time in which a backlog waits for the flush of a verdict. One goroutine
// adds samples, and any may read the result.
type flushShare struct{ bits atomic.Uint64 }

func (f *flushShare) getShare() float64 {
	return math.Round(100*math.Float64frombits(f.bits.Load())) / 100
}

// AddSample runs no query unless batches are queued.
func (f *flushShare) AddSample(ctx context.Context, conn *pgx.Conn, activity *connection.Activity) (err error) {
	isFlushing := false
	if activity.AwaitCount.Load() >= schedule.MaxBatchCount/2 {
		err = conn.QueryRow(ctx, isFlushingVerdictSQL, activity.ListWriterPIDs()).Scan(&isFlushing)
	}
	share := (1 - flushShareWeight) * math.Float64frombits(f.bits.Load())
	if isFlushing {
		share += flushShareWeight
	}
	f.bits.Store(math.Float64bits(share))
	return err
}
