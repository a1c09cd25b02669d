package store

import (
	"context"
	"fmt"
	"strings"

	"github.com/jackc/pgx/v5"

	"pgfanout/internal/pg"
)

// ColumnNumbers maps the attnum of a published column to that of the subscriber's column that has
// its values.
type ColumnNumbers map[int16]int16

// ReadColumnNumbers returns the recorded columns of a table that replicates publisherTable.
func (s *Store) ReadColumnNumbers(ctx context.Context, table, publisherTable pg.OID) (ColumnNumbers, error) {
	rows, _ := s.Conn.Query(ctx, `SELECT publisher_attnum, attnum FROM pgfanout.replicated_columns
		WHERE subscription_id = $1 AND table_oid = $2::oid::regclass AND recorded_oid = $2 AND publisher_oid = $3`, s.ID, table, publisherTable)
	numbers := ColumnNumbers{}
	var publisherNumber, number int16
	_, err := pgx.ForEachRow(rows, []any{&publisherNumber, &number}, func() error {
		numbers[publisherNumber] = number
		return nil
	})
	return numbers, err
}

// GetColumnNumbersSQL returns the statement that records numbers.
func (id ID) GetColumnNumbersSQL(table, publisherTable pg.OID, numbers ColumnNumbers) string {
	var pairs []string
	for publisherNumber, number := range numbers {
		pairs = append(pairs, fmt.Sprintf("{%d,%d}", publisherNumber, number))
	}
	return fmt.Sprintf(`INSERT INTO pgfanout.replicated_columns SELECT %d, %d::oid, %[2]d, %d, pairs[i][1], pairs[i][2]
		FROM CAST('{%s}' AS int2[]) pairs, pg_catalog.generate_subscripts(pairs, 1) i
		ON CONFLICT ON CONSTRAINT replicated_columns_pkey DO UPDATE SET recorded_oid = excluded.recorded_oid, attnum = excluded.attnum`,
		id, table, publisherTable, strings.Join(pairs, ","))
}

// GetColumnResetSQL returns the statement with which an operator accepts the current columns of a table.
func (id ID) GetColumnResetSQL(table pg.OID) string {
	return fmt.Sprintf("DELETE FROM pgfanout.replicated_columns WHERE subscription_id = %d AND recorded_oid = %d", id, table)
}
