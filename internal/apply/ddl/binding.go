package ddl

import (
	"cmp"
	"slices"

	"pgfanout/internal/apply/store"
	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/schema"
)

// A type of the subscriber is bound to the publisher's type whose values it holds. The name decides only the first
// time; afterwards the recorded OID does. The subscription alters a bound type only if it owns it.

// listUserTypes returns the types of a table that need DDL, each after those that it contains. An array
// type is created with its element type.
func listUserTypes(table *schema.Table) []*schema.Type {
	return slices.DeleteFunc(table.ListTypes(), func(t *schema.Type) bool { return t.OID < pg.FirstNormalOID || t.Kind == schema.KindArray })
}

func listColumnTypes(columns ...schema.Column) []*schema.Type {
	return listUserTypes(&schema.Table{Columns: columns})
}

// visitTypes calls visit for the types of each Before, and then for those of each After.
func visitTypes(changes []*schema.TableChange, visit func(*schema.TableChange, *schema.SliceTable, *schema.Type)) {
	for versionIndex := range 2 {
		for _, change := range changes {
			if version := []*schema.SliceTable{change.Before, change.After}[versionIndex]; version != nil {
				for _, t := range listUserTypes(version.Table) {
					visit(change, version, t)
				}
			}
		}
	}
}

// ListTypeOIDs returns the publisher's OIDs of the user-defined types of changes, in ascending order.
func ListTypeOIDs(changes []*schema.TableChange) (oids []pg.OID) {
	visitTypes(changes, func(_ *schema.TableChange, _ *schema.SliceTable, t *schema.Type) { oids = append(oids, t.OID) })
	slices.Sort(oids)
	return slices.Compact(oids)
}

// isAlterable is false for the type of a table or an extension.
func (t *Type) isAlterable() bool { return t.Kind != schema.KindPseudo && t.Kind != schema.KindBase }

// canReleaseName is false for a range, whose constructor functions would keep the name.
func (t *Type) canReleaseName() bool {
	return t.Ownership.IsOwned() && (t.Kind == schema.KindEnum || t.Kind == schema.KindDomain || t.Kind == schema.KindComposite)
}

// BindTypes selects the counterpart of each type of changes. isProvided tells whether the subscription owns the
// subscriber's table of a change, and so the types of its published columns.
func (c *Catalog) BindTypes(changes []*schema.TableChange, isProvided func(*schema.TableChange, *Table) bool) {
	c.bindings = map[pg.OID]*Type{}
	for _, existing := range c.Types {
		existing.Ownership = existing.Record.Ownership
		if other := c.bindings[existing.Ownership.PublisherOID]; other == nil || other.Record.Sequence < existing.Record.Sequence {
			c.bindings[existing.Ownership.PublisherOID] = existing
		}
	}
	oids := ListTypeOIDs(changes)
	lastBearers := map[schema.TableName]pg.OID{}
	visitTypes(changes, func(_ *schema.TableChange, _ *schema.SliceTable, t *schema.Type) { lastBearers[t.GetName()] = t.OID })
	visitTypes(changes, func(change *schema.TableChange, version *schema.SliceTable, t *schema.Type) {
		named := c.Types[t.GetName()]
		// An operator may already have given the name to the type that takes it next.
		if named == nil || lastBearers[t.GetName()] != t.OID && c.bindings[t.OID] != nil {
			return
		}
		if !named.isAlterable() {
			if c.bindings[t.OID] == nil || t.Kind == schema.KindComposite {
				c.bindings[t.OID] = named
			}
			return
		}
		boundOID := named.Ownership.PublisherOID
		if _, isListed := slices.BinarySearch(oids, boundOID); isListed && boundOID != t.OID {
			return
		}
		table := c.Tables[version.Table.Name]
		var users []*Column
		if table != nil && (version == change.Before || change.Before == nil && change.Rows == schema.RowsCopied) {
			users = table.listUsers(version.Table, t, named)
		}
		if len(users) > 0 || c.bindings[t.OID] == nil && (boundOID == 0 || !named.canReleaseName()) {
			c.bindings[t.OID] = named
			named.Ownership.PublisherOID = t.OID
			// A column that the applier has added does not show that an operator meant the type for it.
			isOwnershipGranted := slices.ContainsFunc(users, func(column *Column) bool { return !column.IsCreatedInOwner }) &&
				table.Ownership.State != store.ObjectCreated && isProvided(change, table)
			if named.Ownership.State == store.ObjectLocal && (named.Record.IsUnused || isOwnershipGranted) {
				named.Ownership.State = store.ObjectProvided
			}
		}
		if c.bindings[t.OID] == named && named.Ownership.State == store.ObjectLocal && version == change.After && table.publishesAllUsers(change, t, named) {
			named.Ownership.State = store.ObjectProvided
		}
	})
}

