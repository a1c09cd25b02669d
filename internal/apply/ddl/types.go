package ddl

import (
	"cmp"
	"slices"

	"pgfanout/internal/apply/store"
	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/datum"
	"pgfanout/internal/format/schema"
)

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

// visitFinalTypes calls visit for each type of each After. before equals after if no Before has the type.
func visitFinalTypes(changes []*schema.TableChange, visit func(change *schema.TableChange, before, after *schema.Type)) {
	earlierTypes := map[pg.OID]*schema.Type{}
	visitTypes(changes, func(change *schema.TableChange, version *schema.SliceTable, t *schema.Type) {
		if version == change.After {
			visit(change, cmp.Or(earlierTypes[t.OID], t), t)
		} else {
			earlierTypes[t.OID] = t
		}
	})
}

// RenameTypes gives the types of changes, their labels and their fields the publisher's names, and adds missing labels.
func (g *Generator) RenameTypes(changes ...*schema.TableChange) {
	hasNewLabels := map[pg.OID]bool{}
	visitFinalTypes(changes, func(change *schema.TableChange, before, after *schema.Type) {
		if _, isDone := hasNewLabels[after.OID]; !isDone || g.Catalog.FindOwnedType(after) == nil {
			g.renameType(change, after)
			g.renameFields(change, before, after)
			hasNewLabels[after.OID] = g.followLabels(change, before.ListRenamedLabels(after), after)
		}
	})
	for _, change := range changes {
		if change.After != nil {
			g.releaseTypeName(change.After.Table.Name)
		}
		visitKeptTypes(change, func(before, after *schema.Type) {
			if !slices.Equal(datum.ListFieldIndexes(before), datum.ListFieldIndexes(after)) {
				if _, otherTypeCount := g.Catalog.countColumnsOfType(change, after); otherTypeCount > 0 {
					g.addCopyReason(CopyReason{Change: change, Text: "a composite type gained or lost a field, and the subscriber stores it in another type"})
				}
			}
			if len(before.ListRenamedLabels(after)) == 0 {
				return
			}
			if _, otherTypeCount := g.Catalog.countColumnsOfType(change, after); otherTypeCount > 0 {
				g.addCopyReason(CopyReason{Change: change, Text: "an enum label was renamed, and the subscriber stores it in another type"})
			} else if !hasNewLabels[after.OID] {
				g.addCopyReason(CopyReason{Change: change, Text: "an enum label was renamed, and the subscriber's type cannot follow"})
			}
		})
	}
	visitTypes(changes, func(_ *schema.TableChange, _ *schema.SliceTable, t *schema.Type) {
		if owned := g.Catalog.FindOwnedType(t); owned != nil {
			g.recordType(owned)
		}
	})
}

func (g *Generator) renameType(change *schema.TableChange, t *schema.Type) {
	existing := g.Catalog.bindings[t.OID]
	if existing != nil && (existing.Name == t.GetName() || !existing.isAlterable() || !g.mayAlterType(change, t)) {
		return
	}
	g.releaseTypeName(t.GetName())
	if occupant := g.Catalog.Types[t.GetName()]; occupant != nil {
		g.ConflictingTypes = append(g.ConflictingTypes, occupant)
	} else if existing != nil {
		g.moveType(existing, t.GetName())
	}
}

// releaseTypeName renames an owned type whose name the publisher has given to another object.
func (g *Generator) releaseTypeName(name schema.TableName) {
	occupant := g.Catalog.Types[name]
	if occupant == nil || !occupant.canReleaseName() {
		return
	}
	// Only the record identifies the type afterwards, so an operator's script needs it too.
	if record := g.recordType(occupant); record != nil {
		record.IsInternal = false
	}
	g.moveType(occupant, schema.TableName{Namespace: name.Namespace, Name: FormatSuffixedName(name.Name, "dropped", occupant.OID)})
}

func (g *Generator) moveType(existing *Type, name schema.TableName) {
	g.renameObject("TYPE", existing.Name, name, existing.OID)
	delete(g.Catalog.Types, existing.Name)
	existing.Name = name
	g.Catalog.Types[name] = existing
}

func (g *Generator) renameFields(change *schema.TableChange, before, after *schema.Type) {
	existing := g.Catalog.bindings[after.OID]
	if existing == nil || existing.Kind != schema.KindComposite {
		return
	}
	renameField := func(from, to string) {
		g.alterComposite(existing, "RENAME ATTRIBUTE "+pg.QuoteIdentifier(from)+" TO "+pg.QuoteIdentifier(to))
		existing.Fields[slices.Index(existing.Fields, from)] = to
		g.TypesWithRenamedFields = append(g.TypesWithRenamedFields, existing)
	}
	if moves := existing.listFieldMoves(before, after, renameField); moves != nil {
		if formerNames := slices.Clone(existing.Fields); g.mayAlterType(change, after) {
			performMoves(moves, func(name string) bool { return slices.Contains(formerNames, name) })
		}
		return
	}
	for index, field := range after.Fields[:min(len(before.Fields), len(after.Fields))] {
		position := slices.Index(existing.Fields, before.Fields[index].Name)
		if before == after {
			position = slices.Index(existing.Fields, existing.findFormerField(after, index))
		}
		if field.Type != nil && position >= 0 && !slices.Contains(existing.Fields, field.Name) && g.mayAlterType(change, after) {
			renameField(existing.Fields[position], field.Name)
		}
	}
}

