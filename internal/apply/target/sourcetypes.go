package target

import (
	"slices"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/schema"
)

// HasSourceTypes reports whether each column is known to store the publisher's values as they are, whatever
// schema changes the subscriber has yet to follow.
func (t *Table) HasSourceTypes() bool {
	return !slices.ContainsFunc(t.definition.columns, t.hasOtherType)
}

// HasSourceType is HasSourceTypes for one published column.
func (t *Table) HasSourceType(columnName string) bool {
	return !slices.ContainsFunc(t.definition.columns, func(row columnRow) bool { return row.Name == columnName && t.hasOtherType(row) })
}

func (t *Table) hasOtherType(row columnRow) bool {
	index := t.Source.FindColumn(row.Name)
	if index < 0 {
		return false
	}
	source := t.Source.Columns[index]
	isComparable := source.Type.OID < pg.FirstNormalOID || source.Type.Kind == schema.KindBase
	return !isComparable || source.Type.Name != row.TypeName || source.TypeModifier != row.TypeModifier
}

// HasOtherLabels reports whether a column contains an enum that lacks one of the publisher's labels, or has them in another order
// than definition, which may be nil. The Copy entry or its repair SQL can then rename labels, and so change the stored values.
func (t *Table) HasOtherLabels(definition *schema.Definition) bool {
	var enums []schema.Enum
	if definition != nil {
		enums = definition.Enums
	}
	return slices.ContainsFunc(t.definition.columns, func(row columnRow) bool {
		index := t.Source.FindColumn(row.Name)
		return index >= 0 && row.columnType.hasOtherLabels(t.Source.Columns[index].Type, enums)
	})
}

// hasOtherLabels compares the enums at any level. source may be nil.
func (n *typeNode) hasOtherLabels(source *schema.Type, enums []schema.Enum) bool {
	if source == nil {
		return false
	} else if n.Kind == schema.KindDomain {
		return n.parts[0].hasOtherLabels(source, enums)
	}
	source = source.GetBaseType()
	for index, part := range n.parts {
		isOutdated := func(field schema.Field) bool {
			return field.Name == n.PartNames[index] && part.hasOtherLabels(field.Type, enums)
		}
		if part.hasOtherLabels(source.Element, enums) || slices.ContainsFunc(source.Fields, isOutdated) {
			return true
		}
	}
	lacksLabel := func(label schema.EnumLabel) bool { return !slices.Contains(n.Labels, label.Name) }
	hasOtherOrder := func(enum schema.Enum) bool {
		return enum.Type == source.OID && !schema.HasSameLabelOrder(enum.Labels, n.Labels)
	}
	return len(n.Labels) > 0 && (slices.ContainsFunc(source.Labels, lacksLabel) || slices.ContainsFunc(enums, hasOtherOrder))
}
