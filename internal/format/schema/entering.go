package schema

import "slices"

// A table that enters the slice with rows may have been in it before. The subscriber then compares its earlier version
// with the change, which therefore tells what the publisher lacks from what the slice omits.

// DescribeDroppedColumns sets DroppedColumns in a change without Before, to the unused numbers of relation, which has all
// columns. The last element stands for every higher number too.
func (c *TableChange) DescribeDroppedColumns(relation *Table) {
	number := int16(1)
	for _, column := range relation.Columns {
		for ; number < column.Number; number++ {
			c.DroppedColumns = append(c.DroppedColumns, number)
		}
		number++
	}
	c.DroppedColumns = append(c.DroppedColumns, number)
}

// HideNotNullColumns negates the elements of NotNullColumns, so that no statement creates those constraints.
func (d *Definition) HideNotNullColumns() {
	d.NotNullColumns = slices.Clone(d.NotNullColumns)
	for index, number := range d.NotNullColumns {
		d.NotNullColumns[index] = -number
	}
}

// CompareWithEarlier takes a change without Before, and returns the change from an earlier version of its table.
func (c *TableChange) CompareWithEarlier(earlier *SliceTable) *TableChange {
	result := &TableChange{Before: earlier, After: new(*c.After), Rows: RowsCopied, IsListed: c.IsListed, IsPartitioned: c.IsPartitioned}
	if c.After.Definition != nil {
		result.After.Definition = new(*c.After.Definition)
		result.After.Definition.NotNullColumns = nil
		for _, number := range c.After.Definition.NotNullColumns {
			result.After.Definition.NotNullColumns = append(result.After.Definition.NotNullColumns, max(number, -number))
		}
		// A relay that does not describe dropped columns omits the hidden constraints.
		if len(c.DroppedColumns)+len(c.After.Definition.NotNullColumns) == 0 && earlier.Definition != nil {
			result.After.Definition.NotNullColumns = earlier.Definition.NotNullColumns
		}
	}
	for _, column := range earlier.Table.Columns {
		if len(c.DroppedColumns) > 0 && slices.Contains(c.DroppedColumns, min(column.Number, slices.Max(c.DroppedColumns))) {
			result.DroppedColumns = append(result.DroppedColumns, column.Number)
		}
	}
	return result
}

// SetFormerTarget stores in the change of a new unpublished parent the last version in which that table received rows itself.
func (c *TableChange) SetFormerTarget(version *SliceTable) {
	c.Members = []TableChange{{Before: version, After: version, Rows: RowsInPartitions}}
}

// GetFormerTarget returns the version of SetFormerTarget, or nil.
func (c *TableChange) GetFormerTarget() *SliceTable {
	if len(c.Members) != 1 || c.Members[0].Rows != RowsInPartitions {
		return nil
	}
	return c.Members[0].Before
}
