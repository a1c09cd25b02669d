package connection

import (
	"context"

	"github.com/jackc/pgx/v5"

	"pgfanout/internal/apply/target"
	"pgfanout/internal/base/sqlconn"
)

// OpenDetached opens a connection with the settings of a writer, and then settings. It outlasts the session; see store.Store.Detach.
func (c *Connector) OpenDetached(settings string) (*pgx.Conn, error) {
	conn, err := c.JoinSession(writerSettings + settings)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(c.Ctx, sqlconn.ConnectTimeout)
	defer cancel()
	if err = c.Store.Detach(ctx, conn, c.Epoch); err != nil {
		sqlconn.Close(conn)
		return nil, err
	}
	return conn, nil
}

// AttachWriter makes a result of OpenDetached a writer of the session. It keeps an open transaction, and closes conn if it fails.
func (c *Connector) AttachWriter(conn *pgx.Conn) (writer *target.Writer, err error) {
	ctx, cancel := context.WithTimeout(c.Ctx, sqlconn.ConnectTimeout)
	defer cancel()
	if err = c.Store.Join(ctx, conn, c.Epoch); err == nil {
		c.Activity.BackendPIDs.Store(sqlconn.GetBackendPID(conn.PgConn()), true)
		writer, _, err = c.newWriter(conn)
	}
	if err != nil {
		sqlconn.Close(conn)
	}
	return writer, err
}
