package ddl

import (
	"cmp"
	"fmt"
	"slices"

	"pgfanout/internal/apply/store"
	"pgfanout/internal/base/pg"
	"pgfanout/internal/base/sqlconn"
	"pgfanout/internal/format/schema"
)

// A retired column is one that the subscriber keeps after the publisher has dropped it. It keeps its values, and
// its name until another column needs that. It loses everything that computes or restricts a value.

// FormatSuffixedName returns a name for an object that gives up its own, such as note_dropped_3.
func FormatSuffixedName[T pg.OID | int16](name, cause string, id T) string {
	const maxNameLength = 63
	if suffixed := fmt.Sprintf("%s_%s_%d", name, cause, id); len(suffixed) <= maxNameLength {
		return suffixed
	}
	return fmt.Sprintf("%s_%d", cause, id)
}

// RetireColumns removes the keys and NOT NULL constraints that the publisher's rows no longer satisfy, and retires
// the dropped columns, or with FollowsAll drops them. It follows RenameTables.
func (g *Generator) RetireColumns(change *schema.TableChange) {
	table := g.Catalog.Tables[change.After.Table.Name]
	if table == nil || change.Before == nil {
		return
	}
	g.dropIndexes(change, table)
	g.visitMembers(change, schema.RowsKept, g.dropIndexes)
	defer g.visitMembers(change, schema.RowsKept, g.relaxMember)
	g.followGeneratedColumns(change, table)
	for _, before := range change.Before.Table.Columns {
		isPublished := change.After.Table.FindColumnByNumber(before.Number) >= 0
		switch column := table.findCounterpart(change.GetTableOID(), before.Number, before.Name); {
		case column == nil:
		case slices.Contains(change.DroppedColumns, before.Number):
			g.followDrop(table, column)
		case isPublished && isRelaxed(change, before.Number):
			g.dropIdentity(column)
			g.dropNotNull(table, column)
		case !isPublished:
			if !column.HasDefault {
				g.dropNotNull(table, column)
			}
			if column.ContainedTypes == nil || g.Catalog.hadTypeOf(column, before) {
				g.addInternalStatement(store.GetUnlistedColumnSQL(store.ColumnID{Table: table.OID, Number: column.Number}))
			}
		}
	}
}

func isRelaxed(change *schema.TableChange, number int16) bool {
	return change.After.Definition != nil && isNotNull(change.Before, number) && !isNotNull(change.After, number)
}

// followGeneratedColumns changes the columns that the subscriber computes in place of the publisher's.
func (g *Generator) followGeneratedColumns(change *schema.TableChange, table *Table) {
	if change.Before.Definition == nil || change.After.Definition == nil {
		return
	}
	defer g.permitMissingPrivilege(len(g.Statements))
	for _, before := range change.Before.Definition.GeneratedColumns {
		switch column := table.FindColumn(before.Name); {
		case column == nil || !column.IsGenerated:
		case slices.Contains(change.DroppedColumns, before.Number):
			if !slices.ContainsFunc(listNewGeneratedColumns(change), func(added schema.GeneratedColumn) bool { return added.Name == before.Name }) {
				g.followDrop(table, column)
			}
		case change.After.Table.FindColumnByNumber(before.Number) >= 0:
			g.alterColumn(column, "DROP EXPRESSION")
			g.FormerGeneratedColumns = append(g.FormerGeneratedColumns, column.GetOwnerColumnID())
		case isRelaxed(change, before.Number):
			g.dropNotNull(table, column)
		}
	}
	_, pending, _ := table.planGeneratedRenames(change)
	for _, names := range pending {
		if column := table.FindColumn(names[0]); column.IsGenerated {
			g.renameColumn(column, names[0], names[1])
		}
	}
}

// planGeneratedRenames is planLabelRenames for the unpublished generated columns, of which no record exists either.
func (t *Table) planGeneratedRenames(change *schema.TableChange) (renames, pending [][2]string, isPossible bool) {
	for _, before := range change.Before.Definition.GeneratedColumns {
		for _, after := range change.After.Definition.GeneratedColumns {
			if after.Number == before.Number && after.Name != before.Name {
				renames = append(renames, [2]string{before.Name, after.Name})
			}
		}
	}
	var names []string
	for _, column := range t.Columns {
		names = append(names, column.Name)
	}
	pending, isPossible = planLabelRenames(names, renames)
	return renames, pending, isPossible
}

// listNewGeneratedColumns returns the unpublished generated columns whose names were free, or belonged to dropped columns.
func listNewGeneratedColumns(change *schema.TableChange) []schema.GeneratedColumn {
	if change.Before == nil || change.Before.Definition == nil || change.After.Definition == nil {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(change.After.Definition.GeneratedColumns), func(after schema.GeneratedColumn) bool {
		return !change.IsColumnNew(after.Number) || slices.ContainsFunc(change.Before.Definition.GeneratedColumns, func(before schema.GeneratedColumn) bool {
			return before.Name == after.Name && !slices.Contains(change.DroppedColumns, before.Number)
		})
	})
}