// publishesAllUsers reports whether change copies into every local column that contains existing, as a wider column list can.
func (t *Table) publishesAllUsers(change *schema.TableChange, source *schema.Type, existing *Type) bool {
	if change.Rows != schema.RowsCopied || !t.Follows(change.GetTableOID()) || t.Ownership.State != store.ObjectProvided {
		return false
	}
	users := slices.DeleteFunc(t.listUsers(change.After.Table, source, existing), func(column *Column) bool { return column.IsCreatedInOwner })
	return len(users) > 0 && len(users) == existing.Record.LocalColumnCount
}

func containsType(column schema.Column, t *schema.Type) bool {
	return slices.ContainsFunc(listColumnTypes(column), func(contained *schema.Type) bool { return contained.OID == t.OID })
}

// listUsers returns the columns that store values of the publisher's type source in existing.
func (t *Table) listUsers(published *schema.Table, source *schema.Type, existing *Type) (users []*Column) {
	for _, publishedColumn := range published.Columns {
		column := t.FindColumn(publishedColumn.Name)
		if column != nil && slices.Contains(column.ContainedTypes, existing.OID) && containsType(publishedColumn, source) {
			users = append(users, column)
		}
	}
	return users
}

// ListColumnsWithNewTypes returns the columns that follow the publisher's to a user-defined type which they have not
// contained: by ADD COLUMN, by a conversion, or by a new field.
func (c *Catalog) ListColumnsWithNewTypes(change *schema.TableChange) (columns []*Column) {
	conversions := c.ListConversions(change)
	for _, after := range change.After.Table.Columns {
		before, column := findEarlierColumn(change, after), c.Tables[change.After.Table.Name].FindColumn(after.Name)
		hasNewType := slices.ContainsFunc(listColumnTypes(after), func(t *schema.Type) bool { return before == nil || !containsType(*before, t) })
		if hasNewType && column != nil && (column.HasTypeOf(after) || slices.Contains(conversions, Conversion{column, after})) {
			columns = append(columns, column)
		}
	}
	return columns
}

// FindOwnedType returns the counterpart of a publisher's type if the subscription may alter it, and otherwise nil.
func (c *Catalog) FindOwnedType(t *schema.Type) *Type {
	if bound := c.bindings[t.OID]; bound != nil && bound.isAlterable() && bound.Ownership.IsOwned() {
		return bound
	}
	return nil
}

// hadTypeOf is Column.HasTypeOf for an earlier version of a column, whose type may have another name by now.
func (c *Catalog) hadTypeOf(column *Column, before schema.Column) bool {
	element := before.Type
	if element.Kind == schema.KindArray {
		element = element.Element
	}
	bound := c.bindings[element.OID]
	if bound == nil {
		return column.HasTypeOf(before)
	}
	typeOID := bound.OID
	if element != before.Type {
		typeOID = bound.ArrayOID
	}
	return column.TypeOID == typeOID && column.TypeModifier == before.TypeModifier
}

