package publisher

import (
	"context"
	"fmt"

	"github.com/jackc/pgx/v5"
)

// tablesVersion is the version of the tables in the schema pgfanout.
const tablesVersion = 1

// createTablesScript runs as one transaction. The advisory lock serializes relays that start
// together; its key is "pgfa" and "nout" in ASCII.
var createTablesScript = fmt.Sprintf(`
	SELECT pg_advisory_xact_lock(1885824609, 1852798324);
	DO $$ BEGIN
		IF to_regnamespace('pgfanout') IS NULL THEN CREATE SCHEMA pgfanout; END IF;
	END $$;
	CREATE TABLE IF NOT EXISTS pgfanout.slots (
		name text PRIMARY KEY,
		generation bigint NOT NULL,
		publications text[] NOT NULL,
		two_phase boolean NOT NULL,
		state text NOT NULL,
		restart_lsn pg_lsn NOT NULL,
		confirmed_lsn pg_lsn NOT NULL,
		lost_reason text NOT NULL,
		lost_lsn pg_lsn NOT NULL
	) WITH (fillfactor = 20);
	CREATE TABLE IF NOT EXISTS pgfanout.relays (name text PRIMARY KEY, seen_at timestamptz NOT NULL);
	CREATE TABLE IF NOT EXISTS pgfanout.bootstrap (
		version integer PRIMARY KEY,
		lineage bigint NOT NULL DEFAULT 0,
		relay text NOT NULL DEFAULT '',
		is_complete boolean NOT NULL DEFAULT false
	);
	INSERT INTO pgfanout.bootstrap VALUES (%d) ON CONFLICT DO NOTHING`, tablesVersion)

// CreateTables creates the schema pgfanout and its tables. It writes nothing if they exist, so it
// then does not wait for a synchronous standby.
func CreateTables(ctx context.Context, conn *pgx.Conn) error {
	var exists bool
	err := conn.QueryRow(ctx, `SELECT to_regclass('pgfanout.bootstrap') IS NOT NULL`).Scan(&exists)
	if err == nil && !exists {
		_, err = conn.Exec(ctx, createTablesScript)
	}
	if err != nil {
		return fmt.Errorf("create the schema pgfanout: %w", err)
	}
	return nil
}
