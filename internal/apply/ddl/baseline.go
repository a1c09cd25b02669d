package ddl

import (
	"slices"

	"pgfanout/internal/apply/store"
	"pgfanout/internal/format/schema"
)

// IsUnrecordedCreation reports whether release 0.2.0, which recorded only the columns, has created t. t may be nil.
func (t *Table) IsUnrecordedCreation() bool {
	return t != nil && t.Ownership.State == store.ObjectProvided && len(t.Columns) > 0 && t.Columns[0].IsCreated &&
		!slices.ContainsFunc(t.Columns, func(column Column) bool { return !column.IsCreated && t.HasColumnRecord(&column) })
}

// RecordBaselineTypes is RecordSourceTypes for the types without a record, in a table that has missed no schema change.
// The fields that only the subscriber has are then those that the publisher has dropped.
func (g *Generator) RecordBaselineTypes(change *schema.TableChange) {
	for _, source := range listUserTypes(change.After.Table) {
		existing := g.Catalog.bindings[source.OID]
		if existing == nil || existing.Kind != source.Kind || existing.Record.Source.MemberNames != nil {
			continue
		}
		retiredNames := slices.DeleteFunc(slices.Clone(existing.Fields), func(name string) bool {
			return slices.ContainsFunc(listFields(source), func(field schema.Field) bool { return field.Name == name })
		})
		existing.Record.Source = store.SourceType{OID: source.OID, MemberNames: make([]string, len(source.Fields))}
		for index, field := range source.Fields {
			if field.Type == nil && len(retiredNames) > 0 {
				existing.Record.Source.MemberNames[index], retiredNames = retiredNames[0], retiredNames[1:]
			}
		}
		g.recordSourceType(existing, change.After, source, source)
	}
}
