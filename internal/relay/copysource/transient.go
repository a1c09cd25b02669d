package copysource

import (
	"slices"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/entry"
	"pgfanout/internal/format/schema"
	"pgfanout/internal/relay/stream"
)

// transientTables has the tables that the entries which a held stream skips both create and drop. Those entries
// commit as one transaction, so no reader would see such a table, but each would occupy the subscriber's lock table.
type transientTables struct {
	isDropped map[pg.OID]bool // has a key for each created table
}

// newCollector returns the MessageHandler that finds the tables in the contents of the skipped entries. It disregards
// partitions and tables that are not fully published, whose rows a subscriber may be meant to keep.
func (t *transientTables) newCollector() stream.MessageHandler {
	t.isDropped = map[pg.OID]bool{}
	observeMessage := func(message entry.Message) error {
		if message.GetKind() != entry.MessageSchemaChange {
			return nil
		}
		changes, err := entry.ParseSchemaChange(message)
		for _, change := range changes {
			oid := change.GetTableOID()
			_, isCreated := t.isDropped[oid]
			switch {
			case !change.IsFullyPublished || len(change.Partitions) > 0:
				delete(t.isDropped, oid)
			case isCreated || change.Before == nil && change.Rows == schema.RowsCreated:
				t.isDropped[oid] = change.After == nil
			}
		}
		for _, change := range changes {
			for _, partition := range change.Partitions {
				delete(t.isDropped, partition.OID)
			}
		}
		return err
	}
	return func(messages []byte) error { return entry.ForEachMessage(messages, observeMessage) }
}

// newRemover returns a MessageHandler that passes those contents without the tables.
func (t *transientTables) newRemover(next stream.MessageHandler) stream.MessageHandler {
	return newRowRemover(func(oid pg.OID) bool { return t.isDropped[oid] }, func(dst []byte, message entry.Message) ([]byte, error) {
		if message.GetKind() != entry.MessageSchemaChange {
			return append(dst, message...), nil
		}
		changes, err := entry.ParseSchemaChange(message)
		if changes = slices.DeleteFunc(changes, func(change schema.TableChange) bool { return t.isDropped[change.GetTableOID()] }); len(changes) > 0 {
			dst = entry.AppendSchemaChange(dst, changes)
		}
		return dst, err
	}, next)
}
