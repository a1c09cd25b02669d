package apply

import (
	"context"

	"pgfanout/internal/apply/target"
	"pgfanout/internal/entry"
)

// applyCreated empties the subscriber's table for one that the publisher has created, since it may
// hold the rows of a dropped table of that name. A missing table is reported at its first row.
func (d *directWriter) applyCreated(message entry.Message) error {
	name, err := entry.ParseCreated(message)
	if err != nil {
		return err
	}
	return d.withTimeout(func(ctx context.Context) error {
		table, err := target.Locate(ctx, d.store.Conn, name)
		if table == nil {
			return err
		}
		err = d.requireReplaceable(ctx, []*target.Table{table})
		if err == nil {
			d.writer.Conn.Queue("DELETE FROM " + table.GetSQLName())
		}
		return err
	})
}
