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

// GetNameMatchSQL returns the statement that records that the columns of table up to lastNumber were matched only by their names.
func GetNameMatchSQL(table pg.OID, lastNumber int16) string {
	return GetExpressionConfirmationSQL(table, SourceExpression{Number: nameMatchNumber, OID: pg.OID(lastNumber)})
}

// IsMatchedByName reports whether a statement of GetNameMatchSQL has covered column.
func (s *Store) IsMatchedByName(ctx context.Context, column ColumnID) (isMatched bool, err error) {
	err = s.Conn.QueryRow(ctx, "SELECT EXISTS (SELECT FROM pgfanout.former_columns WHERE table_oid = $1 AND source_attnum = $2 AND source_oid >= $3)",
		column.Table, nameMatchNumber, pg.OID(column.Number)).Scan(&isMatched)
	return isMatched, err
}
