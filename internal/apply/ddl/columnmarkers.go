package ddl

import "pgfanout/internal/format/schema"

// FindShiftedColumn returns a column that has the name of one of version, and a lower number than the recorded counterpart, or nil.
// A restore has that effect on the columns after a dropped one. It returns nil unless t, which may be nil, has unverified records.
func (t *Table) FindShiftedColumn(version *schema.Table) *Column {
	if t == nil || !t.HasUnverifiedRecords {
		return nil
	}
	for _, published := range version.Columns {
		column, counterpart := t.FindColumn(published.Name), t.findCounterpart(version.OID, published.Number, published.Name)
		// If the counterpart has another published name, the columns have exchanged their names, or a later one is shifted too.
		if column != nil && column.Number < t.Records[version.OID][published.Number] && (counterpart == nil || version.FindColumn(counterpart.Name) < 0) {
			return column
		}
	}
	return nil
}

// ListRenamedColumns returns the former names of the columns that change renames.
func ListRenamedColumns(change *schema.TableChange) (formerNames []string) {
	if change.Before == nil {
		return nil
	}
	for _, names := range change.Before.Table.ListRenamedColumns(change.After.Table) {
		formerNames = append(formerNames, names[0])
	}
	return formerNames
}
