package apply

import (
	"sync"
	"sync/atomic"

	"context"

	"github.com/jackc/pgx/v5"

	"pgfanout/internal/apply/target"
)

// activity is what the writers and the monitor share. It is safe for concurrent use.
type activity struct {
	lockCancellation lockCancellation
	writerPIDs       sync.Map
	backendPIDs      sync.Map     // of all connections, writers included
	stagingWriters   sync.Map     // a *stagingActivity for each *target.Writer of a copy
	awaitCount       atomic.Int64 // of the batches and statements that await the server
	responseCount    atomic.Int64 // of the server's responses to those, and of the parts of a long write
	planSize         atomic.Int64 // see target.Writer
	isPruningBlocked atomic.Bool  // see target.Writer
	hasRestorer      atomic.Bool  // whether an objectRestorer runs
	hotRows          target.HotRowDetector
}

// stagingActivity has the counts of activity for one writer of a copy. The other writers do not wait for it, so theirs would hide its silence.
type stagingActivity struct {
	pid           int64
	awaitCount    atomic.Int64
	responseCount atomic.Int64
	silence       silenceCounter // for the monitor alone
}

func (a *activity) listWriterPIDs() []int64 { return listPIDs(&a.writerPIDs) }

func (a *activity) listBackendPIDs() []int64 { return listPIDs(&a.backendPIDs) }

func listPIDs(set *sync.Map) (pids []int64) {
	for pid := range set.Range {
		pids = append(pids, int64(pid.(uint32)))
	}
	return pids
}

// maxXminAge is the age of the subscriber's oldest snapshot, in transactions, above which pruning
// counts as blocked. A row can have that many versions.
const maxXminAge = 2000

// checkXminAge covers long queries and, through its own snapshot, prepared transactions.
func (a *activity) checkXminAge(ctx context.Context, conn *pgx.Conn) error {
	var age int32
	err := conn.QueryRow(ctx, `SELECT max(pg_catalog.age(backend_xmin)) FROM pg_catalog.pg_stat_activity
		WHERE datname = pg_catalog.current_database()`).Scan(&age)
	a.isPruningBlocked.Store(age > maxXminAge)
	return err
}
