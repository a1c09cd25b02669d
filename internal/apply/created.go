package apply

import "pgfanout/internal/format/entry"

// applyCreated empties the subscriber's table for one that the publisher has created, since it may
// hold the rows of a dropped table of that name. A missing table is reported at its first row.
func (w *entryWriter) applyCreated(message entry.Message) error {
	created, err := entry.ParseCreated(message)
	if err != nil {
		return err
	}
	table, err := w.locateRows(created.Table)
	if table == nil {
		return err
	}
	if err = w.requireReplaceable(table); err != nil {
		return err
	}
	if !created.IsExact {
		return newBlockedError("table %s is new on the publisher but has rows on the subscriber; they are not deleted automatically, "+
			"because not all changes are published: move them to another table, or run `%s` to replace them",
			created.Table, w.getResyncCommand(created.Table))
	}
	w.writer.Conn.Queue("DELETE FROM " + table.GetSQLName())
	return nil
}
