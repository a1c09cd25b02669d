package apply

import (
	"pgfanout/internal/apply/sessionerror"
	"pgfanout/internal/apply/target"
	"pgfanout/internal/base/sqlconn"
	"pgfanout/internal/format/failure"
)

// hasRows reports whether the subscriber's table has a row. The scan visits every dead row before the
// first live one, so it has no timeout; the monitor detects a silent connection, as for a writer.
func (c *controlConnection) hasRows(table *target.Table) (bool, error) {
	pid := sqlconn.GetBackendPID(c.store.Conn.PgConn())
	c.activity.writerPIDs.Store(pid, true)
	defer c.activity.writerPIDs.Delete(pid)
	c.activity.awaitCount.Add(1)
	defer c.activity.awaitCount.Add(-1)
	hasRows, err := table.HasRows(c.sessionContext, c.store.Conn)
	if err != nil && sessionerror.IsRejection(err) {
		return false, failure.New(failure.CodeUnclassified, "read it on the subscriber: %s", sessionerror.DescribeCause(err)).WithTable(table.Source.Name)
	}
	return hasRows, err
}
