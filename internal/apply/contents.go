package apply

import (
	"context"

	"pgfanout/internal/apply/target"
	"pgfanout/internal/format/schema"
)

// hasRows reports whether the subscriber's table has a row. The scan visits every dead row before the
// first live one, so it has no timeout; the monitor detects a silent connection, as for a writer.
func (s *session) hasRows(table *target.Table) (bool, error) {
	pid := s.store.Conn.PgConn().PID()
	s.writerPIDs.Store(pid, true)
	defer s.writerPIDs.Delete(pid)
	s.awaitCount.Add(1)
	defer s.awaitCount.Add(-1)
	hasRows, err := table.HasRows(s.ctx, s.store.Conn)
	if err != nil && isRejection(err) {
		return false, newBlockedError("read table %s on the subscriber: %s", table.Source.Name, describeCause(err))
	}
	return hasRows, err
}

// locateRows returns the subscriber's table with the given name, without its columns, or nil if it
// does not exist or is empty.
func (s *session) locateRows(name schema.TableName) (table *target.Table, err error) {
	err = s.runWithTimeout(func(ctx context.Context) error { table, err = target.Locate(ctx, s.store.Conn, name); return err })
	if table == nil {
		return nil, err
	}
	if hasRows, err := s.hasRows(table); !hasRows {
		return nil, err
	}
	return table, nil
}
