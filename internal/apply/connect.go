package apply

import (
	"context"

	"github.com/jackc/pgx/v5"

	"pgfanout/internal/apply/pipeline"
	"pgfanout/internal/apply/store"
	"pgfanout/internal/apply/target"
	"pgfanout/internal/base/sqlconn"
	"pgfanout/internal/config"
	"pgfanout/internal/format/datum"
)

// commonSettings overrides the server's and role's defaults that would end or change a transaction.
// The keepalives make the server release the locks of an applier whose machine has failed.
const commonSettings = `SET statement_timeout = 0; SET lock_timeout = 0; SET idle_in_transaction_session_timeout = 0;
SET idle_session_timeout = 0; SET default_transaction_isolation = 'read committed'; SET default_transaction_read_only = off;
SET jit = off; SET client_min_messages = error; SET tcp_keepalives_idle = 10; SET tcp_keepalives_interval = 5;
SELECT pg_catalog.set_config('transaction_timeout', '0', false) WHERE pg_catalog.current_setting('transaction_timeout', true) IS NOT NULL;
SELECT pg_catalog.set_config('synchronous_commit', 'on', false) WHERE pg_catalog.current_setting('synchronous_commit') = 'off';`

// writerSettings leaves durability to store.Flush. A lock wait ends after a second, because the holder
// can be a later transaction of the same stream, which waits in the applier, where the server's
// deadlock detection cannot see it.
const writerSettings = `SET session_replication_role = replica; SET synchronous_commit = off; SET lock_timeout = '1s';
SET extra_float_digits = 3; SET row_security = off;` + target.LookupSettings + datum.TextSettings

// connectSubscriber opens a connection with client_encoding UTF8 and commonSettings.
func connectSubscriber(ctx context.Context, subscription *config.Subscription) (*pgx.Conn, error) {
	return sqlconn.ConnectSubscriber(ctx, subscription, "pgfanout apply "+subscription.Name, commonSettings)
}

// connector opens the further connections of a session. It is safe for concurrent use.
type connector struct {
	ctx          context.Context // ends with the session
	subscription *config.Subscription
	store        *store.Store
	epoch        store.Epoch
	encoding     string // of the publisher
	activity     *activity
}

// joinSession opens a further connection of the session.
func (c *connector) joinSession(settings string) (*pgx.Conn, error) {
	conn, err := connectSubscriber(c.ctx, c.subscription)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(c.ctx, sqlconn.ConnectTimeout)
	defer cancel()
	if err = c.store.Join(ctx, conn, c.epoch); err == nil {
		err = sqlconn.SetEncoding(ctx, conn, c.encoding)
	}
	if err == nil && settings != "" {
		_, err = conn.Exec(ctx, settings)
	}
	if err != nil {
		sqlconn.Close(conn)
		return nil, err
	}
	return conn, nil
}

func (c *connector) openWriter() (*target.Writer, error) {
	conn, err := c.joinSession(writerSettings)
	if sqlconn.HasErrorCode(err, sqlconn.CodeInsufficientPrivilege) {
		return nil, newBlockedError("%v; run GRANT SET ON PARAMETER session_replication_role TO the subscriber's role", err)
	} else if err != nil {
		return nil, err
	}
	c.activity.writerPIDs.Store(conn.PgConn().PID(), true)
	pipelineConn, err := pipeline.New(c.ctx, conn.PgConn())
	return &target.Writer{Conn: pipelineConn, IsPruningBlocked: &c.activity.isPruningBlocked}, err
}

// limitConnections returns how many of limit connections the session may open. It leaves half of the
// server's free connections to others.
func limitConnections(ctx context.Context, conn *pgx.Conn, limit int) (int, error) {
	var freeCount int
	err := conn.QueryRow(ctx, `SELECT least(
		pg_catalog.current_setting('max_connections')::int - pg_catalog.current_setting('superuser_reserved_connections')::int
			- (SELECT sum(numbackends) FROM pg_catalog.pg_stat_database),
		(SELECT nullif(rolconnlimit, -1) FROM pg_catalog.pg_roles WHERE rolname = session_user),
		(SELECT nullif(datconnlimit, -1) FROM pg_catalog.pg_database WHERE datname = pg_catalog.current_database()))::int`).Scan(&freeCount)
	return max(2, min(limit, freeCount/2)), err
}
