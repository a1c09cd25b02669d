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

// LacksLabel reports whether a column that contains an enum cannot store one of the publisher's labels so far.
func (t *Table) LacksLabel() bool {
	return slices.ContainsFunc(t.definition.columns, func(row columnRow) bool {
		index := t.Source.FindColumn(row.Name)
		return index >= 0 && row.columnType.lacksLabelOf(t.Source.Columns[index].Type)
	})
}

// lacksLabelOf compares the enums at any level. source may be nil.
func (n *typeNode) lacksLabelOf(source *schema.Type) bool {
	if source == nil {
		return false
	} else if n.Kind == schema.KindDomain {
		return n.parts[0].lacksLabelOf(source)
	}
	source = source.GetBaseType()
	for index, part := range n.parts {
		isOutdated := func(field schema.Field) bool {
			return field.Name == n.PartNames[index] && part.lacksLabelOf(field.Type)
		}
		if part.lacksLabelOf(source.Element) || slices.ContainsFunc(source.Fields, isOutdated) {
			return true
		}
	}
	return len(n.Labels) > 0 && slices.ContainsFunc(source.Labels, func(label schema.EnumLabel) bool { return !slices.Contains(n.Labels, label.Name) })
}
