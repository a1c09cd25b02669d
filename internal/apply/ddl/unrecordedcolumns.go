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

// FindLastAmbiguousColumn returns the highest number among the columns that change renames and those that have their new names.
// It returns 0 if one of those names is free or that of a dropped column, which shows that t lacks the renames.
func (t *Table) FindLastAmbiguousColumn(change *schema.TableChange) (lastNumber int16) {
	for _, after := range change.After.Table.Columns {
		if before := findEarlierColumn(change, after); before != nil && before.Name != after.Name {
			column, occupant := t.findCounterpart(change.GetTableOID(), before.Number, before.Name), t.FindColumn(after.Name)
			if occupant == nil || occupant.IsDropped || DropsColumn(change, after.Name) {
				return 0
			} else if column != nil && column != occupant {
				lastNumber = max(lastNumber, column.Number, occupant.Number)
			}
		}
	}
	return lastNumber
}
