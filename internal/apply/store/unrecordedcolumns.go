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

// GetNameMatchSQL returns the statement that records that the columns of table up to lastNumber were matched only by their names.
func GetNameMatchSQL(table pg.OID, lastNumber int16) string {
	return GetExpressionConsentSQL(table, SourceExpression{Number: nameMatchNumber, OID: pg.OID(lastNumber)})
}

// IsMatchedByName reports whether a statement of GetNameMatchSQL has covered column.
func (s *Store) IsMatchedByName(ctx context.Context, column ColumnID) (isMatched bool, err error) {
	err = s.Conn.QueryRow(ctx, "SELECT EXISTS (SELECT FROM pgfanout.former_columns WHERE table_oid = $1 AND source_attnum = $2 AND source_oid >= $3)",
		column.Table, nameMatchNumber, pg.OID(column.Number)).Scan(&isMatched)
	return isMatched, err
}

// InvalidateRestoredColumns discards the recorded attnums of all subscriptions after a dump and restore, which can give a table its former OID
// with other attnums. A marker row has the XID that inserted it, and gets another xmin only from a restore.
//
// The dump of an earlier release has no marker. A restore loads the records after it has created their table and before it adds the primary key,
// whereas an applier writes them after both, and pg_upgrade creates both after all rows. REINDEX CONCURRENTLY updates the key's
// row of pg_constraint, but not that of pg_depend.
func (s *Store) InvalidateRestoredColumns(ctx context.Context) error {
	const isMarker = "table_oid = 0 AND source_attnum = $1"
	var isCurrent bool
	err := s.Conn.QueryRow(ctx, "SELECT bool_and(xmin::text = source_oid::text) IS TRUE FROM pgfanout.former_columns WHERE "+isMarker, restoreMarkerNumber).Scan(&isCurrent)
	if isCurrent || err != nil {
		return err
	}
	_, err = s.Conn.Exec(ctx, `WITH markers AS (DELETE FROM pgfanout.former_columns WHERE `+isMarker+` AND xmin::text <> source_oid::text RETURNING 1),
		restored AS (TABLE markers UNION ALL SELECT 1 FROM pgfanout.replicated_columns r, pg_attribute a, pg_constraint k, pg_depend d
			WHERE recorded_oid = table_oid AND (attrelid, attname) = (r.tableoid, 'ctid') AND (conrelid, contype) = (r.tableoid, 'p')
				AND (classid, objid, refobjid, refobjsubid) = (k.tableoid, k.oid, r.tableoid, 1)
				AND (r.xmin::text::int8 - a.xmin::text::int8) & 4294967295 <= (d.xmin::text::int8 - a.xmin::text::int8) & 4294967295),
		numbers AS (UPDATE pgfanout.replicated_columns SET recorded_oid = 0 WHERE EXISTS (TABLE restored) AND recorded_oid = table_oid),
		histories AS (DELETE FROM pgfanout.former_columns WHERE EXISTS (TABLE restored) AND table_oid <> 0),
		creations AS (DELETE FROM pgfanout.created_columns WHERE EXISTS (TABLE restored)),
		enums AS (DELETE FROM pgfanout.source_enums WHERE EXISTS (TABLE restored))
		INSERT INTO pgfanout.former_columns (table_oid, attnum, source_attnum, source_oid) VALUES (0, 0, $1, pg_current_xact_id()::xid::text::oid)`, restoreMarkerNumber)
	return err
}
