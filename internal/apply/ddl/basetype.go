package ddl

import "pgfanout/internal/format/schema"

// removeDomains returns column with the base type of its domain, or of the domain of its elements. The result is
// only for FormatType and Column.HasTypeOf. A domain that is an array inside an array has no such type.
func removeDomains(column schema.Column) schema.Column {
	for column.Type.Kind == schema.KindDomain {
		column.Type, column.TypeModifier = column.Type.Element, column.Type.BaseModifier
	}
	if column.Type.Kind != schema.KindArray || column.Type.Element.Kind != schema.KindDomain {
		return column
	}
	if element := removeDomains(schema.Column{Type: column.Type.Element}); element.Type.Kind != schema.KindArray {
		column.Type = &schema.Type{OID: column.Type.OID, Namespace: element.Type.Namespace, Name: "_" + element.Type.Name, Kind: schema.KindArray, Element: element.Type}
		column.TypeModifier = element.TypeModifier
	}
	return column
}

// hasBaseTypeOf reports whether Statement.WithoutDomains has added column for source.
func (c *Catalog) hasBaseTypeOf(column *Column, source schema.Column) bool {
	base := removeDomains(source)
	return column.IsCreatedInOwner && base.Type != source.Type && c.hadTypeOf(column, base)
}
