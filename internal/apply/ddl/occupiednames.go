package ddl

import "pgfanout/internal/format/schema"

// OccupiedRename is the rename of Column to the name of the subscriber-only Occupant.
type OccupiedRename struct{ Column, Occupant *Column }

// ListOccupiedRenames returns those of change. t may be nil.
func (t *Table) ListOccupiedRenames(change *schema.TableChange) (renames []OccupiedRename) {
	for _, after := range change.After.Table.Columns {
		if before := findEarlierColumn(change, after); t != nil && before != nil && before.Name != after.Name && change.Before.Table.FindColumn(after.Name) < 0 {
			column, occupant := t.findCounterpart(change.GetTableOID(), before.Number, before.Name), t.FindColumn(after.Name)
			// Without a record, an operator may have renamed the column and added another, so only a copy makes a remedy safe.
			_, isRecorded := t.Records[change.GetTableOID()][before.Number]
			if column != nil && occupant != nil && !t.IsColumnReplicated(occupant) && (isRecorded || change.Rows == schema.RowsCopied && t.HasAllColumns(change.Before.Table)) {
				renames = append(renames, OccupiedRename{column, occupant})
			}
		}
	}
	return renames
}

// LacksUnrecordedColumn reports whether change, which is part of a copy, has added column in place of the publisher's column publisherNumber that t
// has already received. t may be nil. Without records an operator may have renamed that one, so the copy itself records the counterpart.
func (t *Table) LacksUnrecordedColumn(change *schema.TableChange, publisherNumber int16, column *Column) bool {
	return t != nil && t.IsReplicated && len(t.Records) == 0 && change.Rows == schema.RowsCopied && change.Before != nil &&
		!change.IsColumnNew(publisherNumber) && column.Number > t.GetLastColumnNumber()
}
