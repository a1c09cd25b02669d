package ddl

import (
	"slices"

	"pgfanout/internal/format/schema"
)

// DropMissedConstraints drops the constraints that a returning table had in change.Before, when it left the slice, and
// lacks in change.After. It keeps the keys, which nothing would replace, and without includesInherited what the table inherits.
func (g *Generator) DropMissedConstraints(change *schema.TableChange, includesInherited bool) {
	table := g.Catalog.Tables[change.After.Table.Name]
	change = &schema.TableChange{Before: selectComparableDefinition(change.Before, change.After), After: change.After}
	for _, index := range table.Indexes {
		if index.IsPrimary || index.IsIdentity {
			table.Constraints = slices.DeleteFunc(table.Constraints, func(constraint Constraint) bool { return constraint.IndexOID == index.OID })
		}
	}
	table.Constraints = slices.DeleteFunc(table.Constraints, func(constraint Constraint) bool { return constraint.IsInherited && !includesInherited })
	table.Indexes = slices.DeleteFunc(table.Indexes, func(index Index) bool { return index.IsPrimary || index.IsIdentity || !index.IsUnique })
	defer g.permitRemainingConstraints(len(g.Statements))
	g.followTableConstraints(change, table)
	g.dropIndexes(change, table)
	for _, after := range change.After.Table.Columns {
		column := table.findCounterpart(change.GetTableOID(), after.Number, after.Name)
		if column != nil && (column.OwnerOID == table.OID || includesInherited) && isRelaxed(change, after.Number) {
			g.dropNotNull(table, column)
		}
	}
}

// selectComparableDefinition returns before without what after may omit although the publisher still has it.
func selectComparableDefinition(before, after *schema.SliceTable) *schema.SliceTable {
	definition := *before.Definition
	isUnpublished := func(number int16) bool { return after.Table.FindColumnByNumber(number) < 0 }
	definition.Constraints = slices.DeleteFunc(slices.Clone(definition.Constraints), func(constraint schema.Constraint) bool {
		return constraint.Domain == 0 && (len(constraint.Columns) == 0 || slices.ContainsFunc(constraint.Columns, isUnpublished))
	})
	definition.Indexes = slices.DeleteFunc(slices.Clone(definition.Indexes), func(index schema.Index) bool { return slices.ContainsFunc(index.Columns, isUnpublished) })
	return &schema.SliceTable{Table: before.Table, Definition: &definition}
}

// DropMissedNotNull makes the named columns nullable, unless a key or a missing privilege prevents that.
func (g *Generator) DropMissedNotNull(table *Table, names []string) {
	defer g.permitRemainingConstraints(len(g.Statements))
	for _, name := range names {
		g.dropNotNull(table, table.FindColumn(name))
	}
}

// permitRemainingConstraints lets the statements from firstIndex on fail. The rows may well satisfy a constraint that has to stay.
func (g *Generator) permitRemainingConstraints(firstIndex int) {
	for index := firstIndex; index < len(g.Statements); index++ {
		g.Statements[index].IgnoredStates = []string{classAccessRuleViolation, stateDependentObjects}
	}
}