func (c *Catalog) hasMissedFieldMoves(source *schema.Type) bool {
	existing := c.FindOwnedType(source)
	return existing != nil && existing.listFieldMoves(source, source, nil) != nil
}

// listFieldMoves returns the renames from before to after, which may exchange names, if t has the remaining fields under
// their former names and in their order. If before equals after, those names are the recorded ones.
func (t *Type) listFieldMoves(before, after *schema.Type, rename func(from, to string)) (moves []move[string]) {
	formerNames := t.getSourceNames(after)
	if before != after {
		formerNames = nil
		for _, field := range before.Fields {
			formerNames = append(formerNames, field.Name)
		}
	}
	var expectedNames, newNames []string
	for index, field := range after.Fields[:min(len(formerNames), len(after.Fields))] {
		if field.Type == nil {
			continue
		}
		expectedNames, newNames = append(expectedNames, formerNames[index]), append(newNames, field.Name)
		if formerNames[index] != field.Name {
			moves = append(moves, move[string]{from: formerNames[index], to: field.Name, temporary: getTemporaryName(int16(index)), rename: rename})
		}
	}
	isUnrelated := func(name string) bool {
		return !slices.Contains(expectedNames, name) && !slices.Contains(newNames, name)
	}
	if !slices.Equal(slices.DeleteFunc(slices.Clone(t.Fields), isUnrelated), expectedNames) {
		return nil
	}
	return moves
}

// alterFields adds the new fields of composite types, and with FollowsAll drops the dropped ones.
func (g *Generator) alterFields(change *schema.TableChange) {
	g.createTypes(change.After, g.Catalog.listColumnsWithMissedFields(change)...)
	visitKeptTypes(change, func(before, after *schema.Type) {
		existing := g.Catalog.bindings[after.OID]
		if existing == nil || existing.Kind != schema.KindComposite {
			return
		}
		for index, field := range after.Fields {
			isAdded := index >= len(before.Fields) && field.Type != nil && !slices.Contains(existing.Fields, field.Name)
			isDropped := index < len(before.Fields) && field.Type == nil && before.Fields[index].Type != nil
			switch {
			case isAdded && g.mayAlterType(change, after):
				g.createTypes(change.After, schema.Column{Type: field.Type})
				g.addField(existing, field)
			case isDropped && g.FollowsAll && slices.Contains(existing.Fields, before.Fields[index].Name) && g.mayAlterType(change, after):
				g.ReducedTypes = append(g.ReducedTypes, existing)
				g.addStatement("ALTER TYPE %s DROP ATTRIBUTE IF EXISTS %s", existing.Name.Quote(), pg.QuoteIdentifier(before.Fields[index].Name))
			}
		}
	})
}

// CreateColumnTypes creates the missing types of a table's published columns.
func (g *Generator) CreateColumnTypes(version *schema.SliceTable) {
	g.createTypes(version, version.Table.Columns...)
}

// createTypes precedes a statement that creates or converts columns. It follows RenameTypes.
func (g *Generator) createTypes(version *schema.SliceTable, columns ...schema.Column) {
	for _, t := range listColumnTypes(columns...) {
		switch existing := g.Catalog.Types[t.GetName()]; {
		case existing == nil:
			g.createType(version, t)
		case hasOtherBaseType(existing, t):
			g.ConflictingTypes = append(g.ConflictingTypes, existing)
		case existing.Kind == schema.KindComposite && existing == g.Catalog.FindOwnedType(t):
			for _, field := range g.Catalog.listMissedFields(t) {
				g.addField(existing, field)
			}
		}
	}
}

// listMissedFields returns the last fields of t if its owned counterpart has exactly the others, apart from retired ones.
// The stream omits the changes of a type outside the slice, and those before a resync.
func (c *Catalog) listMissedFields(t *schema.Type) []schema.Field {
	existing := c.FindOwnedType(t)
	if existing == nil || existing.Kind != schema.KindComposite {
		return nil
	}
	fields, activeNames := listFields(t), existing.listActiveFields(t)
	count := len(activeNames)
	if count >= len(fields) || !slices.EqualFunc(activeNames, fields[:count], func(name string, field schema.Field) bool { return name == field.Name }) {
		return nil
	}
	return fields[count:]
}

