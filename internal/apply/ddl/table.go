package ddl

import (
	"fmt"
	"slices"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/schema"
)

// AnyState matches every error in Statement.IgnoredStates.
const AnyState = ""

// The SQLSTATEs and classes that some statements ignore.
const (
	classIntegrityViolation  = "23"
	classAccessRuleViolation = "42"
	stateDuplicateRelation   = "42P07"
	stateOverlappingBounds   = "42P17"
	stateDependentObjects    = "2BP01"
	stateNotSupported        = "0A000"
)

// IsReadyForCopy reports whether a change only announces the copy of a table that needs no statement.
func (c *Catalog) IsReadyForCopy(change *schema.TableChange) bool {
	if change.Before != nil || change.Rows != schema.RowsCopied || c.Tables[change.After.Table.Name] == nil {
		return false
	}
	table := c.Tables[change.After.Table.Name]
	isTypeOutdated := func(t *schema.Type) bool {
		return c.bindings[t.OID] != c.Types[t.GetName()] || len(c.listMissingLabels(change.After, nil, t)) > 0 || c.hasMissedFieldRename(t) || c.hasMissedFieldMoves(t)
	}
	if slices.ContainsFunc(listUserTypes(change.After.Table), isTypeOutdated) || len(c.ListConversions(change)) > 0 || c.listColumnsWithMissedFields(change) != nil ||
		slices.ContainsFunc(change.After.Table.Columns, func(column schema.Column) bool { return table.LacksColumn(change, column) }) {
		return false
	}
	g := &Generator{Catalog: NewCatalog()}
	g.retireLeftovers(change, table)
	return len(g.Statements) == 0 && !slices.ContainsFunc(change.Partitions, func(partition schema.Partition) bool {
		member := c.Tables[partition.Name]
		return table.PartitionStrategy != 0 && (member == nil || !member.IsPartitionOf(table))
	})
}

// CreateTable creates a table that enters the slice or awaits a copy, without constraints.
// One that the subscriber has lost is not created, because it would lack its rows.
func (g *Generator) CreateTable(change *schema.TableChange) {
	after := change.After.Table
	if g.Catalog.Tables[after.Name] != nil || change.Rows == schema.RowsKept {
		return
	}
	g.createTypes(change.After, after.Columns...)
	g.createNamespace(after.Name.Namespace)
	g.addStatement("CREATE TABLE %s (%s)", after.Name.Quote(), joinFormatted(after.Columns, ", ", formatColumn)).CreatedTable = change
	g.Catalog.Types[after.Name] = &Type{Kind: schema.KindPseudo}
}

// Follows reports whether a table, which may be nil, is the subscription's counterpart of a table of the publisher.
// A dump and restore removes all Records, and earlier releases recorded no Ownership.PublisherOID.
func (t *Table) Follows(publisherOID pg.OID) bool {
	switch {
	case t == nil:
		return false
	case t.Ownership.PublisherOID != 0:
		return t.Ownership.PublisherOID == publisherOID
	}
	return t.Records[publisherOID] != nil || t.Ownership.IsOwned() && len(t.Records) == 0
}

// HasLocalStructure reports whether the subscriber's owner has added columns to a table that receives rows, or has
// partitioned it like the table of change.
func (t *Table) HasLocalStructure(change *schema.TableChange) bool {
	return t.IsReplicated && (slices.ContainsFunc(change.Partitions, t.HasKeyOf) ||
		slices.ContainsFunc(t.Columns, func(column Column) bool { return !t.IsColumnReplicated(&column) }))
}

// CanShareColumns reports whether the table has the columns and types of source. It may have others of the subscriber's
// own if allowsLocal is set, except identity columns, which a partition cannot keep.
func (t *Table) CanShareColumns(source *schema.Table, allowsLocal bool) bool {
	return t.HasAllColumns(source) && !slices.ContainsFunc(t.Columns, func(column Column) bool {
		index := source.FindColumn(column.Name)
		return index < 0 && !t.IsColumnReplicated(&column) && (!allowsLocal || column.IsIdentity) || index >= 0 && !column.HasTypeOf(source.Columns[index])
	})
}

// HasAllColumns reports whether the table has a column for each of source.
func (t *Table) HasAllColumns(source *schema.Table) bool {
	return !slices.ContainsFunc(source.Columns, func(column schema.Column) bool { return t.FindColumn(column.Name) == nil })
}

// CanSucceed reports whether the table of a change only rebuilds the one that this table has followed: every
// published column already exists and was replicated, and a parent has the same key.
func (t *Table) CanSucceed(change *schema.TableChange) bool {
	if len(t.Ancestors) > 0 || !t.HasAllColumns(change.After.Table) {
		return false
	}
	if change.Parent != nil {
		return !t.IsReplicated && t.PartitionStrategy != 0 && !slices.ContainsFunc(change.Partitions, func(partition schema.Partition) bool { return !t.HasKeyOf(partition) })
	}
	return t.IsReplicated && (len(t.Records) == 0 ||
		!slices.ContainsFunc(change.After.Table.Columns, func(column schema.Column) bool { return !t.IsColumnReplicated(t.FindColumn(column.Name)) }))
}

