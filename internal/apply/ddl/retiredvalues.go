package ddl

import (
	"context"
	"slices"

	"github.com/jackc/pgx/v5"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/datum"
	"pgfanout/internal/format/schema"
)

// fieldNamesSQL selects the fields of the composite type $1, or of the base type of that domain.
const fieldNamesSQL = `WITH RECURSIVE bases (type_oid) AS (SELECT $1::oid UNION ALL SELECT (SELECT nullif(typbasetype, 0) FROM pg_type WHERE oid = type_oid) FROM bases WHERE type_oid > 0)
SELECT ARRAY(SELECT attname::text FROM pg_attribute WHERE attrelid = ANY (ARRAY(SELECT (SELECT typrelid FROM pg_type WHERE oid = type_oid) FROM bases)) AND attnum > 0 AND NOT attisdropped)`

// ListErasedValues returns, as SQL, the retired values that no row keeps through a rewrite: the retired fields of composite
// columns, and the retired columns unless HasLocalValues.
func (t *Table) ListErasedValues(ctx context.Context, conn *pgx.Conn, change *schema.TableChange) (values []string, err error) {
	if !t.HasLocalValues(change) {
		for _, column := range t.ListKeptColumns(change) {
			values = append(values, column.quoteName())
		}
	}
	for _, published := range change.After.Table.Columns {
		column, source := t.FindColumn(published.Name), published.Type.GetBaseType()
		remaining := datum.ListFieldIndexes(source)
		if column == nil || len(remaining) == len(source.Fields) {
			continue
		}
		var names []string
		if err = conn.QueryRow(ctx, fieldNamesSQL, column.TypeOID).Scan(&names); err != nil {
			return nil, err
		}
		for _, name := range names {
			if !slices.ContainsFunc(remaining, func(index int) bool { return source.Fields[index].Name == name }) {
				values = append(values, "("+column.quoteName()+")."+pg.QuoteIdentifier(name))
			}
		}
	}
	return values, nil
}
