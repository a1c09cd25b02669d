package apply

import (
	"slices"

	"pgfanout/internal/apply/ddl"
	"pgfanout/internal/config"
	"pgfanout/internal/format/entry"
	"pgfanout/internal/format/schema"
)

// reconcileTables gives the tables of a copy without a position what they lack of the publisher's definitions.
// No stream has delivered the schema changes before such a copy. A missing partition or enum label shows only
// when a row is rejected, so the first attempt considers only the tables that could not be mapped.
// A copy with a position needs this only if the relay could not send the entries that its stream skipped.
func (w *entryWriter) reconcileTables() error {
	if w.copy.settings.Generation != 0 && !w.copy.hasEntryFailed || w.schema.subscription.GetSchemaChanges() == config.SchemaChangesNone {
		return nil
	}
	w.writer.Conn.ParseUnnamed(w.copy.staged.GetLockSQL(w.copy.mayLackPartition))
	w.writer.Conn.QueueUnnamed()
	messages := w.copy.staged.ListDefinitions(w.copy.hasEntryFailed)
	var missedChanges []schema.TableChange
	for _, message := range messages {
		changes, err := entry.ParseSchemaChange(message)
		for index := 0; err == nil && index < len(changes); index++ {
			missedChanges, err = w.appendMissedChange(missedChanges, changes[index])
		}
		if err != nil {
			return err
		}
	}
	// The tables of a hierarchy share their columns, so one message must rename them.
	if missedChanges != nil {
		messages = slices.Insert(slices.Clone(messages), 0, entry.AppendSchemaChange(nil, missedChanges))
	}
	for _, message := range messages {
		if err := w.applySchemaChange(message); err != nil {
			return err
		}
	}
	return nil
}

// appendMissedChange appends the change, if any, that renames the columns which received the publisher's values under other names. If a row
// has found no partition, that also adds the publisher's partitions to a table that has none of them.
func (w *entryWriter) appendMissedChange(missedChanges []schema.TableChange, change schema.TableChange) ([]schema.TableChange, error) {
	var table *ddl.Table
	err := w.queryTransaction(func() (err error) {
		table, err = newDDLRunner(w, &change).readTable(&change)
		return err
	})
	if table == nil {
		return missedChanges, err
	}
	before := *change.After.Table
	before.Columns = slices.Clone(before.Columns)
	receivers := map[string]int16{} // the publisher's number, by the name of the column that has its values
	for index, published := range before.Columns {
		for _, column := range table.Columns {
			if column.Number == table.Records[before.OID][published.Number] {
				before.Columns[index].Name = column.Name
				receivers[column.Name] = published.Number
			}
		}
	}
	// A column that has taken the former name of another is new.
	before.Columns = slices.DeleteFunc(before.Columns, func(column schema.Column) bool {
		number, isTaken := receivers[column.Name]
		return isTaken && number != column.Number
	})
	change.Before = &schema.SliceTable{Table: before.Seal(), Definition: change.After.Definition}
	if before.ID == change.After.Table.ID && (!w.copy.mayLackPartition || len(change.Partitions) == 0) {
		return missedChanges, nil
	}
	return append(missedChanges, change), nil
}
