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
	return err
}

// ReadOwnFileNodes returns the file nodes of the tables that relays write periodically.
func ReadOwnFileNodes(ctx context.Context, conn *pgx.Conn) ([]pg.OID, error) {
	rows, _ := conn.Query(ctx, `SELECT pg_relation_filenode(unnest('{pgfanout.slots,pgfanout.relays}'::regclass[]))::int8`) // CollectRows returns the error
	return pgx.CollectRows(rows, pgx.RowTo[pg.OID])
}