// RetireDefinition prepares a retired table for the rows of its successor. The replicated columns lose their defaults,
// and the constraints that those rows are not known to satisfy.
func (g *Generator) RetireDefinition(table *Table, successor *schema.SliceTable) {
	if successor.Definition == nil {
		return
	}
	firstIndex := len(g.Statements)
	isLocal := func(name string) bool {
		column := table.FindColumn(name)
		return column != nil && successor.Table.FindColumn(name) < 0 && !table.IsColumnReplicated(column)
	}
	var keyColumns []string
	for _, constraint := range table.Constraints {
		if constraint.Kind != schema.ConstraintForeignKey && !slices.ContainsFunc(constraint.Columns, isLocal) && !table.isConstraintOf(successor, constraint) {
			g.dropConstraint(table, &constraint)
		} else if key := table.findPrimaryKey(); key != nil && key.OID == constraint.IndexOID {
			keyColumns = key.Columns
		}
	}
	for _, published := range successor.Table.Columns {
		column := table.FindColumn(published.Name)
		if g.dropIdentity(column); column.HasDefault && !column.IsIdentity && !column.IsGenerated {
			g.alterColumn(column, "DROP DEFAULT")
		}
		if !isNotNull(successor, published.Number) && !slices.Contains(keyColumns, published.Name) {
			g.dropNotNull(table, column)
		}
	}
	for index := firstIndex; index < len(g.Statements); index++ {
		g.Statements[index].IgnoredStates = []string{classAccessRuleViolation, stateDependentObjects}
	}
}

// isConstraintOf reports whether version enforces a unique or exclusion constraint of the table.
func (t *Table) isConstraintOf(version *schema.SliceTable, constraint Constraint) bool {
	if index := findElement(t.Indexes, func(index Index) bool { return index.OID == constraint.IndexOID && index.IsUnique }); index != nil && hasUniqueIndex(version, index.Columns) {
		return true
	}
	return constraint.Kind != schema.ConstraintCheck && slices.ContainsFunc(version.Definition.Constraints, func(published schema.Constraint) bool {
		return published.Name == constraint.Name && published.Kind == constraint.Kind
	})
}

// ReleaseName renames a table and its indexes, so that another table can take their names. It does not lock a parent.
func (g *Generator) ReleaseName(table *Table) {
	name := GetRetiredName(table.Name, table.OID).Name
	g.addStatement("ALTER TABLE %s RENAME TO %s", table.Name.Quote(), pg.QuoteIdentifier(name))
	for position, index := range table.Indexes {
		g.addStatement("ALTER INDEX %s RENAME TO %s", pg.QuoteIdentifier(table.Name.Namespace, index.Name), pg.QuoteIdentifier(fmt.Sprintf("%s_%d", name, position)))
	}
}

// DropTables drops tables in one statement, so that they may depend on each other.
func (g *Generator) DropTables(tables ...*Table) {
	if len(tables) > 0 {
		statement := g.addStatement("DROP TABLE %s", joinFormatted(tables, ", ", func(table *Table) string { return table.Name.Quote() }))
		for _, table := range tables {
			statement.DroppedTables = append(statement.DroppedTables, table.OID)
		}
	}
}

// RenameTables gives tables their new names, which may be the old names of others.
func (g *Generator) RenameTables(changes ...*schema.TableChange) {
	tables := g.Catalog.Tables
	var moves []move[schema.TableName]
	for _, change := range changes {
		if !change.IsRenamed() {
			continue
		}
		before := change.Before.Table
		copyReason := CopyReason{Change: change, Text: fmt.Sprintf("it was renamed from %s, and the subscriber's table of the new name may lack its rows", before.Name)}
		if table := tables[before.Name]; table.Follows(before.OID) {
			moves = append(moves, g.newTableMove(table, change.After.Table.Name, func() { g.addCopyReason(copyReason) }))
		} else if !tables[change.After.Table.Name].Follows(before.OID) {
			g.addCopyReason(copyReason)
		}
	}
	performMoves(moves, func(name schema.TableName) bool { return tables[name] != nil })
}

func (g *Generator) newTableMove(table *Table, newName schema.TableName, reportOccupied func()) move[schema.TableName] {
	return move[schema.TableName]{
		from: table.Name, to: newName, temporary: schema.TableName{Namespace: table.Name.Namespace, Name: getTemporaryName(table.OID)},
		rename: func(from, to schema.TableName) { g.renameObject("TABLE", from, to, table.OID) }, reportOccupied: reportOccupied,
	}
}
