package publisher

import (
	"context"
	"embed"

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
	return publisherSchema.Migrate(ctx, conn)
}

// ReadOwnFileNodes returns the file nodes of the tables that relays write periodically.
func ReadOwnFileNodes(ctx context.Context, conn *pgx.Conn) ([]pg.OID, error) {
	rows, _ := conn.Query(ctx, `SELECT pg_relation_filenode(unnest('{pgfanout.slots,pgfanout.relays}'::regclass[]))::int8`) // CollectRows returns the error
	return pgx.CollectRows(rows, pgx.RowTo[pg.OID])
}
