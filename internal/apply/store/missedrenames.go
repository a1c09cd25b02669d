package store

import (
	"context"

	"github.com/jackc/pgx/v5"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/schema"
)

// HasMissedRename reports whether the name of a column of source selects the counterpart of another in table, while table
// still has its own counterpart, and that is not among retiredNames. It takes no lock on table.
func (id ID) HasMissedRename(ctx context.Context, conn *pgx.Conn, table pg.OID, source *schema.Table, retiredNames []string) (isMissed bool, err error) {
	numbers, names := make([]int16, len(source.Columns)), make([]string, len(source.Columns))
	for index, column := range source.Columns {
		numbers[index], names[index] = column.Number, column.Name
	}
	err = conn.QueryRow(ctx, `WITH records AS MATERIALIZED (SELECT publisher_attnum,
				(SELECT attname::text FROM pg_attribute WHERE attrelid = $2::oid AND attnum = r.attnum AND NOT attisdropped) AS name
			FROM pgfanout.replicated_columns r WHERE subscription_id = $1 AND table_oid = $2::oid AND recorded_oid = $2 AND publisher_oid = $3 AND publisher_attnum > 0)
		SELECT EXISTS (SELECT FROM unnest($4::int2[], $5::text[]) published (publisher_attnum, name) JOIN records counterpart USING (publisher_attnum)
			WHERE counterpart.name <> published.name AND counterpart.name <> ALL ($6::text[] || '{}') AND published.name IN (SELECT name FROM records))`,
		id, table, source.OID, numbers, names, retiredNames).Scan(&isMissed)
	return isMissed, err
}
