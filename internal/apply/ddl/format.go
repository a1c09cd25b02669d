package ddl

import (
	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/schema"
)

// FormatType is schema.FormatType.
func FormatType(t *schema.Type, modifier int32) string { return schema.FormatType(t, modifier) }

func formatColumn(column schema.Column) string {
	return pg.QuoteIdentifier(column.Name) + " " + FormatType(column.Type, column.TypeModifier)
}
