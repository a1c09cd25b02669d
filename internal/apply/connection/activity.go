package connection

import (
	"sync"
	"sync/atomic"

	"context"

	"github.com/jackc/pgx/v5"

	"pgfanout/internal/apply/hint"
	"pgfanout/internal/base/task"
)

// Activity is what the writers and the monitor share. It is safe for concurrent use.
type Activity struct {
	LockCancellation lockCancellation
	WriterPIDs       sync.Map
	BackendPIDs      sync.Map     // of all connections, writers included
	StagingWriters   sync.Map     // a *StagingActivity for each *target.Writer of a copy
	AwaitCount       atomic.Int64 // of the batches and statements that await the server
	ResponseCount    atomic.Int64 // of the server's responses to those, and of the parts of a long write
	PlanSize         atomic.Int64 // see target.Writer
	IsPruningBlocked atomic.Bool  // see target.Writer
	HasFastFlush     atomic.Bool  // see schedule.Scheduler.SetFastFlush
	HasRestorer      atomic.Bool  // whether an objectRestorer runs
	Waiters          task.Demand  // the callers of pgfanout.wait_for_lsn
	Hints            hint.Tracker
}

// StagingActivity has the counts of activity for one writer of a copy. The other writers do not wait for it, so theirs would hide its silence.
type StagingActivity struct {
	PID           int64
	AwaitCount    atomic.Int64
	ResponseCount atomic.Int64
	Silence       SilenceCounter // for the monitor alone
}

func (a *Activity) ListWriterPIDs() []int64 { return listPIDs(&a.WriterPIDs) }

func (a *Activity) ListBackendPIDs() []int64 { return listPIDs(&a.BackendPIDs) }

func listPIDs(set *sync.Map) (pids []int64) {
	for pid := range set.Range {
		pids = append(pids, int64(pid.(uint32)))
	}
	return pids
}

// maxXminAge is the age of the subscriber's oldest snapshot, in transactions, above which pruning
// counts as blocked. A row can have that many versions.
const maxXminAge = 2000

// CheckXminAge covers long queries and, through its own snapshot, prepared transactions.
func (a *Activity) CheckXminAge(ctx context.Context, conn *pgx.Conn) error {
	var age int32
	var runningCount int // of the prepared and other transactions of all databases
	err := conn.QueryRow(ctx, `SELECT max(pg_catalog.age(backend_xmin)), (SELECT count(*) FROM pg_catalog.pg_snapshot_xip(pg_catalog.pg_current_snapshot()))
		FROM pg_catalog.pg_stat_activity WHERE datname = pg_catalog.current_database()`).Scan(&age, &runningCount)
	a.IsPruningBlocked.Store(age > maxXminAge)
	a.Hints.NeedsBits.Store(age > maxXminAge && runningCount >= hint.MinPreparedCount)
	return err
}
