package hosts

import (
	"context"
	"time"

	"github.com/jackc/pgx/v5"

	"pgfanout/internal/base/sqlconn"
	"pgfanout/internal/publisher"
)

// operationTimeout limits one use of a connection, so that a silent host is detected.
const operationTimeout = 5 * time.Second

// controlSettings end the backends that wait behind a commit which a missing synchronous standby
// blocks. Without the timeout, each retry would occupy another connection.
var controlSettings = map[string]string{"lock_timeout": "2s"}

// connection is an SQL connection that is opened on demand and used by one goroutine at a time.
type connection struct {
	lock chan struct{} // guards the other fields; a channel, so that waiting can be canceled
	host *publisher.Host
	conn *pgx.Conn
}

func newConnection() connection { return connection{lock: make(chan struct{}, 1)} }

// runOperation repeats operation on a new connection if the previous one is broken, as it is after
// a restart of the host.
func (c *connection) runOperation(ctx context.Context, host *publisher.Host, operation func(context.Context, *pgx.Conn) error) (err error) {
	ctx, cancel := context.WithTimeout(ctx, operationTimeout)
	defer cancel()
	select {
	case c.lock <- struct{}{}:
		defer func() { <-c.lock }()
	case <-ctx.Done():
		return ctx.Err()
	}
	if c.conn != nil {
		if c.host == host && !c.conn.IsClosed() {
			if err := operation(ctx, c.conn); err == nil || !c.conn.IsClosed() || ctx.Err() != nil {
				return err
			}
		}
		sqlconn.Close(c.conn)
	}
	if c.conn, err = host.Connect(ctx, controlSettings); err != nil {
		return err
	}
	c.host = host
	return operation(ctx, c.conn)
}

func (c *connection) close() {
	c.lock <- struct{}{}
	defer func() { <-c.lock }()
	if c.conn != nil {
		sqlconn.Close(c.conn)
	}
}

// UsePrimary calls operation with the control connection and a timeout. Calls run one at a time.
// operation must be safe to repeat.
func (m *Monitor) UsePrimary(ctx context.Context, operation func(context.Context, *pgx.Conn, Primary) error) error {
	primary, err := m.GetPrimary()
	if err != nil {
		return err
	}
	return m.control.runOperation(ctx, primary.Host, func(ctx context.Context, conn *pgx.Conn) error {
		// A call that has waited for the connection must not return to a former primary.
		if err := m.CheckPrimary(primary); err != nil {
			return err
		}
		return operation(ctx, conn, primary)
	})
}
