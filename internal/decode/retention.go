package decode

import (
	"cmp"
	"slices"

	"pgfanout/internal/base/largerow"
	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/entry"
	"pgfanout/internal/format/schema"
)

// maxUnpublishedRowSize is the size of the largest row of an unpublished table that is retained.
const maxUnpublishedRowSize = largerow.MinSize - 1

// The descriptors of unpublished tables count as their rows do, with their approximate size in memory. The
// first are free, so that a small Prepare entry needs no row file.
const (
	maxUncountedTableCount = 16
	descriptorMemoryFactor = 4
)

// unpublishedRows describes a transaction's rows of the tables that no publication contained when they
// were written. They are needed only if a table is published before the transaction commits, so:
//
//   - Beyond limits.maxUnpublishedSize they are discarded. If such a table is published at the commit, the entry
//     reports it as rewritten, and subscribers copy it.
//   - A Prepare entry has them in a row file, which is released at the verdict unless a table was published meanwhile.
type unpublishedRows struct {
	size          int64    // of the retained messages and descriptors
	discardedOIDs []pg.OID // sorted; the tables of which the transaction lacks rows
	// fileOIDs holds the tables in the row file of the Prepare entry that ends at fileLSN, until one is published.
	fileOIDs []pg.OID
	fileLSN  pg.LSN
}

func (u *unpublishedRows) isDiscarded(oid pg.OID) bool {
	if len(u.discardedOIDs) == 0 {
		return false
	}
	_, isFound := slices.BinarySearch(u.discardedOIDs, oid)
	return isFound
}

func (u *unpublishedRows) discardTable(oid pg.OID) {
	u.discardedOIDs = insertOID(u.discardedOIDs, oid)
}

// markDiscardedTables adds to change, which may be nil, that the published tables of which t lacks rows need a copy.
func (w *entryWriter) markDiscardedTables(t *transaction, change *schema.Change) *schema.Change {
	for _, oid := range t.unpublished.discardedOIDs {
		if relation, err := w.mirror.ResolveOID(oid, t.xid); err != nil || relation.Table == nil || !w.mirror.IsPublishedFor(oid, t.xid) {
			continue
		}
		if change == nil {
			change = &schema.Change{Publications: w.mirror.GetPublications()}
		}
		change.Created = slices.DeleteFunc(change.Created, func(created pg.OID) bool { return created == oid })
		change.TableRewrites = slices.DeleteFunc(change.TableRewrites, func(tableRewrite schema.TableRewrite) bool { return tableRewrite.Table == oid })
		change.Discarded = append(change.Discarded, oid)
		if !slices.Contains(change.Rewritten, oid) {
			change.Rewritten = append(change.Rewritten, oid)
		}
	}
	if change != nil {
		change.HasOrigins = !t.lacksOrigins
	}
	return change
}

// separateUnpublishedRows prepares t.changes for the Prepare entry that ends at endLSN: it moves the rows of
// unpublished tables to a row file, and removes the remaining rows of discarded tables.
func (w *rowFileWriter) separateUnpublishedRows(t *transaction, subXIDs []pg.XID, endLSN pg.LSN) error {
	var separated buffer
	var file *spillFile
	var tables tableSet
	id := entry.RowFile{EndLSN: endLSN, Number: entry.UnpublishedFileNumber}
	w.blockScratch = w.blockScratch[:0]
	finishBlock := func() (err error) {
		if len(w.blockScratch) == 0 {
			return nil
		}
		if file == nil {
			if file, err = w.addRowFile(t); err != nil {
				return err
			}
		}
		block, err := w.writeBlock(t, file, id)
		if err != nil {
			return err
		}
		return w.transactions.buffers.write(&separated, entry.AppendRowBlock(nil, block))
	}
	err := w.transactions.visitCommittedMessages(t, subXIDs, false, func(position, message entry.Message) error {
		table := t.findRowTable(message)
		if table != nil && t.unpublished.isDiscarded(table.OID) {
			return nil
		}
		isMoved := table != nil && w.rowFileStore != nil && len(message) <= maxUnpublishedRowSize && !w.mirror.IsPublishedFor(table.OID, t.xid)
		if !isMoved || int64(len(w.blockScratch)) >= w.limits.blockSize {
			if err := finishBlock(); err != nil {
				return err
			}
		}
		if !isMoved {
			return cmp.Or(w.transactions.buffers.write(&separated, position), w.transactions.buffers.write(&separated, message))
		}
		tables.add(table)
		w.blockScratch = append(append(w.blockScratch, position...), message...)
		return nil
	})
	if err == nil {
		err = finishBlock()
	}
	w.transactions.buffers.reset(&t.changes)
	t.changes = separated
	if err != nil || file == nil {
		return err
	}
	t.unpublished.fileLSN = endLSN
	for _, table := range tables.list {
		t.unpublished.fileOIDs = append(t.unpublished.fileOIDs, table.OID)
	}
	return w.linkRowFile(file, id)
}

// retainPublishedRows keeps the row files of prepared transactions whose tables a schema change has published.
func (w *entryWriter) retainPublishedRows() {
	for _, t := range w.transactions.list {
		if slices.ContainsFunc(t.unpublished.fileOIDs, w.mirror.IsPublished) {
			t.unpublished.fileOIDs = nil
		}
	}
}

// releaseUnpublishedRows follows the commit or the verdict of t. From then on the log lacks its changes of unpublished tables.
func (w *entryWriter) releaseUnpublishedRows(t *transaction, isCommitted bool) {
	if len(t.unpublished.fileOIDs) > 0 {
		w.rowFiles.rowFileStore.ReleaseUnpublishedRows(t.unpublished.fileLSN)
	}
	for _, oid := range slices.Concat(t.unpublished.fileOIDs, t.unpublished.discardedOIDs) {
		if isCommitted && !w.mirror.IsPublished(oid) {
			w.omitter.recentXIDs[oid] = append(w.omitter.recentXIDs[oid], t.xid)
		}
	}
}
