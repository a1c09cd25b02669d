package publication

// ListUnlistedColumns returns the numbers of the existing columns that are not published.
func (t *Table) ListUnlistedColumns() (numbers []int16) {
	for _, column := range t.relation.Columns {
		if t.Table.FindColumnByNumber(column.Number) < 0 {
			numbers = append(numbers, column.Number)
		}
	}
	return numbers
}
