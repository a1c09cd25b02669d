package apply

import (
	"context"

	"pgfanout/internal/apply/store"
	"pgfanout/internal/apply/target"
	"pgfanout/internal/format/entry"
	"pgfanout/internal/format/schema"
)

// getSourceColumn returns the descriptor and the column that a message refers to.
func (w *entryWriter) getSourceColumn(id schema.TableID, columnIndex uint16) (*schema.Table, *schema.Column, error) {
	source := w.tables.sources[id]
	if source == nil || int(columnIndex) >= len(source.Columns) {
		return nil, nil, newSequenceError("a message for unknown column %d of table %x", columnIndex, id)
	}
	return source, &source.Columns[columnIndex], nil
}

// applyAdded records the column that received a prepared transaction's values. The verdict has not
// run yet, so that transaction's lock on the table has kept the column from being replaced.
func (w *entryWriter) applyAdded(message entry.Message) error {
	added, err := entry.ParseAdded(message)
	if err != nil {
		return err
	}
	source, column, err := w.getSourceColumn(added.Table, added.ColumnIndex)
	if err != nil {
		return err
	}
	clear(w.tables.prefetched) // isRecorded may change
	return w.runWithTimeout(func(ctx context.Context) error {
		tableOID, number, err := target.LocateColumn(ctx, w.store.Conn, source.Name, column.Name)
		if number != 0 {
			_, err = w.store.Conn.Exec(ctx, w.store.ID.GetColumnNumbersSQL(tableOID, source.OID, store.ColumnNumbers{column.Number: number}))
		}
		return err
	})
}

// getColumnNumbersSQL returns the statement that records which columns receive a table's values.
func (w *entryWriter) getColumnNumbersSQL(table *target.Table) string {
	numbers := store.ColumnNumbers{}
	for index, column := range table.Source.Columns {
		numbers[column.Number] = table.Columns[index].Number
	}
	return w.store.ID.GetColumnNumbersSQL(table.OID, table.Source.OID, numbers)
}

func (w *entryWriter) readTableRecord(table *target.Table) (record store.TableRecord, err error) {
	err = w.runWithTimeout(func(ctx context.Context) error { record, err = w.store.ReadTableRecord(ctx, table.OID); return err })
	return record, err
}

// checkColumnNumbers refuses a column that has taken the name of the one with the replicated values,
// and records the columns that are new.
func (w *entryWriter) checkColumnNumbers(table *target.Table) error {
	source := table.Source
	record, err := w.readTableRecord(table)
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
		// A record for an added column is that of a rolled-back PREPARE, whose attnums the publisher reuses.
		firstAddedNumber, hasAddedColumns := w.firstAddedNumbers[source.OID]
		isAdded := hasAddedColumns && column.Number >= firstAddedNumber
		// The current entry has truncated a locked table.
		if !isRecorded || isAdded || w.locked[source.Name] != nil {
			continue
		}
		if hasRows, err := w.hasRows(table); err != nil {
			return err
		} else if hasRows {
			return newBlockedError("column %q of table %s was replaced on the subscriber, so existing rows may lack its values; run `%s`, "+
				"or, if the column has the values, run this on the subscriber: %s",
				column.Name, source.Name, w.getResyncCommand(source.Name), w.store.ID.GetColumnResetSQL(table.OID))
		}
	}
	switch {
	case !hasChanged:
	case w.header.Kind == entry.Prepare:
		// A prepared transaction would keep the rows locked.
		err = w.runWithTimeout(func(ctx context.Context) error {
			_, err := w.store.Conn.Exec(ctx, w.getColumnNumbersSQL(table))
			return err
		})
	default:
		// If the entry fails, the operator may still replace a column that it adds.
		w.writer.Conn.Queue(w.getColumnNumbersSQL(table))
	}
	return err
}

func (w *entryWriter) applyFill(message entry.Message) error {
	fill, err := entry.ParseFill(message)
	if err != nil {
		return err
	}
	source, column, err := w.getSourceColumn(fill.Table, fill.ColumnIndex)
	if err != nil {
		return err
	}
	// The Fill messages of a table arrive in ascending order of attnum.
	if w.firstAddedNumbers[source.OID] == 0 {
		w.firstAddedNumbers[source.OID] = column.Number
	}
	table, err := w.getTable(fill.Table)
	if err != nil {
		return err
	}
	if err = w.sendPart(); err != nil {
		return err
	}
	return w.writer.WriteFill(table, int(fill.ColumnIndex), fill.Value)
}
