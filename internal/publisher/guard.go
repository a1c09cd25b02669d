package publisher

import (
	"context"
	"fmt"
	"strings"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"pgfanout/internal/base/sqlconn"
)

// guardSQL terminates the backends that match a condition when DDL waits for one of their table locks, because all
// writes to the table would queue behind that DDL. The loop runs on the server, so it outlasts a client that is
// paused or cut off. It would block once such a client's socket is full, so it sends messages only if nothing else
// detects a closed connection, and only while there is no backend to guard. It reads no view, whose catalog locks it would keep.
const guardSQL = `DO $$ BEGIN LOOP
	PERFORM pg_sleep(0.15), pg_stat_clear_snapshot();
	IF EXISTS (SELECT FROM pg_lock_status() WHERE locktype = 'relation' AND NOT granted AND mode = 'AccessExclusiveLock') THEN
		PERFORM pg_terminate_backend(pid) FROM pg_stat_get_activity(NULL) WHERE (%[1]s) AND pid IN (
			WITH locks AS MATERIALIZED (SELECT * FROM pg_lock_status() WHERE locktype = 'relation')
			SELECT held.pid FROM locks held JOIN locks awaited USING (database, relation)
			WHERE held.granted AND NOT awaited.granted AND awaited.mode = 'AccessExclusiveLock' AND held.pid <> pg_backend_pid());
	END IF;
	IF current_setting('client_connection_check_interval') = '0' THEN
		IF NOT EXISTS (SELECT FROM pg_stat_get_activity(NULL) WHERE (%[1]s) AND pid <> pg_backend_pid()) THEN RAISE INFO ''; END IF;
	END IF;
END LOOP; END $$`

// GuardBackend keeps the backend pid from blocking DDL, until ctx or conn ends. conn must be closed afterwards.
func GuardBackend(ctx context.Context, conn *pgx.Conn, pid uint32) error {
	return runGuard(ctx, conn.PgConn(), fmt.Sprint("pid = ", pid))
}

// GuardCopy is GuardBackend for the connections of ConnectForCopy that have imported conn's snapshot.
func GuardCopy(ctx context.Context, conn *pgx.Conn) error {
	const fields = "application_name, usesysid, datid, backend_xmin::text"
	return runGuard(ctx, conn.PgConn(), "("+fields+") = (SELECT "+fields+" FROM pg_stat_get_activity(pg_backend_pid()))")
}

// GuardCopyBackends is GuardBackend for several connections of ConnectForCopy.
func GuardCopyBackends(ctx context.Context, conn *pgx.Conn, guarded []*pgx.Conn) error {
	pids := make([]string, len(guarded))
	for index, other := range guarded {
		pids[index] = fmt.Sprint(sqlconn.GetBackendPID(other.PgConn()))
	}
	return runGuard(ctx, conn.PgConn(), fmt.Sprintf("application_name = '%s' AND pid IN (%s)", copyApplicationName, strings.Join(pids, ", ")))
}

func runGuard(ctx context.Context, conn *pgconn.PgConn, condition string) error {
	// This setting ends the loop when its client is gone. A server on Windows rejects it.
	const setupSQL = `DO $$ BEGIN SET client_connection_check_interval = '150ms'; EXCEPTION WHEN invalid_parameter_value THEN END $$`
	if err := conn.Exec(ctx, setupSQL).Close(); err != nil {
		return err
	}
	return conn.Exec(ctx, fmt.Sprintf(guardSQL, condition)).Close()
}