// FindReplacedColumn returns a column that queries would take for the publisher's unpublished generated column source, although
// the publisher has dropped its counterpart or changed the expression, or nil. It precedes RetireColumns.
func (t *Table) FindReplacedColumn(change *schema.TableChange) (_ *Column, source schema.GeneratedColumn) {
	if change.Before == nil || change.Before.Definition == nil || change.After.Definition == nil {
		return nil, source
	}
	for _, before := range change.Before.Definition.GeneratedColumns {
		after := findElement(change.After.Definition.GeneratedColumns, before.HasNewExpression)
		if after == nil {
			continue
		}
		if column := cmp.Or(t.FindColumn(before.Name), t.FindColumn(after.Name)); column != nil && column.NeedsConfirmation(*after) {
			return column, *after
		}
	}
	if renames, _, isPossible := t.planGeneratedRenames(change); !isPossible {
		for _, after := range change.After.Definition.GeneratedColumns {
			isRenamed := slices.ContainsFunc(renames, func(names [2]string) bool { return names[1] == after.Name })
			if column := t.FindColumn(after.Name); isRenamed && column != nil && column.NeedsConfirmation(after) {
				return column, after
			}
		}
	}
	for _, added := range listNewGeneratedColumns(change) {
		column, index := t.FindColumn(added.Name), change.Before.Table.FindColumn(added.Name)
		wasPublished := index >= 0 && slices.Contains(change.DroppedColumns, change.Before.Table.Columns[index].Number)
		wasGenerated := slices.ContainsFunc(change.Before.Definition.GeneratedColumns, func(before schema.GeneratedColumn) bool { return before.Name == added.Name })
		if column != nil && (column.IsDropped || wasPublished && !column.IsGenerated ||
			wasGenerated && column.NeedsConfirmation(added)) {
			return column, added
		}
	}
	return nil, source
}

// FindOverriddenColumn is FindReplacedColumn for a new partition that does not inherit the expression of ancestor, which t follows.
func (t *Table) FindOverriddenColumn(partition, ancestor *schema.SliceTable) (*Column, schema.GeneratedColumn) {
	source, isFound := partition.FindOwnExpression(ancestor)
	if column := t.FindColumn(source.Name); isFound && column != nil && column.NeedsConfirmation(source) {
		return column, source
	}
	return nil, source
}

// GetOwnerColumnID identifies the column in the table Owner.
func (c *Column) GetOwnerColumnID() store.ColumnID {
	return store.ColumnID{Table: c.OwnerOID, Number: c.OwnerNumber}
}

// NeedsConfirmation reports whether a generated column may compute other values than source, by what an operator has confirmed.
func (c *Column) NeedsConfirmation(source schema.GeneratedColumn) bool {
	return c.IsGenerated && !slices.Contains(c.ConfirmedExpressions, store.SourceExpression{Number: source.Number, OID: source.ExpressionOID})
}

func (g *Generator) followDrop(table *Table, column *Column) {
	if g.FollowsAll || column.IsVirtual {
		statement := g.addStatement("ALTER TABLE %s DROP COLUMN %s", column.Owner, column.quoteName())
		statement.HierarchyRoot, statement.Subject = column.Owner, column.getSubject()
		statement.RemovedColumn = column.describeRemoval()
	} else {
		g.retireColumn(table, column)
		g.addInternalStatement(store.GetSourceDropSQL(store.ColumnID{Table: table.OID, Number: column.Number}))
	}
}

func (g *Generator) retireColumn(table *Table, column *Column) {
	if column.IsDropped {
		g.dropNotNull(table, column) // the change of another partition has retired it
		return
	}
	firstIndex := len(g.Statements)
	for index := range table.Constraints {
		if constraint := &table.Constraints[index]; slices.Contains(constraint.Columns, column.Name) {
			g.dropConstraint(table, constraint)
		}
	}
	switch {
	case column.IsGenerated:
		removal := column.describeRemoval()
		removal.IsExpressionOnly = true
		g.alterColumn(column, "DROP EXPRESSION").RemovedColumn = removal
	case column.IsIdentity:
		g.dropIdentity(column)
	case column.HasDefault:
		g.alterColumn(column, "DROP DEFAULT")
	}
	g.permitMissingPrivilege(firstIndex)
	if column.UnconstrainedType != "" {
		g.ReplaceTypes(column.UnconstrainedType, column)
	}
	firstIndex = len(g.Statements)
	if g.dropNotNull(table, column); column.HasDefault {
		g.permitMissingPrivilege(firstIndex)
	}
	g.recordFormerName(column, true)
	g.RetiredColumns = append(g.RetiredColumns, column.GetOwnerColumnID())
}

// ReplaceTypes frees columns from their types, unless a view or a missing privilege prevents that.
func (g *Generator) ReplaceTypes(typeSQL string, columns ...*Column) {
	for _, column := range columns {
		statement := g.alterColumn(column, "TYPE "+typeSQL)
		statement.ScannedTable, statement.IgnoredStates = column.OwnerOID, []string{sqlconn.CodeInsufficientPrivilege, stateNotSupported}
		statement.ConvertedColumns = []int16{column.OwnerNumber}
	}
}

