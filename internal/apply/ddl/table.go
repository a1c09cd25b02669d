package ddl

import (
	"slices"

	"pgfanout/internal/format/schema"
)

// The SQLSTATEs and classes that some statements ignore.
const (
	classIntegrityViolation = "23"
	stateSyntaxError        = "42601"
	stateUndefinedObject    = "42704"
	stateDuplicateRelation  = "42P07"
	stateOverlappingBounds  = "42P17"
	stateLockNotAvailable   = "55P03"
	stateDependentObjects   = "2BP01"
	stateNotSupported       = "0A000"
)

// IsReadyForCopy reports whether a change only announces the copy of a table that needs no statement.
func (c *Catalog) IsReadyForCopy(change *schema.TableChange) bool {
	if change.Before != nil || change.Rows != schema.RowsCopied || c.Tables[change.After.Table.Name] == nil {
		return false
	}
	// The generator modifies its catalog.
	g := &Generator{Catalog: &Catalog{Namespaces: map[string]int{}, Types: map[schema.TableName]*Type{}, Tables: map[schema.TableName]*Table{}}}
	for _, t := range listUserTypes(change.After.Table) {
		if existing := c.Types[t.GetName()]; existing != nil {
			g.Catalog.Types[t.GetName()] = new(*existing)
		}
	}
	for _, partition := range change.Partitions {
		g.Catalog.Tables[partition.Name] = c.Tables[partition.Name]
	}
	table := *c.Tables[change.After.Table.Name]
	table.Columns = slices.Clone(table.Columns)
	g.Catalog.Tables[table.Name] = &table
	g.AddLabels(change)
	g.AlterColumns(change, false)
	g.CreatePartitions(change)
	return len(g.Statements) == 0
}

// CreateTable creates a table that enters the slice or awaits a copy, without constraints.
// One that the subscriber has lost is not created, because it would lack its rows.
func (g *Generator) CreateTable(change *schema.TableChange) {
	after := change.After.Table
	if g.Catalog.Tables[after.Name] != nil || change.Rows == schema.RowsKept {
		return
	}
	g.CreateTypes(change)
	g.createNamespace(after.Name.Namespace)
	command := "CREATE TABLE"
	for _, partition := range change.Partitions {
		if partition.Name == after.Name && g.Catalog.Tables[partition.Parent] != nil {
			g.createPartition(partition)
			command += " IF NOT EXISTS"
		}
	}
	g.addStatement("%s %s (%s)", command, after.Name.Quote(), joinFormatted(after.Columns, ", ", formatColumn))
	g.Catalog.Types[after.Name] = &Type{Kind: schema.KindPseudo}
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
		wasSatisfied := table.holdsRowsOf(after.Table.OID) &&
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
			g.dropNotNull(&column)
		}
	}
}
