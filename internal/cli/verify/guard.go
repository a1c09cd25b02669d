package verify

import (
	"context"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"

	"pgfanout/internal/base/sqlconn"
	"pgfanout/internal/base/task"
	"pgfanout/internal/publisher"
)

const lockCheckInterval = 100 * time.Millisecond

// guardLocks terminates the backend of guarded, a connection to the publisher, when DDL waits for one of its
// locks, because all writes to the table would queue behind that DDL. It also closes guarded if it cannot tell.
func guardLocks(ctx context.Context, guarded *pgx.Conn) (stop func(), err error) {
	conn, err := pgx.ConnectConfig(ctx, guarded.Config())
	if err != nil {
		return nil, err
	}
	pids := []uint32{sqlconn.GetBackendPID(guarded.PgConn())}
	socket := guarded.PgConn().Conn()
	ctx, cancel := context.WithCancel(ctx)
	var group sync.WaitGroup
	group.Go(func() {
		defer sqlconn.Close(conn)
		for task.Sleep(ctx, lockCheckInterval) == nil {
			if err := publisher.TerminateBlockers(ctx, conn, pids); err != nil && ctx.Err() == nil {
				_ = socket.Close() // the next query reports the failure
				return
			}
		}
	})
	return func() {
		cancel()
		group.Wait()
	}, nil
}
