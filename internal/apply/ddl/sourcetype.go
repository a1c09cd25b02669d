package ddl

import (
	"slices"

	"pgfanout/internal/apply/store"
	"pgfanout/internal/format/schema"
)

// The stream omits the changes of a type outside the slice, and those before a resync. The record of the publisher's
// last known definition tells them from the subscriber's own.

// getSourceNames returns the recorded store.SourceType.MemberNames of source, or nil.
func (t *Type) getSourceNames(source *schema.Type) []string {
	if t.Record.Source.OID != source.OID {
		return nil
	}
	return t.Record.Source.MemberNames
}

// RecordSourceTypes stores the definitions that differ from their records. It follows RenameTypes.
func (g *Generator) RecordSourceTypes(changes ...*schema.TableChange) {
	visitFinalTypes(changes, func(change *schema.TableChange, before, after *schema.Type) {
		if existing := g.Catalog.bindings[after.OID]; existing != nil && existing.Kind == after.Kind {
			g.recordSourceType(existing, change.After, before, after)
		}
	})
}

func (g *Generator) recordSourceType(existing *Type, version *schema.SliceTable, before, after *schema.Type) {
	recorded, names := existing.getSourceNames(after), listLabels(version, after)
	for index, field := range after.Fields {
		name := ""
		switch {
		case field.Type != nil:
			name = field.Name
		case index < len(before.Fields) && before.Fields[index].Type != nil:
			name = before.Fields[index].Name
		case index < len(recorded):
			name = recorded[index]
		}
		names = append(names, name)
	}
	if g.Catalog.StoreID != 0 && version.Definition != nil && !slices.Equal(names, recorded) {
		existing.Record.Source = store.SourceType{OID: after.OID, MemberNames: names}
		g.addInternalStatement(g.Catalog.StoreID.GetSourceTypeSQL(existing.Name, existing.Record.Source))
	}
}

// findFormerField returns the recorded name of a field of source, if t has that name and source no longer does, and otherwise "".
func (t *Type) findFormerField(source *schema.Type, index int) string {
	recorded := t.getSourceNames(source)
	if index >= len(recorded) || !slices.Contains(t.Fields, recorded[index]) ||
		slices.ContainsFunc(listFields(source), func(field schema.Field) bool { return field.Name == recorded[index] }) {
		return ""
	}
	return recorded[index]
}

// listActiveFields returns the fields of t without those that source is known to have dropped.
func (t *Type) listActiveFields(source *schema.Type) []string {
	names := slices.Clone(t.Fields)
	for index, field := range source.Fields {
		if former := t.findFormerField(source, index); field.Type == nil {
			names = slices.DeleteFunc(names, func(name string) bool { return name == former })
		}
	}
	return names
}

// hasMissedFieldRename reports whether the counterpart of source has a field under its former name.
func (c *Catalog) hasMissedFieldRename(source *schema.Type) bool {
	for index, field := range source.Fields {
		if existing := c.FindOwnedType(source); existing != nil && field.Type != nil && existing.findFormerField(source, index) != "" {
			return true
		}
	}
	return false
}
