package apply

import (
	"context"

	"pgfanout/internal/apply/store"
	"pgfanout/internal/apply/target"
	"pgfanout/internal/format/entry"
	"pgfanout/internal/format/schema"
)

// getSourceColumn returns the descriptor and the column that a message refers to.
func (s *session) getSourceColumn(id schema.TableID, columnIndex uint16) (*schema.Table, *schema.Column, error) {
	source := s.sources[id]
	if source == nil || int(columnIndex) >= len(source.Columns) {
		return nil, nil, newSequenceError("a message for unknown column %d of table %x", columnIndex, id)
	}
	return source, &source.Columns[columnIndex], nil
}

// applyAdded records the column that received a prepared transaction's values. The verdict has not
// run yet, so that transaction's lock on the table has kept the column from being replaced.
func (s *session) applyAdded(message entry.Message) error {
	added, err := entry.ParseAdded(message)
	if err != nil {
		return err
	}
	source, column, err := s.getSourceColumn(added.Table, added.ColumnIndex)
	if err != nil {
		return err
	}
	clear(s.prefetched) // isRecorded may change
	return s.runWithTimeout(func(ctx context.Context) error {
		tableOID, number, err := target.LocateColumn(ctx, s.store.Conn, source.Name, column.Name)
		if number != 0 {
			_, err = s.store.Conn.Exec(ctx, s.store.ID.GetColumnNumbersSQL(tableOID, source.OID, store.ColumnNumbers{column.Number: number}))
		}
		return err
	})
}

// getColumnNumbersSQL returns the statement that records which columns receive a table's values.
func (s *session) getColumnNumbersSQL(table *target.Table) string {
	numbers := store.ColumnNumbers{}
	for index, column := range table.Source.Columns {
		numbers[column.Number] = table.Columns[index].Number
	}
	return s.store.ID.GetColumnNumbersSQL(table.OID, table.Source.OID, numbers)
}

func (s *session) readTableRecord(table *target.Table) (record store.TableRecord, err error) {
	err = s.runWithTimeout(func(ctx context.Context) error { record, err = s.store.ReadTableRecord(ctx, table.OID); return err })
	return record, err
}

// checkColumnNumbers refuses a column that has taken the name of the one with the replicated values,
// and records the columns that are new.
func (d *directWriter) checkColumnNumbers(table *target.Table) error {
	source := table.Source
	record, err := d.readTableRecord(table)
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
		firstAddedNumber, hasAddedColumns := d.firstAddedNumbers[source.OID]
		isAdded := hasAddedColumns && column.Number >= firstAddedNumber
		// The current entry has truncated a locked table.
		if !isRecorded || isAdded || d.locked[source.Name] != nil {
			continue
		}
		if hasRows, err := d.hasRows(table); err != nil {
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
		err = d.runWithTimeout(func(ctx context.Context) error {
			_, err := d.store.Conn.Exec(ctx, d.getColumnNumbersSQL(table))
			return err
		})
	default:
		// If the entry fails, the operator may still replace a column that it adds.
		d.writer.Conn.Queue(d.getColumnNumbersSQL(table))
	}
	return err
}
