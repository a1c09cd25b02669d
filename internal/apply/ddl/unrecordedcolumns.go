package ddl

import (
	"pgfanout/internal/apply/store"
	"pgfanout/internal/format/schema"
)

// ListUnrecordedColumns returns the missing records of t, which may be nil, if change renames a column and t still has all former names.
// The names do not show whether an operator has already exchanged them, so that needs a copy, and mayExchangeNames.
func (t *Table) ListUnrecordedColumns(change *schema.TableChange, mayExchangeNames bool) store.ColumnNumbers {
	// In a table that awaits a copy, a column without a record among others can have the subscriber's own values.
	isCopied := change.Rows == schema.RowsCopied && t != nil && len(t.Records) == 0
	if !t.Follows(change.GetTableOID()) || !t.IsReplicated || change.Rows != schema.RowsKept && !isCopied {
		return nil
	}
	numbers, needsRecords := store.ColumnNumbers{}, false
	for _, before := range change.Before.Table.Columns {
		if index := change.After.Table.FindColumnByNumber(before.Number); index >= 0 && change.After.Table.Columns[index].Name != before.Name {
			// See ListOccupiedRenames.
			if newName := change.After.Table.Columns[index].Name; !isCopied && t.FindColumn(newName) != nil && change.Before.Table.FindColumn(newName) < 0 {
				return nil
			}
			needsRecords = needsRecords || isCopied && mayExchangeNames || change.After.Table.FindColumn(before.Name) < 0
		}
		if _, isRecorded := t.Records[change.GetTableOID()][before.Number]; isRecorded {
			continue
		}
		column := t.FindColumn(before.Name)
		if column == nil || t.HasColumnRecord(column) {
			return nil
		}
		numbers[before.Number] = column.Number
	}
	if !needsRecords {
		return nil
	}
	return numbers
}
