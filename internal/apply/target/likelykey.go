package target

import (
	"context"

	"github.com/jackc/pgx/v5"

	"pgfanout/internal/format/schema"
)

// ReadLikelyKey returns the probable Table.Key of a table that Load refuses until schema changes have run, or nil.
func ReadLikelyKey(ctx context.Context, conn *pgx.Conn, source *schema.Table) ([]int, error) {
	d, err := readDefinition(ctx, conn, source.Name)
	if err != nil {
		return nil, err
	}
	for _, row := range d.indexes {
		if columns, areAllPublished := (&Table{Source: source}).findColumns(row.KeyColumns); row.IsUnique && row.IsImmediate && row.IsPlain && areAllPublished {
			return columns, nil
		}
	}
	return nil, nil
}
