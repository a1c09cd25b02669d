package verify

import (
	"context"
	"sync"

	"github.com/jackc/pgx/v5"

	"pgfanout/internal/base/sqlconn"
	"pgfanout/internal/publisher"
)

// guardLocks terminates the backend of guarded, a connection to the publisher, when DDL waits for one of its
// locks, because all writes to the table would queue behind that DDL. It also closes guarded if it cannot tell.
func guardLocks(ctx context.Context, guarded *pgx.Conn) (stop func(), err error) {
	conn, err := pgx.ConnectConfig(ctx, guarded.Config())
	if err != nil {
		return nil, err
	}
	pid := sqlconn.GetBackendPID(guarded.PgConn())
	socket := guarded.PgConn().Conn()
	ctx, cancel := context.WithCancel(ctx)
	var group sync.WaitGroup
	group.Go(func() {
		defer sqlconn.Close(conn)
		_ = publisher.GuardBackend(ctx, conn, pid) // never nil
		if ctx.Err() == nil {
			_ = socket.Close() // the next query reports the failure
		}
	})
	return func() {
		cancel()
		group.Wait()
	}, nil
}
