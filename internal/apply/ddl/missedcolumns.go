package ddl

import (
	"slices"

	"pgfanout/internal/format/schema"
)

// The methods of this file take the result of schema.TableChange.CompareWithEarlier for a table that returns to the slice.
// Its copy follows, and replaces the values of all published columns.

// HasMissedColumnChange reports whether change drops or renames a column.
func HasMissedColumnChange(change *schema.TableChange) bool {
	return len(change.DroppedColumns) > 0 || slices.ContainsFunc(change.After.Table.Columns, func(after schema.Column) bool {
		before := findEarlierColumn(change, after)
		return before != nil && before.Name != after.Name
	})
}

// InferEarlierVersion returns version with the recorded names of those columns that the table lacks, unless version has such a name too.
func (t *Table) InferEarlierVersion(version *schema.SliceTable) *schema.SliceTable {
	earlier := *version.Table
	earlier.Columns = slices.Clone(earlier.Columns)
	for index, published := range earlier.Columns {
		column := t.findCounterpart(earlier.OID, published.Number, published.Name)
		if column != nil && t.FindColumn(published.Name) == nil && earlier.FindColumn(column.Name) < 0 && version.Table.FindColumn(column.Name) < 0 {
			earlier.Columns[index].Name = column.Name
		}
	}
	return &schema.SliceTable{Table: earlier.Seal()}
}

// SelectColumns returns change without those columns of Before that have no counterpart, a retired one, or one that isSelected rejects.
func (t *Table) SelectColumns(change *schema.TableChange, isSelected func(*Column) bool) *schema.TableChange {
	selected, before := *change, *change.Before.Table
	before.Columns = slices.DeleteFunc(slices.Clone(before.Columns), func(published schema.Column) bool {
		column := t.findCounterpart(before.OID, published.Number, published.Name)
		return column == nil || column.IsDropped || !isSelected(column)
	})
	selected.Before = &schema.SliceTable{Table: before.Seal()}
	return &selected
}

// DropMissedColumns drops the dropped columns with FollowsAll. It keeps one that the subscriber's objects use, or whose name
// a new column has, which then replaces its values.
func (g *Generator) DropMissedColumns(change *schema.TableChange) {
	table, after := g.Catalog.Tables[change.After.Table.Name], change.After.Table
	for _, before := range change.Before.Table.Columns {
		column := table.findCounterpart(after.OID, before.Number, before.Name)
		if !g.FollowsAll || column == nil || !slices.Contains(change.DroppedColumns, before.Number) {
			continue
		}
		if index := after.FindColumn(column.Name); index < 0 || !change.IsColumnNew(after.Columns[index].Number) && hasUnpublishedValues(change, table, column) {
			g.followDrop(table, column)
			g.Statements[len(g.Statements)-1].IgnoredStates = []string{classAccessRuleViolation, stateDependentObjects}
		}
	}
}
