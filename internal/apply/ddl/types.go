package ddl

import (
	"cmp"
	"slices"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/schema"
)

// listUserTypes returns the types of a table that need DDL, each after those that it contains. An array
// type is created with its element type.
func listUserTypes(table *schema.Table) []*schema.Type {
	return slices.DeleteFunc(table.ListTypes(), func(t *schema.Type) bool { return t.OID < pg.FirstNormalOID || t.Kind == schema.KindArray })
}

// listLabels returns the labels of an enum type in sort order, or in order of creation if that is unknown.
func listLabels(version *schema.SliceTable, t *schema.Type) (labels []string) {
	if version.Definition != nil {
		if enum := findElement(version.Definition.Enums, func(enum schema.Enum) bool { return enum.Type == t.OID }); enum != nil {
			return enum.Labels
		}
	}
	for _, label := range t.Labels {
		labels = append(labels, label.Name)
	}
	return labels
}

// visitKeptTypes calls visit for each type that both versions of a table contain.
func visitKeptTypes(change *schema.TableChange, visit func(before, after *schema.Type)) {
	if change.Before == nil || change.After == nil {
		return
	}
	earlierTypes := change.Before.Table.IndexTypes()
	for _, after := range listUserTypes(change.After.Table) {
		if before := earlierTypes[after.OID]; before != nil {
			visit(before, after)
		}
	}
}

// AddLabels adds the enum labels that the subscriber's types lack. It precedes RenameTypes.
func (g *Generator) AddLabels(changes ...*schema.TableChange) {
	earlierTypes := map[pg.OID]*schema.Type{}
	for _, change := range changes {
		visitKeptTypes(change, func(before, _ *schema.Type) { earlierTypes[before.OID] = before })
	}
	for _, change := range changes {
		if change.After == nil {
			continue
		}
		for _, t := range listUserTypes(change.After.Table) {
			g.addTypeLabels(cmp.Or(earlierTypes[t.OID], t), t, listLabels(change.After, t))
		}
	}
}

func (g *Generator) addTypeLabels(before, after *schema.Type, labels []string) {
	name := before.GetName()
	if g.Catalog.Types[name] == nil {
		name = after.GetName()
	}
	existing := g.Catalog.Types[name]
	if existing == nil || existing.Kind != schema.KindEnum {
		return
	}
	isPresent := func(label string) bool { return slices.Contains(existing.Labels, label) }
	renamed := before.ListRenamedLabels(after)
	for index, label := range labels {
		if isPresent(label) || slices.ContainsFunc(renamed, func(names [2]string) bool { return names[1] == label && isPresent(names[0]) }) {
			continue
		}
		position := ""
		if successor := findElement(labels[index:], isPresent); successor != nil {
			position = " BEFORE " + pg.QuoteLiteral(*successor)
		}
		g.addStatement("ALTER TYPE %s ADD VALUE IF NOT EXISTS %s%s", name.Quote(), pg.QuoteLiteral(label), position)
		existing.Labels = append(existing.Labels, label)
	}
}

// RenameTypes renames the types of a table, and their labels and fields.
func (g *Generator) RenameTypes(change *schema.TableChange) {
	hasRenamedLabel := false
	visitKeptTypes(change, func(before, after *schema.Type) {
		existing := g.renameType(before.GetName(), after.GetName())
		if renames := before.ListRenamedLabels(after); len(renames) > 0 {
			hasRenamedLabel = true
			if existing == nil || !g.renameLabels(existing, after.GetName(), renames) {
				g.addObstacle(Obstacle{Change: change, Reason: "an enum label was renamed, and the subscriber's type cannot follow"})
			}
		}
		for index, field := range after.Fields[:min(len(before.Fields), len(after.Fields))] {
			if existing != nil && existing.Kind == schema.KindComposite && field.Type != nil {
				g.renameElement(existing.Fields, [2]string{before.Fields[index].Name, field.Name}, "ALTER TYPE "+after.GetName().Quote()+" RENAME ATTRIBUTE ",
					func(name string) string { return pg.QuoteIdentifier(name) })
			}
		}
	})
	if hasRenamedLabel && !g.hasPublisherTypes(change) {
		g.addObstacle(Obstacle{Change: change, Reason: "an enum label was renamed, and the subscriber stores it in another type"})
	}
}

