package hosts

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/jackc/pgx/v5"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/base/sqlconn"
	"pgfanout/internal/base/task"
	"pgfanout/internal/publisher"
)

// operationTimeout limits one use of a connection, so that a silent host is detected.
const operationTimeout = 5 * time.Second

// controlSettings end the backends that wait behind a commit which a missing synchronous standby
// blocks. Without the timeout, each retry would occupy another connection.
var controlSettings = map[string]string{"lock_timeout": "2s"}

// connection is an SQL connection that is opened on demand and used by one goroutine at a time.
type connection struct {
	lock     chan struct{} // guards the other fields; a channel, so that waiting can be canceled
	settings sqlconn.Settings
	host     *publisher.Host
	conn     *pgx.Conn
}

func newConnection(settings sqlconn.Settings) connection {
	return connection{lock: make(chan struct{}, 1), settings: settings}
}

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
	c.conn, err = host.Connect(ctx, c.settings)
	if err != nil {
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

// errPrimaryChanged reports that an observation of the primary is out of date.
var errPrimaryChanged = errors.New("the primary has changed")

// controlConnection is the connection through which a relay uses the schema pgfanout.
type controlConnection struct {
	connection
	// checkedConn is the last connection whose server was identified. Both fields are guarded by lock.
	checkedConn *pgx.Conn
	incarnation pg.Incarnation
}

// checkIncarnation fails if conn does not lead to primary, whose address may since belong to another server.
func (c *controlConnection) checkIncarnation(ctx context.Context, conn *pgx.Conn, primary Primary) error {
	expected := primary.Status.GetIncarnation()
	if conn == c.checkedConn && c.incarnation == expected {
		return nil
	}
	status, err := publisher.ReadHostStatus(ctx, conn)
	if err != nil {
		return err
	}
	if status.Database != primary.Status.Database {
		return fmt.Errorf("%w: the database on publisher %s has been replaced", errPrimaryChanged, primary.Host)
	}
	c.checkedConn = conn
	c.incarnation = status.GetIncarnation()
	if c.incarnation != expected {
		return fmt.Errorf("%w: publisher %s has restarted", errPrimaryChanged, primary.Host)
	}
	return nil
}

// UsePrimary calls operation with the control connection and a timeout. Calls run one at a time.
// operation must be safe to repeat.
func (m *Monitor) UsePrimary(ctx context.Context, operation func(context.Context, *pgx.Conn, Primary) error) error {
	for deadline := time.Now().Add(4 * pollInterval); ; {
		primary, err := m.GetPrimary()
		if err != nil {
			return err
		}
		err = m.control.runOperation(ctx, primary.Host, func(ctx context.Context, conn *pgx.Conn) error {
			// A call that has waited for the connection must not return to a former primary.
			if err := m.CheckPrimary(primary); err != nil {
				return err
			}
			if err := m.control.checkIncarnation(ctx, conn, primary); err != nil {
				return err
			}
			return operation(ctx, conn, primary)
		})
		if !errors.Is(err, errPrimaryChanged) || time.Now().After(deadline) || task.Sleep(ctx, pollInterval/5) != nil {
			return err
		}
	}
}
