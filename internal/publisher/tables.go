package publisher

import (
	"context"
	"embed"
	"strconv"

	"github.com/jackc/pgx/v5"

	"pgfanout/internal/base/migration"
	"pgfanout/internal/base/pg"
)

// tablesVersion is the value of pgfanout.bootstrap.version. Only a migration after which relays of
// earlier releases must not run raises it.
const tablesVersion = 1

//go:embed migrations
var schemaFiles embed.FS

var publisherSchema = migration.Schema{
	Files: schemaFiles, HistoryTable: "publisher_migrations", InitialTable: "bootstrap",
	LockSQL: "SELECT pg_advisory_xact_lock(1885824609, 1852798324)", // "pgfa" and "nout" in ASCII
}

// CreateTables creates or upgrades the schema pgfanout. It writes nothing if that is up to date.
func CreateTables(ctx context.Context, conn *pgx.Conn) error {
	if err := publisherSchema.Migrate(ctx, conn); err != nil {
		return err
	}
	// The placeholders on a built-in subscriber are empty. Without their comment, nothing takes them for unused.
	_, err := conn.Exec(ctx, `DO $$ BEGIN IF NOT EXISTS (SELECT FROM pgfanout.bootstrap) THEN
		INSERT INTO pgfanout.bootstrap VALUES (`+strconv.Itoa(tablesVersion)+`) ON CONFLICT DO NOTHING; COMMENT ON TABLE pgfanout.bootstrap IS NULL;
	END IF; END $$`)
	if err == nil {
		err = executeOwnDDL(ctx, conn, disableAnalyzeSQL)
	}
	return err
}

// disableAnalyzeSQL keeps autovacuum from analyzing the slots. With many slots, its commit would advance them all, and those
// updates would cause the next ANALYZE, so that no applier stayed idle. After a failure, the next call tries again.
const disableAnalyzeSQL = `DO $$ BEGIN
	IF NOT EXISTS (SELECT FROM pg_catalog.pg_class, pg_catalog.pg_options_to_table(reloptions)
		WHERE oid = 'pgfanout.slots'::pg_catalog.regclass AND option_name = 'autovacuum_analyze_threshold')
	THEN
		SET LOCAL lock_timeout = '100ms';
		SET LOCAL synchronous_commit = local;
		ALTER TABLE pgfanout.slots SET (autovacuum_analyze_threshold = 2147483647);
	END IF;
EXCEPTION WHEN OTHERS THEN -- a missing privilege, a lock, or an event trigger that the role cannot suppress
END $$`

// ReadOwnFileNodes returns the file nodes of the tables that relays write periodically.
func ReadOwnFileNodes(ctx context.Context, conn *pgx.Conn) ([]pg.OID, error) {
	rows, _ := conn.Query(ctx, `SELECT pg_relation_filenode(unnest('{pgfanout.slots,pgfanout.relays}'::regclass[]))::int8`) // CollectRows returns the error
	return pgx.CollectRows(rows, pgx.RowTo[pg.OID])
}
