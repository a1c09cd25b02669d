package store

import (
	"context"

	"github.com/jackc/pgx/v5"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/schema"
)

// UnrecordedTable receives rows, and has no TableRecord.Columns, as after an adoption or a restore.
type UnrecordedTable struct {
	OID pg.OID
	schema.TableName
	PublisherOID  pg.OID // 0 if unknown
	ColumnNames   []string
	ColumnNumbers []int16
}

// ListUnrecordedTables returns the subscription's tables without records in the order of their OIDs. It locks none of them.
func (s *Store) ListUnrecordedTables(ctx context.Context) ([]UnrecordedTable, error) {
	rows, _ := s.Conn.Query(ctx, `SELECT c.oid, (SELECT nspname::text FROM pg_namespace WHERE oid = relnamespace), relname::text, coalesce(publisher_oid, 0), columns.*
		FROM (SELECT table_oid::oid FROM pgfanout.replicated_tables t WHERE subscription_id = $1 AND NOT EXISTS (SELECT FROM pgfanout.replicated_columns
				WHERE subscription_id = $1 AND table_oid = t.table_oid AND (recorded_oid = table_oid) = (publisher_attnum > 0) OFFSET 0)) unrecorded (member),
			LATERAL (SELECT oid, relnamespace, relname FROM pg_class WHERE oid = member OFFSET 0) c, pgfanout.get_ownership($1, c.oid),
			LATERAL (SELECT array_agg(attname::text), array_agg(attnum) FROM pg_attribute WHERE attrelid = c.oid AND attnum > 0 AND NOT attisdropped) columns
		WHERE state IS DISTINCT FROM 'retired' ORDER BY 1`, s.ID) // CollectRows returns the error
	return pgx.CollectRows(rows, pgx.RowToStructByPos[UnrecordedTable])
}

// ListRestoredColumns returns the publisher's numbers of the columns that table had received before a dump and restore.
func (s *Store) ListRestoredColumns(ctx context.Context, table, publisherTable pg.OID) (numbers []int16, err error) {
	err = s.Conn.QueryRow(ctx, `SELECT ARRAY(SELECT publisher_attnum FROM pgfanout.replicated_columns
		WHERE subscription_id = $1 AND table_oid = $2::oid AND publisher_oid = $3 AND recorded_oid <> $2)`, s.ID, table, publisherTable).Scan(&numbers)
	return numbers, err
}
