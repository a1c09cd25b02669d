package direct

import (
	"context"

	"pgfanout/internal/apply/store"
	"pgfanout/internal/apply/target"
	"pgfanout/internal/format/entry"
	"pgfanout/internal/format/failure"
)

// getColumnNumbersSQL returns the statement that records which columns receive a table's values.
func (w *entryWriter) getColumnNumbersSQL(table *target.Table) string {
	numbers := store.ColumnNumbers{}
	for index, column := range table.Source.Columns {
		numbers[column.Number] = table.Columns[index].Number
	}
	return w.Store.ID.GetColumnNumbersSQL(table.OID, table.Source.OID, numbers)
}

// checkColumnNumbers refuses a column that has taken the name of the one with the replicated values,
// and records the columns that are new.
func (w *entryWriter) checkColumnNumbers(table *target.Table) error {
	source := table.Source
	record, err := w.ReadTableRecord(table)
	if err != nil {
		return err
	}
	hasChanged := false
	for index, column := range source.Columns {
		number, isRecorded := record.Columns[source.OID][column.Number]
		if number == table.Columns[index].Number {
			continue
		}
		hasChanged = true
		// The current entry has truncated a locked table.
		if !isRecorded || w.locked[source.Name] != nil {
			continue
		}
		if hasRows, err := w.HasRows(table); err != nil {
			return err
		} else if hasRows {
			err = w.tables.RunWithTimeout(func(ctx context.Context) error {
				return w.tables.Store.MarkColumnReplaced(ctx, table.OID, source.OID, column.Number)
			})
			if err != nil {
				return err
			}
			return failure.New(failure.CodeReplacedColumn, "it was replaced on the subscriber, so existing rows may lack its values").
				WithTable(source.Name).WithColumn(column.Name).WithRepairSQL(w.Store.ID.GetColumnResetSQL(table.OID))
		}
	}
	switch {
	case !hasChanged:
	case w.header.Kind == entry.Prepare:
		// A prepared transaction would keep the rows locked.
		err = w.RunWithTimeout(func(ctx context.Context) error {
			_, err := w.Store.Conn.Exec(ctx, w.getColumnNumbersSQL(table))
			return err
		})
	default:
		// If the entry fails, the operator may still replace a column that it adds.
		w.writer.Conn.Queue(w.getColumnNumbersSQL(table))
	}
	return err
}