// countColumnsOfType counts the published columns that contain t, and those of them that the subscriber
// stores without its counterpart, as text for example. It may precede all renames.
func (c *Catalog) countColumnsOfType(change *schema.TableChange, t *schema.Type) (totalCount, otherTypeCount int) {
	table := cmp.Or(c.Tables[cmp.Or(change.Before, change.After).Table.Name], c.Tables[change.After.Table.Name], &Table{})
	for _, after := range change.After.Table.Columns {
		if !containsType(after, t) {
			continue
		}
		totalCount++
		before := findEarlierColumn(change, after)
		if change.Before == nil {
			before = &after
		}
		if before == nil || before.Type.OID != after.Type.OID && (change.Rewrite.FileNode != 0 || !containsType(*before, t)) {
			continue
		}
		column := cmp.Or(table.FindColumn(before.Name), table.FindColumn(after.Name))
		if bound := c.bindings[t.OID]; column != nil && (bound == nil || column.countOccurrences(bound) < countOccurrences(after.Type, t)) {
			otherTypeCount++
		}
	}
	return totalCount, otherTypeCount
}

func (c *Column) countOccurrences(contained *Type) int {
	return len(slices.DeleteFunc(slices.Clone(c.ContainedTypes), func(oid pg.OID) bool { return oid != contained.OID }))
}

// countOccurrences counts the elements and fields of container, which may be nil, that have the type contained.
func countOccurrences(container, contained *schema.Type) (count int) {
	if container == nil {
		return 0
	} else if container.OID == contained.OID {
		return 1
	}
	for _, field := range container.Fields {
		count += countOccurrences(field.Type, contained)
	}
	return count + countOccurrences(container.Element, contained)
}

// mayAlterType reports whether the subscription owns the counterpart of t. Otherwise it adds that to LocalTypes,
// unless the table does not use it.
func (g *Generator) mayAlterType(change *schema.TableChange, t *schema.Type) bool {
	bound := g.Catalog.bindings[t.OID]
	if bound.Ownership.IsOwned() {
		return true
	}
	if totalCount, otherTypeCount := g.Catalog.countColumnsOfType(change, t); otherTypeCount < totalCount {
		g.LocalTypes = append(g.LocalTypes, bound)
	}
	return false
}

// recordType stores the binding and the ownership of a type, if they have changed. It returns the statement, or nil.
func (g *Generator) recordType(existing *Type) *Statement {
	if g.Catalog.StoreID == 0 || existing.Record.Ownership == existing.Ownership {
		return nil
	}
	existing.Record.Ownership = existing.Ownership
	return g.addInternalStatement(g.Catalog.StoreID.GetOwnershipSQL(store.ClassType, existing.Name.Quote(), existing.Ownership))
}

// HasSourceType reports whether a column of the subscriber's type existing has the counterpart of that in one of changes.
func HasSourceType(changes []*schema.TableChange, existing *Type, user store.TypeUser) bool {
	return slices.ContainsFunc(changes, func(change *schema.TableChange) bool {
		versions := slices.DeleteFunc([]*schema.SliceTable{change.Before, change.After}, func(version *schema.SliceTable) bool { return version == nil })
		return slices.ContainsFunc(versions, func(version *schema.SliceTable) bool { return version.Table.Name == user.TableName }) &&
			slices.ContainsFunc(versions, func(version *schema.SliceTable) bool {
				index := version.Table.FindColumn(user.Column)
				return index >= 0 && slices.ContainsFunc(listColumnTypes(version.Table.Columns[index]), func(t *schema.Type) bool {
					return t.OID == existing.Ownership.PublisherOID
				})
			})
	})
}

// ListSourceEnums returns, by the number of the subscriber's column, the counterparts of the enum types that a published column
// contains. It omits the columns that have no user-defined type on either server.
func (c *Catalog) ListSourceEnums(change *schema.TableChange) map[int16][]pg.OID {
	enums := map[int16][]pg.OID{}
	for _, after := range change.After.Table.Columns {
		column := c.Tables[change.After.Table.Name].FindColumn(after.Name)
		if column == nil || column.ContainedTypes == nil && after.Type.OID < pg.FirstNormalOID {
			continue
		}
		enums[column.Number] = nil
		for _, t := range listColumnTypes(after) {
			if bound := c.bindings[t.OID]; bound != nil && t.Kind == schema.KindEnum {
				enums[column.Number] = append(enums[column.Number], bound.OID)
			}
		}
	}
	return enums
}
