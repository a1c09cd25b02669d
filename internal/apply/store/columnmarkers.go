package store

import (
	"context"
	"fmt"
	"slices"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/schema"
)

// ColumnMarker is a reason why the records of a table prove less than those of others. It is stored as a SourceExpression.Number.
type ColumnMarker int16

const (
	// MarkerUnverified is for the records of release 0.3.0 or earlier, which did not notice every restore.
	MarkerUnverified ColumnMarker = -9
	// MarkerReordered is for a restored table whose column names have another order than its records had.
	MarkerReordered ColumnMarker = -10
	// MarkerAdopted is for the records of an adoption, which no earlier order of the names confirms.
	MarkerAdopted ColumnMarker = -11
)

// HasMarker takes the history of the column number 0.
func (h ColumnHistory) HasMarker(marker ColumnMarker) bool {
	return slices.Contains(h.ConfirmedExpressions, SourceExpression{Number: int16(marker)})
}

// GetMarkerSQL returns the statement that gives table a marker.
func GetMarkerSQL(table pg.OID, marker ColumnMarker) string {
	return GetExpressionConfirmationSQL(table, SourceExpression{Number: int16(marker)})
}

// GetMarkerRemovalSQL returns the statement with which an operator confirms the records of table.
func GetMarkerRemovalSQL(table pg.OID, marker ColumnMarker) string {
	return fmt.Sprintf("DELETE FROM pgfanout.former_columns WHERE table_oid = %d AND source_attnum = %d", table, marker)
}

// GetUnbindingSQL returns the statement with which an operator discards the attnums in the records of table, and its markers.
func GetUnbindingSQL(table pg.OID) string {
	return fmt.Sprintf("SELECT pgfanout.unbind_columns(%d)", table)
}

// HasUnverifiedTable reports whether a table that receives rows has MarkerUnverified.
func (s *Store) HasUnverifiedTable(ctx context.Context) (exists bool, err error) {
	err = s.Conn.QueryRow(ctx, `SELECT EXISTS (SELECT FROM pgfanout.former_columns f WHERE source_attnum = $2
		AND (SELECT (pgfanout.get_ownership($1, table_oid)).state IS DISTINCT FROM 'retired' FROM pgfanout.replicated_tables
			WHERE subscription_id = $1 AND table_oid = f.table_oid))`, s.ID, MarkerUnverified).Scan(&exists)
	return exists, err
}

// VerifyColumnRecords removes MarkerUnverified from each table whose recorded columns have the names of those of its element of sources.
func (s *Store) VerifyColumnRecords(ctx context.Context, sources []*schema.Table) error {
	var tableOIDs []pg.OID
	var numbers []int16
	var names []string
	for _, source := range sources {
		for _, column := range source.Columns {
			tableOIDs, numbers, names = append(tableOIDs, source.OID), append(numbers, column.Number), append(names, column.Name)
		}
	}
	_, err := s.Conn.Exec(ctx, `DELETE FROM pgfanout.former_columns WHERE source_attnum = $2 AND table_oid = ANY (ARRAY(
		SELECT table_oid::oid FROM unnest($3::oid[], $4::int2[], $5::text[]) published (publisher_oid, publisher_attnum, name)
			JOIN pgfanout.replicated_columns r USING (publisher_oid, publisher_attnum) WHERE subscription_id = $1 AND recorded_oid = table_oid
		GROUP BY 1 HAVING bool_and(name IS NOT DISTINCT FROM (SELECT attname::text FROM pg_attribute WHERE attrelid = table_oid AND attnum = r.attnum))))`,
		s.ID, MarkerUnverified, tableOIDs, numbers, names)
	return err
}
