package published

import (
	"context"

	"github.com/jackc/pgx/v5"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/publication"
)

// OmittedPartitions are the unlogged and foreign partitions below a target. WAL has none of their rows.
type OmittedPartitions struct {
	OIDs       []pg.OID
	RemedySQL  string // makes each logged, or detaches it
	HasForeign bool
}

// FindOmittedPartitions queries the publisher. It locks no table.
func FindOmittedPartitions(ctx context.Context, conn *pgx.Conn, target *publication.Target) (omitted OmittedPartitions, err error) {
	const query = `WITH RECURSIVE tree (member, parent) AS (
			SELECT $1::oid, 0::oid UNION SELECT inhrelid, inhparent FROM tree JOIN pg_inherits ON inhparent = member WHERE NOT inhdetachpending)
		SELECT array_agg(oid), coalesce(string_agg(format(CASE relkind WHEN 'f' THEN 'ALTER TABLE %2$s DETACH PARTITION %1$s;' ELSE 'ALTER TABLE %s SET LOGGED;' END,
			oid::regclass, parent::regclass), ' ' ORDER BY oid), ''), coalesce(bool_or(relkind = 'f'), false)
		FROM tree JOIN pg_class ON oid = member WHERE relkind = 'f' OR relkind = 'r' AND relpersistence = 'u'`
	if target.IsPartitioned {
		err = conn.QueryRow(ctx, query, target.Table.OID).Scan(&omitted.OIDs, &omitted.RemedySQL, &omitted.HasForeign)
	}
	return omitted, err
}
