package store

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/jackc/pgx/v5"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/schema"
)

// BoundTable is an existing table of the subscriber that a subscription has recorded, or is about to copy.
type BoundTable struct {
	OID pg.OID
	schema.TableName
	Ownership
	PartitionAncestorOIDs []pg.OID // from the table itself to its root; empty unless it is a partition or partitioned
	InheritedOIDs         []pg.OID // its direct inheritance parents
	IsFollowedChild       bool     // see MarkFollowedChild
}

// Earlier releases and `pgfanout adopt` record the publisher's OID only with the columns.
const boundTablesSQL = `SELECT c.oid, (SELECT nspname::text FROM pg_catalog.pg_namespace WHERE oid = relnamespace), relname::text,
	coalesce(state, CASE WHEN is_recorded THEN 'provided' ELSE '' END),
	coalesce(nullif(o.publisher_oid, 0), (SELECT pg_catalog.min(publisher_oid) FROM pgfanout.replicated_columns WHERE subscription_id = $3 AND table_oid = c.oid
		HAVING pg_catalog.min(publisher_oid) = pg_catalog.max(publisher_oid) AND pg_catalog.count(*) > 0), 0),
	ARRAY(SELECT pg_catalog.pg_partition_ancestors(c.oid)::oid),
	ARRAY(SELECT inhparent FROM pg_catalog.pg_inherits WHERE inhrelid = c.oid AND NOT relispartition),
	EXISTS (SELECT FROM pgfanout.followed_children WHERE table_oid = c.oid)
FROM (SELECT table_oid, pg_catalog.bool_or(is_recorded) FROM (SELECT table_oid::oid, true FROM pgfanout.replicated_tables WHERE subscription_id = $3
		UNION ALL SELECT table_oid, true FROM pgfanout.owned_objects WHERE subscription_id = $3
		UNION ALL SELECT member, false FROM (` + namedTablesSQL + `) named (member)) listed (table_oid, is_recorded) GROUP BY 1) recorded (table_oid, is_recorded),
	LATERAL (SELECT * FROM pg_catalog.pg_class WHERE oid = recorded.table_oid AND relkind IN ('r', 'p') OFFSET 0) c, pgfanout.get_ownership($3, c.oid) o`

// ListBoundTables returns the subscription's tables, including the retired ones, and those of names, in the order of their OIDs.
func (s *Store) ListBoundTables(ctx context.Context, names []schema.TableName) ([]*BoundTable, error) {
	namespaces, tableNames := splitNames(names)
	rows, _ := s.Conn.Query(ctx, boundTablesSQL, namespaces, tableNames, s.ID) // CollectRows returns the error
	tables, err := pgx.CollectRows(rows, pgx.RowToAddrOfStructByPos[BoundTable])
	slices.SortFunc(tables, func(left, right *BoundTable) int { return cmp.Compare(left.OID, right.OID) })
	return tables, err
}

const publisherUpsertSQL = "INSERT INTO pgfanout.publishers VALUES ($1, $2) ON CONFLICT (subscription_id) DO UPDATE SET system_id = excluded.system_id"

// RecordPublisher records that the publisher's OIDs in the subscription's records are those of the cluster systemID.
func (s *Store) RecordPublisher(ctx context.Context, systemID pg.SystemID) error {
	_, err := s.Conn.Exec(ctx, publisherUpsertSQL, s.ID, fmt.Sprint(systemID))
	return err
}

// HasPublisher reports whether RecordPublisher or ReplacePublisher has run, which no earlier release did.
func (s *Store) HasPublisher(ctx context.Context) (exists bool, err error) {
	err = s.Conn.QueryRow(ctx, "SELECT EXISTS (SELECT FROM pgfanout.publishers WHERE subscription_id = $1)", s.ID).Scan(&exists)
	return exists, err
}