// ListRowTypeColumns returns the columns for source that have the row type of a table, as in the log of pg_repack. With
// needsOtherFields, it omits those whose table has exactly the publisher's columns.
func (c *Catalog) ListRowTypeColumns(source *schema.Table, needsOtherFields bool) (columns []*Column) {
	for _, published := range source.Columns {
		rowType := published.Type
		if rowType.Kind == schema.KindArray {
			rowType = rowType.Element
		}
		existing, column := c.Types[rowType.GetName()], c.Tables[source.Name].FindColumn(published.Name)
		if existing == nil || existing.Kind != schema.KindPseudo || column == nil || !slices.Contains(column.ContainedTypes, existing.OID) {
			continue
		}
		fields := slices.DeleteFunc(slices.Clone(rowType.Fields), func(field schema.Field) bool { return field.Type == nil })
		if !needsOtherFields || !slices.EqualFunc(existing.Fields, fields, func(name string, field schema.Field) bool { return name == field.Name }) {
			columns = append(columns, column)
		}
	}
	return columns
}

func (g *Generator) dropIdentity(column *Column) {
	if column.IsIdentity {
		g.alterColumn(column, "DROP IDENTITY IF EXISTS")
	}
}

// releaseColumnName retires and renames a column that is no longer published.
func (g *Generator) releaseColumnName(table *Table, column *Column) {
	wasDropped := column.IsDropped
	g.retireColumn(table, column)
	g.requireNoReaders(column, nil)
	// A column that another table of the hierarchy still receives must keep its name.
	if statement := g.renameRetiredColumn(table, column); wasDropped {
		statement.RetiredColumn = statement.RemovedColumn.Name
	}
}

func (g *Generator) renameRetiredColumn(table *Table, column *Column) *Statement {
	removal, suffix := column.describeRemoval(), column.Number
	for table.FindColumn(FormatSuffixedName(removal.Name, "dropped", suffix)) != nil { // as after ExcludeChildren
		suffix++
	}
	column.Name = FormatSuffixedName(removal.Name, "dropped", suffix)
	statement := g.renameColumn(column, removal.Name, column.Name)
	removal.RetiredName, statement.RemovedColumn = column.Name, removal
	return statement
}

// recordFormerName precedes the rename or the retirement of a column.
func (g *Generator) recordFormerName(column *Column, isDropped bool) {
	column.IsDropped = isDropped
	g.addInternalStatement(store.GetFormerColumnSQL(column.OwnerOID, column.OwnerNumber, column.Name, isDropped))
}

// requireNoStaleReaders fails if a view reads a retired column that has had the name of one of published.
// The view was written for that name, and would silently return outdated values.
func (g *Generator) requireNoStaleReaders(table *Table, published ...schema.Column) {
	for index := range table.Columns {
		column := &table.Columns[index]
		reusedNames := slices.DeleteFunc(slices.Clone(column.FormerNames), func(name string) bool {
			return name == column.Name || !slices.ContainsFunc(published, func(other schema.Column) bool { return other.Name == name })
		})
		if column.IsDropped && len(reusedNames) > 0 {
			g.requireNoReaders(column, reusedNames)
		}
	}
}

func (g *Generator) requireNoReaders(column *Column, formerNames []string) {
	subject := column.getSubject()
	subject.FormerNames, column.FormerNames = formerNames, nil
	g.Checks = append(g.Checks, Statement{SQL: store.GetColumnReleaseSQL(column.OwnerOID, column.OwnerNumber), Subject: subject})
}

// retireLeftovers removes the constraints that a table has from an earlier time in the slice, or from a dropped
// table of the same name, unless the publisher's rows are known to satisfy them.
func (g *Generator) retireLeftovers(change *schema.TableChange, table *Table) {
	after := change.After
	var keyColumns []string
	for _, index := range table.Indexes {
		isLocal := slices.ContainsFunc(index.Columns, func(name string) bool {
			column := table.FindColumn(name)
			return column != nil && !table.IsColumnReplicated(column)
		})
		// The subscriber's owner may have given the same table a key that the publisher lacks.
		wasSatisfied := table.Follows(after.Table.OID) &&
			!slices.ContainsFunc(index.Columns, func(name string) bool { return after.Table.FindColumn(name) < 0 })
		switch {
		case !index.IsPrimary:
		case isLocal || wasSatisfied || table.IsPartition || after.Definition == nil || hasUniqueIndex(after, index.Columns):
			keyColumns = index.Columns
		default:
			g.dropIndex(table, index)
		}
	}
	for _, column := range table.Columns {
		index := after.Table.FindColumn(column.Name)
		mayBeNull := index < 0 && !column.HasDefault ||
			index >= 0 && change.Rows == schema.RowsCreated && after.Definition != nil && !isNotNull(after, after.Table.Columns[index].Number)
		if mayBeNull && table.IsColumnReplicated(&column) && !slices.Contains(keyColumns, column.Name) {
			g.dropNotNull(table, &column)
		}
	}
}