// renameLabels performs all renames or none, and reports whether the type has the new labels afterwards. Labels
// that exchange their names are not renamed, because nothing shows whether the subscriber has done so already.
func (g *Generator) renameLabels(existing *Type, name schema.TableName, renames [][2]string) bool {
	ordered := orderRenames(renames)
	if ordered == nil {
		return false
	}
	trial := &Generator{}
	labels := slices.Clone(existing.Labels)
	isPending := false
	for _, names := range ordered {
		isReused := slices.ContainsFunc(renames, func(other [2]string) bool { return other[1] == names[0] })
		isPending = isPending || slices.Contains(existing.Labels, names[0]) && (!isReused || !slices.Contains(existing.Labels, names[1]))
	}
	for _, names := range ordered {
		if isPending && !trial.renameElement(labels, names, "ALTER TYPE "+name.Quote()+" RENAME VALUE ", pg.QuoteLiteral) {
			return false
		}
	}
	existing.Labels = labels
	g.Statements = append(g.Statements, trial.Statements...)
	return true
}

// orderRenames puts each pair of an old and a new name after the one that frees its new name. It returns nil for a cycle.
func orderRenames(renames [][2]string) (ordered [][2]string) {
	for remaining := slices.Clone(renames); len(remaining) > 0; {
		index := slices.IndexFunc(remaining, func(names [2]string) bool {
			return !slices.ContainsFunc(remaining, func(other [2]string) bool { return other[0] == names[1] })
		})
		if index < 0 {
			return nil
		}
		ordered = append(ordered, remaining[index])
		remaining = slices.Delete(remaining, index, index+1)
	}
	return ordered
}

// renameElement renames a label or a field, and reports whether only the new name remains in elements.
func (g *Generator) renameElement(elements []string, names [2]string, command string, quote func(string) string) bool {
	index := slices.Index(elements, names[0])
	if index < 0 || slices.Contains(elements, names[1]) {
		return index < 0
	}
	elements[index] = names[1]
	g.addStatement("%s%s TO %s", command, quote(names[0]), quote(names[1]))
	return true
}

// hasPublisherTypes reports whether each column of a user-defined type has that type on the subscriber.
func (g *Generator) hasPublisherTypes(change *schema.TableChange) bool {
	for _, t := range listUserTypes(change.After.Table) {
		existing := g.Catalog.Types[t.GetName()]
		if existing != nil && existing.Kind == schema.KindDomain && (t.Kind != schema.KindDomain || existing.BaseName != t.Element.Name) {
			return false
		}
	}
	table := cmp.Or(g.Catalog.Tables[change.Before.Table.Name], g.Catalog.Tables[change.After.Table.Name])
	return table == nil || !slices.ContainsFunc(change.After.Table.Columns, func(after schema.Column) bool {
		index := change.Before.Table.FindColumnByNumber(after.Number)
		if index < 0 || after.Type.OID < pg.FirstNormalOID {
			return false
		}
		before := change.Before.Table.Columns[index]
		column := cmp.Or(table.FindColumn(before.Name), table.FindColumn(after.Name))
		return column != nil && !column.HasTypeOf(before) && !column.HasTypeOf(after)
	})
}

// renameType returns the subscriber's type, or nil.
func (g *Generator) renameType(oldName, newName schema.TableName) *Type {
	types := g.Catalog.Types
	if existing := types[oldName]; types[newName] == nil && existing != nil && existing.Kind != schema.KindPseudo && existing.Kind != schema.KindBase {
		g.renameObject("TYPE", oldName, newName, existing.OID)
		types[newName] = existing
		delete(types, oldName)
	}
	return types[newName]
}

// CreateEnums creates the missing enum types of tables.
func (g *Generator) CreateEnums(changes ...*schema.TableChange) {
	for _, change := range changes {
		if change.After == nil {
			continue
		}
		for _, t := range listUserTypes(change.After.Table) {
			if t.Kind == schema.KindEnum && g.Catalog.Types[t.GetName()] == nil {
				g.createType(change.After, t, nil)
				g.Catalog.Types[t.GetName()] = &Type{Kind: schema.KindPseudo}
			}
		}
	}
}

