package apply

import (
	"context"
	"slices"

	"pgfanout/internal/apply/target"
	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/entry"
	"pgfanout/internal/format/schema"
)

// applyRenamed checks that the subscriber's column of the new name has the values of the old one.
// If it may not, the session restarts before the entry, with the table awaiting a copy.
func (w *entryWriter) applyRenamed(message entry.Message) error {
	renamed, err := entry.ParseRenamed(message)
	if err != nil {
		return err
	}
	source := w.tables.sources[renamed.Table]
	if source == nil {
		return newSequenceError("a renamed column of table %x without its descriptor", renamed.Table)
	}
	// A table without rows lacks no value.
	if table, err := w.locateRows(source.Name); table == nil {
		return err
	}
	return w.runWithTimeout(func(ctx context.Context) error {
		isComplete, err := w.checkRenamedColumn(ctx, source, renamed)
		if err != nil || isComplete {
			return err
		}
		if !renamed.IsExact {
			return newBlockedError("the publisher renamed column %q of table %s to %q, and the subscriber's column %[3]q may lack its values: "+
				"drop that column and run RENAME COLUMN instead, or run `%s`, which also deletes the rows that only the subscriber has; "+
				"if the column has the values, skip the transaction", renamed.OldName, source.Name, renamed.NewName, w.getResyncCommand(source.Name))
		}
		return w.recordPendingCopy(entry.CopyRequired{Table: source.Name, Reason: "a renamed column may lack its values on the subscriber"})
	})
}

// checkRenamedColumn reports whether the subscriber's column of the new name is known to be the one
// that received the values.
func (w *entryWriter) checkRenamedColumn(ctx context.Context, source *schema.Table, renamed entry.Renamed) (isComplete bool, err error) {
	tableOID, number, err := target.LocateColumn(ctx, w.store.Conn, source.Name, renamed.NewName)
	if err != nil {
		return false, err
	}
	if number == 0 {
		return false, newBlockedError("column %q of table %s does not exist on the subscriber, because the publisher renamed it; "+
			"run ALTER TABLE %s RENAME COLUMN %s TO %s",
			renamed.NewName, source.Name, source.Name.Quote(), pg.QuoteIdentifier(renamed.OldName), pg.QuoteIdentifier(renamed.NewName))
	}
	record, err := w.store.ReadTableRecord(ctx, tableOID)
	return slices.ContainsFunc(source.Columns, func(column schema.Column) bool {
		return column.Name == renamed.NewName && record.Columns[source.OID][column.Number] == number
	}), err
}
