package apply

import (
	"context"

	"pgfanout/internal/apply/store"
	"pgfanout/internal/apply/target"
	"pgfanout/internal/entry"
)

// getColumnNumbersSQL returns the statement that records which columns receive a table's values.
func (s *session) getColumnNumbersSQL(table *target.Table) string {
	numbers := store.ColumnNumbers{}
	for index, column := range table.Source.Columns {
		numbers[column.Number] = table.Columns[index].Number
	}
	return s.store.ID.GetColumnNumbersSQL(table.OID, table.Source.OID, numbers)
}

// checkColumnNumbers refuses a column that has taken the name of the one with the replicated values,
// and records the columns that are new.
func (d *directWriter) checkColumnNumbers(ctx context.Context, table *target.Table) error {
	source := table.Source
	recorded, err := d.store.ReadColumnNumbers(ctx, table.OID, source.OID)
	if err != nil {
		return err
	}
	hasChanged := false
	for index, column := range source.Columns {
		number, isRecorded := recorded[column.Number]
		if number == table.Columns[index].Number {
			continue
		}
		hasChanged = true
		// A record for an added column is that of a rolled-back PREPARE, whose attnums the publisher reuses.
		firstAddedNumber, hasAddedColumns := d.firstAddedNumbers[source.OID]
		isAdded := hasAddedColumns && column.Number >= firstAddedNumber
		// The current entry has truncated a locked table.
		if !isRecorded || isAdded || d.locked[source.Name] != nil {
			continue
		}
		if hasRows, err := table.HasRows(ctx, d.store.Conn); err != nil {
			return err
		} else if hasRows {
			return newBlockedError("column %q of table %s was replaced on the subscriber, so existing rows may lack its values; run `%s`, "+
				"or, if the column has the values, run this on the subscriber: %s",
				column.Name, source.Name, d.getResyncCommand(source.Name), d.store.ID.GetColumnResetSQL(table.OID))
		}
	}
	switch {
	case !hasChanged:
	case d.header.Kind == entry.Prepare:
		// A prepared transaction would keep the rows locked.
		_, err = d.store.Conn.Exec(ctx, d.getColumnNumbersSQL(table))
	default:
		// If the entry fails, the operator may still replace a column that it adds.
		d.writer.Conn.Queue(d.getColumnNumbersSQL(table))
	}
	return err
}
