package target

import (
	"fmt"
	"slices"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/schema"
)

// A stored value can violate a constraint of its domain, if that is NOT VALID or depends on the time. The publisher's UPDATE of
// another column accepts that, but the applier assigns all columns. So it assigns the stored value where that is identical
// to the new one, since the server does not check a value that already has the column's type.

// getAssignedValue is getUpdatedValue for a SET list. The comparison has a cost, so a batch makes it only for a
// domain that is known to be NOT VALID, and otherwise fails and is replayed.
func (b *builder) getAssignedValue(index int) string {
	column := &b.Columns[index]
	row := &b.definition.columns[slices.IndexFunc(b.definition.columns, func(row columnRow) bool { return row.Number == column.Number })]
	value := b.getUpdatedValue(index)
	if !b.shape.isRowByRow && !row.HasNotValidConstraint {
		return value
	}
	stored := "t." + column.name
	// The input function of an array, a composite value or a range checks the domains inside it.
	if column.isText && row.TypeOID >= pg.FirstNormalOID && column.intermediateType == "" && column.columnType.retiredFields == nil {
		value = fmt.Sprintf(`CASE WHEN pg_catalog.num_nulls(%[1]s) = 0 AND pg_catalog.texteq(pg_catalog.concat(%[1]s) COLLATE pg_catalog."C", %s) THEN %[1]s ELSE %[3]s END`,
			stored, b.newTexts[index], value)
	}
	// Unlike an assignment, a cast would truncate a value that is too long for the domain.
	if row.DomainName == "" || row.TypeModifier >= 0 && !b.hasSourceType(index, row) {
		return value
	}
	return fmt.Sprintf("CASE WHEN pg_catalog.record_image_eq(ROW(%[1]s::%[2]s), ROW((%[3]s)::%[2]s)) THEN %[1]s ELSE (%[3]s)::%[4]s END",
		stored, column.baseType, value, row.DomainName)
}

// hasSourceType reports whether a column has the built-in base type and the modifier of the publisher's.
func (t *Table) hasSourceType(index int, row *columnRow) bool {
	source := &t.Source.Columns[index]
	sourceType, modifier := source.Type, source.TypeModifier
	for sourceType.Kind == schema.KindDomain {
		sourceType, modifier = sourceType.Element, sourceType.BaseModifier
	}
	return sourceType.OID == row.TypeOID && modifier == row.TypeModifier
}
