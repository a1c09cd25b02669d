package copystandby

import (
	"cmp"
	"context"
	"io"

	"github.com/jackc/pgx/v5"

	"pgfanout/internal/base/sqlconn"
	"pgfanout/internal/publisher"
)

// Session is a connection whose transaction lasts as long as its Snapshot. Two sessions can see different commits.
type Session struct {
	snapshot *Snapshot
	conn     *pgx.Conn
}

// UseSession waits for an idle session, and calls run with it.
func (s *Snapshot) UseSession(ctx context.Context, run func(*Session) error) error {
	select {
	case session := <-s.idle:
		defer s.keepOrClose(session)
		return run(session)
	case <-s.ctx.Done():
		return s.GetError()
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (s *Snapshot) keepOrClose(session *Session) {
	s.idleMutex.Lock()
	defer s.idleMutex.Unlock()
	if s.ctx.Err() == nil {
		s.idle <- session
	} else {
		sqlconn.Close(session.conn)
	}
}

// takeIdle returns nil if no session is idle.
func (s *Snapshot) takeIdle() *Session {
	s.idleMutex.Lock()
	defer s.idleMutex.Unlock()
	select {
	case session := <-s.idle:
		return session
	default:
		return nil
	}
}

// CopyScan is publisher.CopyScan in the session's snapshot.
func (s *Session) CopyScan(ctx context.Context, scan publisher.Scan, query string, writer io.Writer) error {
	// The planner reads the current catalog, not that of the snapshot.
	var confinement publisher.Confinement
	err := s.snapshot.useMonitor(func(ctx context.Context) (err error) {
		confinement, err = publisher.ChooseCopyConfinement(ctx, s.snapshot.monitor, scan.Table.OID)
		return err
	})
	if err != nil {
		return cmp.Or(s.snapshot.GetError(), s.snapshot.wrapError(err))
	}
	return s.RunQuery(ctx, confinement, scan, query, func(ctx context.Context, conn *pgx.Conn, query string) error {
		return publisher.CopyRows(ctx, conn, query, writer)
	})
}

// RunQuery is publisher.Confinement.RunQuery in the session's snapshot, for a query of scan. It fails if a table of scan has been rewritten or altered since.
func (s *Session) RunQuery(ctx context.Context, confinement publisher.Confinement, scan publisher.Scan, query string,
	run func(ctx context.Context, conn *pgx.Conn, query string) error,
) error {
	snapshot := s.snapshot
	if err := snapshot.GetError(); err != nil {
		return err
	}
	// The guard ends with the snapshot, so the query must too, even while run is blocked by a slow client.
	socket := s.conn.PgConn().Conn()
	defer context.AfterFunc(snapshot.ctx, func() { _ = socket.Close() })()
	err := publisher.RunAndUnlock(ctx, s.conn, func() error {
		if err := publisher.LockUnchanged(ctx, s.conn, scan); err != nil {
			return err
		}
		return snapshot.readers.RunQuery(ctx, s.conn, confinement, query, func(query string) error { return run(ctx, s.conn, query) })
	})
	if err == nil {
		return nil
	}
	if cause := snapshot.GetError(); cause != nil {
		return cause
	}
	// A canceled context can have prevented the rollback that releases the locks.
	if s.conn.IsClosed() || s.conn.PgConn().TxStatus() != 'T' || ctx.Err() != nil {
		snapshot.cancel(snapshot.wrapError(cmp.Or(snapshot.useMonitor(snapshot.monitor.Ping), ErrSessionLost)))
	}
	return snapshot.wrapError(err)
}
