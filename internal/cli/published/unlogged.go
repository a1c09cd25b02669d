package published

import (
	"context"

	"github.com/jackc/pgx/v5"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/config"
	"pgfanout/internal/format/schema"
	"pgfanout/internal/publication"
	"pgfanout/internal/publisher"
)

// UnloggedPartition is a partition that a subscription would receive under its own name if it were logged. The
// subscriber's parent lacks its rows. OmittedPartitions has those below a published root.
type UnloggedPartition struct {
	OID pg.OID
	schema.TableName
	RemedySQL string
}

// ListUnloggedPartitions queries the publisher, and locks no table. targets are those of the subscription.
func (p *Publisher) ListUnloggedPartitions(ctx context.Context, subscription *config.Subscription, targets []publication.Target) ([]UnloggedPartition, error) {
	// From PostgreSQL 19, pg_publication_rel also has the exceptions of FOR ALL TABLES.
	const query = `WITH RECURSIVE selected AS (SELECT oid, puballtables FROM pg_publication WHERE pubname::text = ANY ($1)),
		listed AS (SELECT prrelid, (to_jsonb(r) ->> 'prexcept')::bool IS TRUE AS is_exception FROM pg_publication_rel r WHERE prpubid IN (SELECT oid FROM selected)),
		tree (member) AS (SELECT oid FROM pg_class WHERE relkind = 'p' AND (EXISTS (SELECT FROM selected WHERE puballtables) OR oid IN (SELECT prrelid FROM listed)
				OR relnamespace IN (SELECT pnnspid FROM pg_publication_namespace WHERE pnpubid IN (SELECT oid FROM selected)))
			UNION SELECT inhrelid FROM tree JOIN pg_inherits ON inhparent = member WHERE NOT inhdetachpending),
		excluded (member) AS (SELECT unnest($2::oid[] || ARRAY(SELECT prrelid FROM listed WHERE is_exception)) UNION SELECT inhrelid FROM excluded JOIN pg_inherits ON inhparent = member)
		SELECT c.oid, nspname::text, relname::text, format('ALTER TABLE %s SET LOGGED;', c.oid::regclass) FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace
		WHERE relkind = 'r' AND relpersistence = 'u' AND c.oid IN (TABLE tree EXCEPT TABLE excluded) ORDER BY c.oid`
	names, err := publication.EncodeNames(p.State, subscription.Publications)
	if err != nil {
		return nil, err
	}
	rootOIDs := []pg.OID{}
	for _, target := range targets {
		if target.IsPartitioned {
			rootOIDs = append(rootOIDs, target.Table.OID)
		}
	}
	rows, _ := p.Conn.Query(ctx, query, names, rootOIDs) // CollectRows returns the error
	return pgx.CollectRows(rows, pgx.RowToStructByPos[UnloggedPartition])
}

// CountRows counts all rows, because no row filter of a parent applies to a partition under its own name.
func (u UnloggedPartition) CountRows(ctx context.Context, conn *pgx.Conn) (rowCount int64, err error) {
	confinement, err := publisher.ChooseConfinement(ctx, conn, u.OID)
	if err != nil {
		return 0, err
	}
	err = confinement.RunQuery(ctx, conn, "SELECT count(*) FROM ONLY "+u.Quote(), func(query string) error {
		return conn.QueryRow(ctx, query, pgx.QueryExecModeExec).Scan(&rowCount)
	})
	return rowCount, err
}
