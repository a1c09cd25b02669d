package connection

import (
	"pgfanout/internal/apply/sessionerror"
	"pgfanout/internal/apply/target"
	"pgfanout/internal/base/sqlconn"
	"pgfanout/internal/format/failure"
)

// HasRows reports whether the subscriber's table has a row. The scan visits every dead row before the
// first live one, so it has no timeout; the monitor detects a silent connection, as for a writer.
func (c *Control) HasRows(table *target.Table) (bool, error) {
	pid := sqlconn.GetBackendPID(c.Store.Conn.PgConn())
	c.Activity.WriterPIDs.Store(pid, true)
	defer c.Activity.WriterPIDs.Delete(pid)
	c.Activity.AwaitCount.Add(1)
	defer c.Activity.AwaitCount.Add(-1)
	hasRows, err := table.HasRows(c.SessionContext, c.Store.Conn)
	if err != nil && sessionerror.IsRejection(err) {
		return false, failure.New(failure.CodeUnclassified, "read it on the subscriber: %s", sessionerror.DescribeCause(err)).WithTable(table.Source.Name)
	}
	return hasRows, err
}
