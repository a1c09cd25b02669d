package connection

import (
	"context"

	"github.com/jackc/pgx/v5"

	"pgfanout/internal/apply/order"
	"pgfanout/internal/apply/pipeline"
	"pgfanout/internal/apply/store"
	"pgfanout/internal/apply/target"
	"pgfanout/internal/base/pg"
	"pgfanout/internal/base/sqlconn"
	"pgfanout/internal/config"
	"pgfanout/internal/format/failure"
)

// writerSettings leaves durability to store.Flush, and lock waits to the lockWatcher. Without the connection
// check, which some operating systems lack, a lock request would outlast the applier and keep blocking readers.
var writerSettings = `SET session_replication_role = replica; SET synchronous_commit = off; SET client_min_messages = error;
	DO $$ BEGIN SET client_connection_check_interval = '1s'; EXCEPTION WHEN invalid_parameter_value THEN END $$;` + target.LookupSettings

func ConnectSubscriber(ctx context.Context, subscription *config.Subscription) (*pgx.Conn, error) {
	conn, err := sqlconn.ConnectSubscriber(ctx, subscription, "pgfanout apply "+subscription.Name, nil)
	return conn, convertPoolError(err)
}

// Connector opens the further connections of a session. It is safe for concurrent use.
type Connector struct {
	Ctx           context.Context // ends with the session
	Subscription  *config.Subscription
	Store         *store.Store
	Epoch         store.Epoch
	Encoding      string // of the publisher
	Activity      *Activity
	PoolLimit     *PoolLimit
	LocalWrites   *target.LocalWriteDetector
	WrittenLeaves *target.WrittenLeaves
}

// openConnection restarts the session with fewer writers if a connection pooler has too few connections.
func (c *Connector) openConnection() (*pgx.Conn, error) {
	if sqlconn.IsPooled(c.Store.Conn.PgConn()) {
		c.PoolLimit.connectMutex.Lock()
		defer c.PoolLimit.connectMutex.Unlock()
	}
	conn, err := connectWithinPool(c.Ctx, c.Store.Conn)
	if failure.HasCode(err, failure.CodeConnectionPool) && c.PoolLimit.lowerLimit(len(c.Activity.ListWriterPIDs())) {
		return nil, order.NewBoundedRestart("the connection pool has too few connections")
	}
	if err != nil {
		return nil, err
	}
	c.Activity.BackendPIDs.Store(sqlconn.GetBackendPID(conn.PgConn()), true)
	return conn, nil
}

// JoinSession opens a further connection of the session.
func (c *Connector) JoinSession(settings string) (*pgx.Conn, error) {
	conn, err := c.openConnection()
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(c.Ctx, sqlconn.ConnectTimeout)
	defer cancel()
	if err = c.Store.Join(ctx, conn, c.Epoch); err == nil {
		err = sqlconn.SetEncoding(ctx, conn, c.Encoding)
	}
	if err == nil {
		_, err = conn.Exec(ctx, sqlconn.FormatEventTriggerSuppression(false)+settings)
	}
	if err != nil {
		sqlconn.Close(conn)
		return nil, err
	}
	return conn, nil
}

func (c *Connector) OpenWriter() (*target.Writer, error) {
	writer, _, err := c.ConnectWriter()
	return writer, err
}

func (c *Connector) ConnectWriter() (writer *target.Writer, pid uint32, err error) {
	conn, err := c.JoinSession(writerSettings)
	if sqlconn.HasErrorCode(err, sqlconn.CodeInsufficientPrivilege) {
		return nil, 0, failure.New(failure.CodeSubscriberPrivilege, "%v", err).
			WithRepairSQL("GRANT SET ON PARAMETER session_replication_role TO " + pg.QuoteIdentifier(c.Store.Conn.Config().User))
	} else if err != nil {
		return nil, 0, err
	}
	return c.newWriter(conn)
}

func (c *Connector) newWriter(conn *pgx.Conn) (writer *target.Writer, pid uint32, err error) {
	pid = sqlconn.GetBackendPID(conn.PgConn())
	c.Activity.WriterPIDs.Store(pid, true)
	pipelineConn, err := pipeline.NewShared(c.Ctx, conn, c.Activity.LockCancellation.translateError, target.TranslateError, c.LocalWrites.ObserveError)
	if err != nil {
		return nil, 0, err
	}
	pipelineConn.IsPooled = sqlconn.IsPooled(conn.PgConn())
	pipelineConn.OnProgress = func() { c.Activity.ResponseCount.Add(1) }
	return &target.Writer{
		Conn: pipelineConn, IsPruningBlocked: &c.Activity.IsPruningBlocked, PlanSize: &c.Activity.PlanSize, LocalWrites: c.LocalWrites,
		Hints: &c.Activity.Hints, WrittenLeaves: c.WrittenLeaves,
	}, pid, nil
}

// LimitConnections returns how many of limit connections the session may open. It leaves half of the
// server's free connections to others.
func LimitConnections(ctx context.Context, conn *pgx.Conn, limit int) (int, error) {
	var freeCount int
	err := conn.QueryRow(ctx, `SELECT least(
		pg_catalog.current_setting('max_connections')::int - pg_catalog.current_setting('superuser_reserved_connections')::int
			- (SELECT sum(numbackends) FROM pg_catalog.pg_stat_database),
		(SELECT nullif(rolconnlimit, -1) FROM pg_catalog.pg_roles WHERE rolname = session_user),
		(SELECT nullif(datconnlimit, -1) FROM pg_catalog.pg_database WHERE datname = pg_catalog.current_database()))::int`).Scan(&freeCount)
	return max(MinWriterCount, min(limit, freeCount/2)), err
}
