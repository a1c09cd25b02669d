package store

import (
	"context"

	"github.com/jackc/pgx/v5"

	"pgfanout/internal/apply/pipeline"
	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/schema"
)

// ReceivedColumns tells which columns of the subscriber's table have received published values.
type ReceivedColumns struct {
	schema.TableName
	Names []string // of all columns, in the order of their numbers
	// ReceivedNames has the columns with a record for any table of the publisher, also in an ancestor or a partition.
	ReceivedNames []string
	// SourceNumbers has attnums of the publisher's table, and CounterpartNames the columns that have received their values.
	SourceNumbers    []int16
	CounterpartNames []string
	// FormerOrder has the counterparts of the columns of a former publisher, in its order. See ReplacePublisher.
	FormerOrder []string
	// PredecessorOrder is FormerOrder for the last table of the same cluster that had another OID. It is empty for a retired table.
	PredecessorOrder []string
	// UnboundNumbers has the attnums of the publisher's table whose counterparts a restore has left unknown, in the order of those counterparts.
	UnboundNumbers []int16
	// HasUnboundPrefix reports that those counterparts were the first columns of the table, and so have kept their positions.
	HasUnboundPrefix bool
}

const receivedColumnsSQL = `
SELECT namespace_name, table_name, ARRAY(SELECT attname::text FROM pg_attribute WHERE attrelid = c.oid AND attnum > 0 AND NOT attisdropped ORDER BY attnum),
	ARRAY(WITH RECURSIVE partitions (member) AS (SELECT c.oid UNION ALL
			SELECT unnest(ARRAY(SELECT inhrelid FROM pg_inherits WHERE inhparent = member)) FROM partitions WHERE c.relkind = 'p')
		SELECT DISTINCT (SELECT attname::text FROM pg_attribute WHERE attrelid = table_oid AND attnum = r.attnum) FROM pgfanout.replicated_columns r
		WHERE subscription_id = $1 AND table_oid = ANY (ARRAY(TABLE partitions UNION SELECT pg_partition_ancestors(c.oid)::oid)) AND recorded_oid = table_oid
			AND (SELECT attnum > 0 FROM pg_attribute WHERE attrelid = table_oid AND attnum = r.attnum)),
	source_numbers, counterpart_names, former_order, predecessor_order, CASE WHEN has_bound_record THEN NULL ELSE unbound_numbers END,
	unbound_last_attnum = coalesce(cardinality(unbound_numbers), -1) AND (relispartition OR NOT EXISTS (SELECT FROM pg_inherits WHERE inhrelid = c.oid))
FROM unnest($2::text[], $3::text[], $4::oid[]) WITH ORDINALITY copied (namespace_name, table_name, source_oid, position),
	LATERAL (SELECT * FROM pg_class WHERE relname = table_name::name AND relnamespace = (SELECT oid FROM pg_namespace WHERE nspname = namespace_name::name) OFFSET 0) c,
	LATERAL (SELECT coalesce(nullif(publisher_oid, 0), (SELECT max(publisher_oid) FROM pgfanout.replicated_columns WHERE subscription_id = $1 AND table_oid = c.oid)),
		state IS NOT DISTINCT FROM 'retired' FROM pgfanout.get_ownership($1, c.oid)) ownership (predecessor_oid, is_retired),
	LATERAL (SELECT array_agg(publisher_attnum ORDER BY attnum) FILTER (WHERE name IS NOT NULL AND publisher_oid = source_oid),
			array_agg(name ORDER BY attnum) FILTER (WHERE name IS NOT NULL AND publisher_oid = source_oid),
			array_agg(name ORDER BY publisher_attnum) FILTER (WHERE name IS NOT NULL AND publisher_oid = 0),
			array_agg(name ORDER BY publisher_attnum) FILTER (WHERE name IS NOT NULL AND publisher_oid = predecessor_oid AND NOT is_retired), bool_or(recorded_oid = c.oid),
			array_agg(publisher_attnum ORDER BY attnum) FILTER (WHERE publisher_oid = source_oid), coalesce(max(attnum) FILTER (WHERE publisher_oid = source_oid), 0)
		FROM (SELECT *, (SELECT attname::text FROM pg_attribute WHERE attrelid = c.oid AND attnum = r.attnum AND attnum > 0 AND NOT attisdropped AND recorded_oid = c.oid) AS name
			FROM pgfanout.replicated_columns r WHERE subscription_id = $1 AND table_oid = c.oid AND publisher_attnum > 0) records
	) recorded (source_numbers, counterpart_names, former_order, predecessor_order, has_bound_record, unbound_numbers, unbound_last_attnum)
ORDER BY position`

// ListReceivedColumns describes the subscriber's tables that have the names of sources, in that order. It locks none of them.
func (s *Store) ListReceivedColumns(ctx context.Context, sources ...*schema.Table) ([]ReceivedColumns, error) {
	names, oids := make([]schema.TableName, len(sources)), make([]pg.OID, len(sources))
	for index, source := range sources {
		names[index], oids[index] = source.Name, source.OID
	}
	namespaces, tableNames := splitNames(names)
	rows, _ := s.Conn.Query(ctx, receivedColumnsSQL, s.ID, namespaces, tableNames, oids) // CollectRows returns the error
	return pgx.CollectRows(rows, pgx.RowToStructByPos[ReceivedColumns])
}

// QueueFormerColumnRemoval queues the statement that deletes the records of ReceivedColumns.FormerOrder.
func (id ID) QueueFormerColumnRemoval(conn *pipeline.Conn) {
	conn.Queue("DELETE FROM pgfanout.replicated_columns WHERE subscription_id = $1::int8 AND publisher_oid = 0", int64(id))
}
