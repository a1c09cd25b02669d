package copysource

import (
	"slices"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/entry"
	"pgfanout/internal/format/schema"
	"pgfanout/internal/publication"
	"pgfanout/internal/relay/stream"
)

// newDeliveredRemover returns a MessageHandler that passes log messages without the row changes that filter, which it advances,
// delivers. The skipped entries deliver those of a copied table until it takes the name under which it is copied.
func newDeliveredRemover(filter *publication.Filter, next stream.MessageHandler) stream.MessageHandler {
	return newRowRemover(filter.ReceivesTable, func(dst []byte, message entry.Message) (_ []byte, err error) {
		if message.GetKind() == entry.MessageSchema {
			_, err = filter.ListTargetChanges(message)
		}
		return append(dst, message...), err
	}, next)
}

// newRowRemover returns a MessageHandler that omits the row changes of the tables for which isOmitted returns true.
// appendOther outputs the messages that are neither row changes nor descriptors.
func newRowRemover(isOmitted func(pg.OID) bool, appendOther func([]byte, entry.Message) ([]byte, error), next stream.MessageHandler) stream.MessageHandler {
	oids := map[schema.TableID]pg.OID{}
	hasOmittedTable := func(id schema.TableID) bool { return isOmitted(oids[id]) }
	return stream.NewTransform(func(dst, messages []byte) ([]byte, error) {
		err := entry.ForEachMessage(messages, func(message entry.Message) (err error) {
			switch message.GetKind() {
			case entry.MessageTable:
				table, err := entry.ParseSharedTable(message)
				if err != nil {
					return err
				}
				oids[table.ID] = table.OID
			case entry.MessageInsert, entry.MessageUpdate, entry.MessageDelete:
				if row, err := entry.ParseRow(message); err != nil || hasOmittedTable(row.Table) {
					return err
				}
			case entry.MessageTruncate:
				truncate, err := entry.ParseTruncate(message)
				if truncate.Tables = slices.DeleteFunc(truncate.Tables, hasOmittedTable); len(truncate.Tables) > 0 {
					dst = entry.AppendTruncate(dst, truncate)
				}
				return err
			default:
				dst, err = appendOther(dst, message)
				return err
			}
			dst = append(dst, message...)
			return nil
		})
		return dst, err
	}, next)
}
