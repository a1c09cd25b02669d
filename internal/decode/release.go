package decode

import (
	"pgfanout/internal/base/pg"
	"pgfanout/internal/decode/catalog"
	"pgfanout/internal/decode/wal"
	"pgfanout/internal/format/entry"
	"pgfanout/internal/format/schema"
)

// entryWriter outputs the entry of a transaction at the record that ends it.
type entryWriter struct {
	mirror         *catalog.Mirror
	transactions   *transactionStore
	rowFiles       *rowFileWriter
	limits         *limits
	transactionEnd *wal.TransactionEnd // the current record; read only
	output         *output
	omitter        omitter
	origins        *catalog.ReplicationOrigins
	// convertDeferredRow returns the message that replaces a deferred one.
	convertDeferredRow func(t *transaction, deferred entry.Message) ([]byte, error)
}

// releaseTransaction outputs the entry of the Commit or Prepare record that is in w.transactionEnd.
// A Commit entry without messages is omitted.
func (w *entryWriter) releaseTransaction(t *transaction, header *entry.Header, change *schema.Change) error {
	if header.Kind == entry.Commit && change == nil && w.omitter.omitsAll(t) {
		return nil // without reading its files, so damage to them is harmless
	}
	err := w.rowFiles.finishBlock(t)
	if err == nil && header.Kind == entry.Prepare && (t.unpublished.size > w.limits.maxInlineUnpublishedSize || len(t.unpublished.discardedOIDs) > 0) {
		err = w.rowFiles.separateUnpublishedRows(t, w.transactionEnd.SubXIDs, header.EndLSN)
	}
	if err != nil {
		return err
	}
	isBegun := false
	beginOnce := func() error {
		if isBegun {
			return nil
		}
		isBegun = true
		err := w.output.beginEntry(header, t.gid, change)
		for _, table := range t.tables.list {
			if err == nil && !w.omitter.isSelected(table.ID) {
				err = w.output.defineTable(table)
			}
		}
		if err != nil {
			return err
		}
		return w.writeTransactionAnnotations(t, header)
	}
	size := t.changes.getSize()
	isPlain := !t.hasWriterMessages && t.changes.spilledSize == 0 && size <= maxPendingSize && len(w.omitter.selected) == 0 && len(t.rowFiles) == 0 &&
		(t.unpublished.size == 0 || header.Kind == entry.Prepare)
	if header.Kind == entry.Prepare || change != nil || (isPlain && size > 0) {
		if err := beginOnce(); err != nil {
			return err
		}
	}
	if header.Kind == entry.Prepare {
		err = w.writePreparedSchema(t)
	}
	if err != nil {
		return err
	}
	if isPlain {
		err = w.output.reserveSpace(int(size))
		w.output.pending = t.changes.appendMemoryTo(w.output.pending)
	} else {
		acceptsRuns := len(w.omitter.selected) == 0
		err = w.transactions.visitCommittedMessages(t, w.transactionEnd.SubXIDs, acceptsRuns, func(position, message entry.Message) error {
			if w.omitter.omitMessage(unwrapRow(message)) {
				return nil
			}
			if err := beginOnce(); err != nil {
				return err
			}
			for _, id := range w.omitter.listSelectedTables(unwrapRow(message)) {
				if err := w.output.defineTable(t.tables.find(id)); err != nil {
					return err
				}
			}
			w.output.pending = append(w.output.pending, position...)
			return w.writeMessage(t, message, header.EndLSN)
		})
	}
	if err != nil || !isBegun {
		return err
	}
	return w.output.endEntry()
}

// writeMessage outputs a buffered message of the entry that ends at endLSN.
func (w *entryWriter) writeMessage(t *transaction, message entry.Message, endLSN pg.LSN) (err error) {
	switch message.GetKind() {
	case entry.MessageRowBlock:
		return w.rowFiles.releaseRowBlock(t, message, endLSN, w.output)
	case messageDeferredRow:
		if message, err = w.convertDeferredRow(t, message); err != nil {
			return err
		}
	default:
	}
	return w.output.writeMessages(message)
}

// writePreparedSchema outputs the schema under which the rows of a Prepare entry are read. The Schema
// message, which applies to all later entries, comes with the verdict.
func (w *entryWriter) writePreparedSchema(t *transaction) error {
	change := w.mirror.AddUnannouncedAncestors(w.markDiscardedTables(t, w.mirror.Prepare(t.xid)))
	if change == nil {
		return nil
	}
	if w.mirror.LacksBounds(t.xid) {
		change.Created = nil // see Decoder.extendVersion1Range
	}
	return w.output.writeMessages(entry.AppendPreparedSchema(nil, change))
}