// ReplacePublisher is RecordPublisher that first discards the recorded OIDs, unless they are known to be those of systemID.
// Tables, columns and types are then matched by name. Until the end of the copy, records with the publisher_oid 0 tell which columns
// have received values, and in which order the publisher had them. The records of a retired table stay as they are, because
// pgfanout.has_later_rows reads their xmin, and no copy would write them again.
func (s *Store) ReplacePublisher(ctx context.Context, systemID pg.SystemID) error {
	const isOutdated = "subscription_id = $1 AND NOT EXISTS (TABLE known) AND (pgfanout.get_ownership($1, table_oid)).state IS DISTINCT FROM 'retired'"
	_, err := s.Conn.Exec(ctx, `WITH known AS (SELECT FROM pgfanout.publishers WHERE subscription_id = $1 AND system_id = $2),
		objects AS (UPDATE pgfanout.owned_objects SET publisher_oid = 0 WHERE `+isOutdated+`),
		types AS (UPDATE pgfanout.source_types SET publisher_oid = 0 WHERE subscription_id = $1 AND NOT EXISTS (TABLE known)),
		labels AS (DELETE FROM pgfanout.label_records WHERE subscription_id = $1 AND NOT EXISTS (TABLE known)),
		departures AS (UPDATE pgfanout.departures SET definition = NULL WHERE NOT EXISTS (TABLE known)
			AND ownership_id IN (SELECT id FROM pgfanout.owned_objects WHERE subscription_id = $1)),
		columns AS (DELETE FROM pgfanout.replicated_columns WHERE `+isOutdated+` AND publisher_oid <> 0 RETURNING *),
		former_order AS (INSERT INTO pgfanout.replicated_columns
			SELECT $1, table_oid, recorded_oid, 0, row_number() OVER (PARTITION BY table_oid ORDER BY is_earlier, publisher_attnum), attnum
			FROM (SELECT DISTINCT ON (table_oid, attnum) *, publisher_oid <> (pgfanout.get_ownership($1, table_oid)).publisher_oid AS is_earlier
				FROM columns WHERE recorded_oid = table_oid AND publisher_attnum > 0 AND attnum > 0 ORDER BY table_oid, attnum, is_earlier) received
			ON CONFLICT DO NOTHING)
		`+publisherUpsertSQL, s.ID, fmt.Sprint(systemID))
	return err
}

// TypeUse is a type that a column of the publisher contains. ColumnType is the unqualified name of that column's own type.
type TypeUse struct {
	Table, Type        schema.TableName
	Column, ColumnType string
	PublisherOID       pg.OID
}

// UnbindOtherTypes discards each recorded OID of a Type other than its PublisherOID, if the subscriber's column has ColumnType too.
func (s *Store) UnbindOtherTypes(ctx context.Context, uses []TypeUse) error {
	batch := &pgx.Batch{}
	for _, use := range uses {
		batch.Queue(`UPDATE pgfanout.owned_objects SET publisher_oid = 0 WHERE subscription_id = $1 AND publisher_oid NOT IN (0, $2::oid)
			AND type_oid = (SELECT oid FROM pg_type WHERE typname = $4 AND typnamespace = to_regnamespace(quote_ident($3)))
			AND (SELECT typname FROM pg_type WHERE oid = (SELECT atttypid FROM pg_attribute WHERE attrelid = to_regclass($5) AND attname = $6)) = $7`,
			s.ID, use.PublisherOID, use.Type.Namespace, use.Type.Name, use.Table.Quote(), use.Column, use.ColumnType)
	}
	return s.Conn.SendBatch(ctx, batch).Close()
}

// MarkFollowedChild records that a table has an inheritance parent because the publisher's has.
func (s *Store) MarkFollowedChild(ctx context.Context, table pg.OID) error {
	_, err := s.Conn.Exec(ctx, "INSERT INTO pgfanout.followed_children SELECT $1::oid WHERE NOT EXISTS (SELECT FROM pgfanout.followed_children WHERE table_oid = $1::oid)", table)
	return err
}
