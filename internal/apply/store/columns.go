package store

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"

	"pgfanout/internal/base/pg"
)

// ColumnNumbers maps the attnum of a published column to that of the subscriber's column that has
// its values.
type ColumnNumbers map[int16]int16

// TableRecord is what a subscription has recorded about one table of its subscriber.
type TableRecord struct {
	IsReplicated bool                     // the subscription has written the table
	Columns      map[pg.OID]ColumnNumbers // by the OID of the publisher's table
}

// ReadTableRecords returns a record for each of the tables.
func (s *Store) ReadTableRecords(ctx context.Context, tables ...pg.OID) (map[pg.OID]TableRecord, error) {
	rows, _ := s.Conn.Query(ctx, `SELECT listed, (SELECT count(*) > 0 FROM pgfanout.replicated_tables WHERE subscription_id = $1 AND table_oid = listed),
		ARRAY(SELECT unnest(ARRAY[publisher_oid::int8, abs(publisher_attnum), attnum]) FROM pgfanout.replicated_columns
			WHERE subscription_id = $1 AND table_oid = listed AND publisher_oid <> 0 AND (recorded_oid = listed) = (publisher_attnum > 0))
		FROM unnest($2::oid[]) listed`, s.ID, tables)
	records := make(map[pg.OID]TableRecord, len(tables))
	var table pg.OID
	var isReplicated bool
	var triples []int64
	_, err := pgx.ForEachRow(rows, []any{&table, &isReplicated, &triples}, func() error {
		columns := map[pg.OID]ColumnNumbers{}
		for triple := range slices.Chunk(triples, 3) {
			publisherTable := pg.OID(triple[0])
			if columns[publisherTable] == nil {
				columns[publisherTable] = ColumnNumbers{}
			}
			columns[publisherTable][int16(triple[1])] = int16(triple[2])
		}
		records[table] = TableRecord{IsReplicated: isReplicated, Columns: columns}
		return nil
	})
	return records, err
}

// ReadTableRecord is ReadTableRecords for one table.
func (s *Store) ReadTableRecord(ctx context.Context, table pg.OID) (TableRecord, error) {
	records, err := s.ReadTableRecords(ctx, table)
	return records[table], err
}

// GetColumnNumbersSQL returns the statement that records numbers. It adds MarkerReordered if they replace unbound records in another
// order, which a restore explains only for an inheritance child.
func (id ID) GetColumnNumbersSQL(table, publisherTable pg.OID, numbers ColumnNumbers) string {
	var pairs []string
	for publisherNumber, number := range numbers {
		pairs = append(pairs, fmt.Sprintf("{%d,%d}", publisherNumber, number))
	}
	return fmt.Sprintf(`WITH marks AS (DELETE FROM pgfanout.replicated_columns WHERE subscription_id = %d AND table_oid = %d::oid AND publisher_attnum < 0
			AND -publisher_attnum = ANY (('{%[4]s}'::int2[])[:][1:1])),
		reordering AS (INSERT INTO pgfanout.former_columns (table_oid, attnum, source_attnum, source_oid) SELECT %[2]d, 0, %[5]d, 0
			FROM pgfanout.replicated_columns, CAST('{%[4]s}' AS int2[]) pairs, pg_catalog.generate_subscripts(pairs, 1) i
			WHERE subscription_id = %[1]d AND table_oid = %[2]d::oid AND publisher_oid = %[3]d AND recorded_oid = 0 AND publisher_attnum = pairs[i][1]
			HAVING pg_catalog.array_agg(i ORDER BY attnum) <> pg_catalog.array_agg(i ORDER BY pairs[i][2])
				AND (SELECT relispartition OR NOT EXISTS (SELECT FROM pg_catalog.pg_inherits WHERE inhrelid = c.oid) FROM pg_catalog.pg_class c WHERE oid = %[2]d))
		INSERT INTO pgfanout.replicated_columns SELECT %[1]d, %[2]d::oid, %[2]d, %[3]d, pairs[i][1], pairs[i][2]
		FROM CAST('{%[4]s}' AS int2[]) pairs, pg_catalog.generate_subscripts(pairs, 1) i
		ON CONFLICT ON CONSTRAINT replicated_columns_pkey DO UPDATE SET recorded_oid = excluded.recorded_oid, attnum = excluded.attnum`,
		id, table, publisherTable, strings.Join(pairs, ","), MarkerReordered)
}

// GetColumnResetSQL returns the statement with which an operator accepts the current columns of a table.
func (id ID) GetColumnResetSQL(table pg.OID) string {
	return fmt.Sprintf("DELETE FROM pgfanout.replicated_columns WHERE subscription_id = %d AND table_oid = %d::oid", id, table)
}

// MarkColumnReplaced records that the subscriber's column for a published one lacks its values. The row has the negated
// publisherNumber, and counts only after a dump and restore has invalidated the table's other rows.
func (s *Store) MarkColumnReplaced(ctx context.Context, table, publisherTable pg.OID, publisherNumber int16) error {
	_, err := s.Conn.Exec(ctx, "INSERT INTO pgfanout.replicated_columns VALUES ($1, $2::oid, $2, $3, $4, -1) ON CONFLICT DO NOTHING", s.ID, table, publisherTable, -publisherNumber)
	return err
}
