package ddl

import (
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

// CreateTable creates a table that enters the slice or awaits a copy, without constraints, and reports whether
// it was missing. One that the subscriber has lost is not created, because it would lack its rows.
func (g *Generator) CreateTable(change *schema.TableChange) bool {
	after := change.After.Table
	if g.Catalog.Tables[after.Name] != nil || change.Rows == schema.RowsKept {
		return false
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
	return true
}

// retireLeftovers prepares the table of a dropped one for a new table of the same name.
func (g *Generator) retireLeftovers(change *schema.TableChange, table *Table) {
	if len(table.Records) == 0 || table.Records[change.After.Table.OID] != nil || change.After.Definition == nil {
		return
	}
	for _, index := range table.Indexes {
		if index.IsPrimary && !table.IsPartition && !isUniqueOn(change.After, index.Columns) {
			g.dropIndex(table, index)
		}
	}
	for _, column := range table.Columns {
		if change.After.Table.FindColumn(column.Name) < 0 && table.IsColumnReplicated(&column) && !column.HasDefault {
			g.dropNotNull(&column)
		}
	}
}