// CreateTypes creates the types and the fields of composite types that a table needs.
func (g *Generator) CreateTypes(change *schema.TableChange) {
	types := listUserTypes(change.After.Table)
	for _, t := range types {
		if hasOtherBaseType(g.Catalog.Types[t.GetName()], t) && g.isTypeNeeded(change, t) {
			g.ConflictingDomains = append(g.ConflictingDomains, t.GetName())
		}
		if g.Catalog.Types[t.GetName()] == nil && g.isTypeNeeded(change, t) {
			g.createType(change.After, t, types)
			g.Catalog.Types[t.GetName()] = &Type{Kind: schema.KindPseudo}
		}
	}
	visitKeptTypes(change, func(before, after *schema.Type) {
		if existing := g.Catalog.Types[after.GetName()]; existing != nil && existing.Kind == schema.KindComposite {
			g.alterFields(existing, before, after)
		}
	})
}

// hasOtherBaseType reports whether existing, which may be nil, is a domain that could alter the values of the
// publisher's. A domain stays on the subscriber when the publisher drops it and reuses its name.
func hasOtherBaseType(existing *Type, t *schema.Type) bool {
	return existing != nil && existing.Kind == schema.KindDomain && t.Kind == schema.KindDomain && existing.BaseName != "text" &&
		(existing.BaseName != t.Element.Name || existing.BaseModifier >= 0 && existing.BaseModifier != t.BaseModifier)
}

// isTypeNeeded reports whether a column that contains a type may be created or converted.
func (g *Generator) isTypeNeeded(change *schema.TableChange, t *schema.Type) bool {
	table := g.Catalog.Tables[change.After.Table.Name]
	return table == nil || slices.ContainsFunc(change.After.Table.Columns, func(after schema.Column) bool {
		column := table.FindColumn(after.Name)
		isContained := (&schema.Table{Columns: []schema.Column{after}}).IndexTypes()[t.OID] != nil
		return isContained && (column == nil || shouldConvert(change, table, column, after))
	})
}

func (g *Generator) alterFields(existing *Type, before, after *schema.Type) {
	for index, field := range after.Fields {
		switch {
		case index >= len(before.Fields) && field.Type != nil && !slices.Contains(existing.Fields, field.Name):
			g.addStatement("ALTER TYPE %s ADD ATTRIBUTE %s", after.GetName().Quote(), formatField(field))
			existing.Fields = append(existing.Fields, field.Name)
		case index < len(before.Fields) && field.Type == nil && before.Fields[index].Type != nil && g.FollowsAll:
			g.addStatement("ALTER TYPE %s DROP ATTRIBUTE IF EXISTS %s", after.GetName().Quote(), pg.QuoteIdentifier(before.Fields[index].Name))
		}
	}
}

func formatField(field schema.Field) string {
	return formatColumn(schema.Column{Name: field.Name, Type: field.Type, TypeModifier: field.TypeModifier})
}

// createType does nothing for a base type outside Extensions; the statement that uses it then fails.
func (g *Generator) createType(version *schema.SliceTable, t *schema.Type, tableTypes []*schema.Type) {
	if extension, isKnown := g.Extensions[t.OID]; isKnown {
		g.createNamespace(extension.Namespace)
		g.addStatement("CREATE EXTENSION IF NOT EXISTS %s SCHEMA %s CASCADE", pg.QuoteIdentifier(extension.Name), pg.QuoteIdentifier(extension.Namespace))
		return
	}
	g.createNamespace(t.Namespace)
	name := t.GetName().Quote()
	switch t.Kind {
	case schema.KindEnum:
		g.addStatement("CREATE TYPE %s AS ENUM (%s)", name, joinFormatted(listLabels(version, t), ", ", pg.QuoteLiteral))
	case schema.KindDomain:
		g.addStatement("CREATE DOMAIN %s AS %s", name, FormatType(t.Element, t.BaseModifier))
	case schema.KindComposite:
		fields := slices.DeleteFunc(slices.Clone(t.Fields), func(field schema.Field) bool { return field.Type == nil })
		g.addStatement("CREATE TYPE %s AS (%s)", name, joinFormatted(fields, ", ", formatField))
	case schema.KindRange:
		options := "subtype = " + FormatType(t.Element, -1)
		isMultirange := func(other *schema.Type) bool {
			return other.Kind == schema.KindMultirange && other.Element.OID == t.OID
		}
		if index := slices.IndexFunc(tableTypes, isMultirange); index >= 0 {
			g.createNamespace(tableTypes[index].Namespace)
			options += ", multirange_type_name = " + tableTypes[index].GetName().Quote()
		}
		g.addStatement("CREATE TYPE %s AS RANGE (%s)", name, options)
	}
}
