package target

import (
	"slices"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/schema"
)

// HasSourceTypes reports whether each column is known to store the publisher's values as they are, whatever
// schema changes the subscriber has yet to follow.
func (t *Table) HasSourceTypes() bool {
	return !slices.ContainsFunc(t.definition.columns, func(row columnRow) bool {
		index := t.Source.FindColumn(row.Name)
		if index < 0 {
			return false
		}
		source := t.Source.Columns[index]
		isComparable := source.Type.OID < pg.FirstNormalOID || source.Type.Kind == schema.KindBase
		return !isComparable || source.Type.Name != row.TypeName || source.TypeModifier != row.TypeModifier
	})
}

// LacksLabel reports whether an enum column cannot store one of the publisher's labels so far.
func (t *Table) LacksLabel() bool {
	return slices.ContainsFunc(t.definition.columns, func(row columnRow) bool {
		index := t.Source.FindColumn(row.Name)
		return index >= 0 && len(row.Labels) > 0 && slices.ContainsFunc(t.Source.Columns[index].Type.GetBaseType().Labels,
			func(label schema.EnumLabel) bool { return !slices.Contains(row.Labels, label.Name) })
	})
}
