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
	for _, message := range w.copy.staged.ListDefinitions(w.copy.hasEntryFailed) {
		changes, err := entry.ParseSchemaChange(message)
		for index := 0; err == nil && index < len(changes); index++ {
			err = w.reconcileExistingTable(changes[index])
		}
		if err == nil {
			err = w.applySchemaChange(message)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// reconcileExistingTable renames the columns that received the publisher's values under other names. If a row
// has found no partition, it also adds the publisher's partitions to a table that has none of them.
func (w *entryWriter) reconcileExistingTable(change schema.TableChange) error {
	var table *ddl.Table
	err := w.queryTransaction(func() (err error) {
		table, err = newDDLRunner(w, &change).readTable(&change)
		return err
	})
	if table == nil {
		return err
	}
	before := *change.After.Table
	before.Columns = slices.Clone(before.Columns)
	for index, published := range before.Columns {
		for _, column := range table.Columns {
			if column.Number == table.Records[before.OID][published.Number] {
				before.Columns[index].Name = column.Name
			}
		}
	}
	change.Before = &schema.SliceTable{Table: before.Seal(), Definition: change.After.Definition}
	if before.ID == change.After.Table.ID && (!w.copy.mayLackPartition || len(change.Partitions) == 0) {
		return nil
	}
	return w.applySchemaChange(entry.AppendSchemaChange(nil, []schema.TableChange{change}))
}