// LacksField reports whether a composite type of column has fewer fields on the subscriber, and no statement will add the others.
func (c *Catalog) LacksField(column schema.Column) bool {
	return slices.ContainsFunc(listColumnTypes(column), func(t *schema.Type) bool {
		existing := c.Types[t.GetName()]
		return existing != nil && existing.Kind == schema.KindComposite && len(existing.Fields) < len(listFields(t)) && c.listMissedFields(t) == nil
	})
}

// listColumnsWithMissedFields returns the existing columns of a table that enters the slice whose types have listMissedFields.
func (c *Catalog) listColumnsWithMissedFields(change *schema.TableChange) (columns []schema.Column) {
	for _, after := range change.After.Table.Columns {
		if column := c.Tables[change.After.Table.Name].FindColumn(after.Name); column != nil && change.IsColumnNew(after.Number) && column.HasTypeOf(after) &&
			slices.ContainsFunc(listColumnTypes(after), func(t *schema.Type) bool { return c.listMissedFields(t) != nil }) {
			columns = append(columns, after)
		}
	}
	return columns
}

func (g *Generator) addField(existing *Type, field schema.Field) {
	g.alterComposite(existing, "ADD ATTRIBUTE "+formatField(field))
	existing.Fields = append(existing.Fields, field.Name)
}

// alterComposite leaves it to an operator's script to change the typed tables of existing too.
func (g *Generator) alterComposite(existing *Type, action string) {
	statement := g.addStatement("ALTER TYPE %s %s", existing.Name.Quote(), action)
	statement.ScriptSQL = statement.SQL + " CASCADE"
}

// listFields omits the dropped fields of t.
func listFields(t *schema.Type) []schema.Field {
	return slices.DeleteFunc(slices.Clone(t.Fields), func(field schema.Field) bool { return field.Type == nil })
}

func formatField(field schema.Field) string {
	return pg.QuoteIdentifier(field.Name) + " " + FormatType(field.Type, field.TypeModifier)
}

// hasOtherBaseType reports whether existing is a domain that could alter the values of the publisher's.
func hasOtherBaseType(existing *Type, t *schema.Type) bool {
	return existing.Kind == schema.KindDomain && t.Kind == schema.KindDomain && existing.BaseName != "text" &&
		(existing.BaseName != t.Element.Name || existing.BaseModifier >= 0 && existing.BaseModifier != t.BaseModifier)
}

// createType does nothing for a base type outside Extensions; the statement that uses it then fails.
func (g *Generator) createType(version *schema.SliceTable, t *schema.Type) {
	created := &Type{Name: t.GetName(), Kind: schema.KindPseudo, Ownership: store.Ownership{State: store.ObjectCreated, PublisherOID: t.OID}}
	extension, hasExtension := g.Extensions[t.OID]
	if t.Kind == schema.KindBase && !hasExtension {
		return
	}
	g.Catalog.Types[created.Name] = created
	if hasExtension {
		g.createNamespace(extension.Namespace)
		g.addStatement("CREATE EXTENSION IF NOT EXISTS %s SCHEMA %s CASCADE", pg.QuoteIdentifier(extension.Name), pg.QuoteIdentifier(extension.Namespace))
		return
	}
	g.createNamespace(t.Namespace)
	name, creationIndex := created.Name.Quote(), len(g.Statements)
	switch t.Kind {
	case schema.KindEnum:
		g.addStatement("CREATE TYPE %s AS ENUM (%s)", name, joinFormatted(listLabels(version, t), ", ", pg.QuoteLiteral))
	case schema.KindDomain:
		g.addStatement("CREATE DOMAIN %s AS %s", name, FormatType(t.Element, t.BaseModifier))
	case schema.KindComposite:
		g.addStatement("CREATE TYPE %s AS (%s)", name, joinFormatted(listFields(t), ", ", formatField))
	case schema.KindRange:
		options := "subtype = " + FormatType(t.Element, -1)
		for _, other := range version.Table.ListTypes() {
			if other.Kind == schema.KindMultirange && other.Element.OID == t.OID {
				g.createNamespace(other.Namespace)
				options += ", multirange_type_name = " + other.GetName().Quote()
			}
		}
		g.addStatement("CREATE TYPE %s AS RANGE (%s)", name, options)
	}
	// A script that also converts a column must record the type, because the name binds only an unused one.
	if record := g.recordType(created); record != nil {
		record.ScriptSQL = formatBlock("BEGIN " + record.SQL + "; EXCEPTION WHEN insufficient_privilege THEN END")
		if creation := &g.Statements[creationIndex]; creation != record { // a multirange has no statement
			creation.CreationSQL = creation.SQL + "; " + record.SQL
		}
	}
	g.recordSourceType(created, version, t, t)
}
