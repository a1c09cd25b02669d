package decode

import (
	"slices"

	"pgfanout/internal/base/largerow"
	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/entry"
	"pgfanout/internal/format/schema"
)

// maxUnpublishedRowSize is the size of the largest row of an unpublished table that is retained.
const maxUnpublishedRowSize = largerow.MinSize - 1

// unpublishedRows describes a transaction's rows of the tables that no publication contained when they
// were written. They are needed only if a table is published before the transaction commits, so:
//
//   - Beyond limits.maxUnpublishedSize they are discarded. If such a table is published at the commit, the entry
//     reports it as rewritten, and subscribers copy it.
//   - A Prepare entry has them in a row file, which is released at the verdict unless a table was published meanwhile.
type unpublishedRows struct {
	size          int64    // of the retained messages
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
func (d *Decoder) markDiscardedTables(t *transaction, change *schema.Change) *schema.Change {
	for _, oid := range t.unpublished.discardedOIDs {
		if relation, err := d.mirror.ResolveOID(oid, t.xid); err != nil || relation.Table == nil || !d.mirror.IsPublishedFor(oid, t.xid) {
			continue
		}
		if change == nil {
			change = &schema.Change{Publications: d.mirror.GetPublications()}
		}
		change.Created = slices.DeleteFunc(change.Created, func(created pg.OID) bool { return created == oid })
		change.Refills = slices.DeleteFunc(change.Refills, func(refill schema.Refill) bool { return refill.Table == oid })
		if !slices.Contains(change.Rewritten, oid) {
			change.Rewritten = append(change.Rewritten, oid)
		}
	}
	return change
}

// separateUnpublishedRows prepares t.changes for the Prepare entry that ends at endLSN: it moves the rows of
// unpublished tables to a row file, and removes the remaining rows of discarded tables.
func (d *Decoder) separateUnpublishedRows(t *transaction, endLSN pg.LSN) error {
	var separated buffer
	var file *spillFile
	var tables tableSet
	id := entry.RowFile{EndLSN: endLSN, Number: entry.UnpublishedFileNumber}
	d.blockScratch = d.blockScratch[:0]
	finishBlock := func() (err error) {
		if len(d.blockScratch) == 0 {
			return nil
		}
		if file == nil {
			if file, err = d.addRowFile(t); err != nil {
				return err
			}
		}
		block, err := d.writeBlock(t, file, id)
		if err != nil {
			return err
		}
		return d.buffers.write(&separated, entry.AppendRowBlock(nil, block))
	}
	err := d.visitCommittedMessages(t, func(message entry.Message) error {
		table := t.findRowTable(message)
		if table != nil && t.unpublished.isDiscarded(table.OID) {
			return nil
		}
		isMoved := table != nil && d.rowFileStore != nil && len(message) <= maxUnpublishedRowSize && !d.mirror.IsPublishedFor(table.OID, t.xid)
		if !isMoved || int64(len(d.blockScratch)) >= d.limits.blockSize {
			if err := finishBlock(); err != nil {
				return err
			}
		}
		if !isMoved {
			return d.buffers.write(&separated, message)
		}
		tables.add(table)
		d.blockScratch = append(d.blockScratch, message...)
		return nil
	})
	if err == nil {
		err = finishBlock()
	}
	d.buffers.reset(&t.changes)
	t.changes = separated
	if err != nil || file == nil {
		return err
	}
	t.unpublished.fileLSN = endLSN
	for _, table := range tables.list {
		t.unpublished.fileOIDs = append(t.unpublished.fileOIDs, table.OID)
	}
	return d.linkRowFile(file, id)
}

// retainPublishedRows keeps the row files of prepared transactions whose tables a schema change has published.
func (d *Decoder) retainPublishedRows() {
	for _, t := range d.transactions.list {
		if slices.ContainsFunc(t.unpublished.fileOIDs, d.mirror.IsPublished) {
			t.unpublished.fileOIDs = nil
		}
	}
}

// releaseUnpublishedRows follows the verdict of t. From then on the log lacks its changes of unpublished tables.
func (d *Decoder) releaseUnpublishedRows(t *transaction, isCommitted bool) {
	if len(t.unpublished.fileOIDs) > 0 {
		d.rowFileStore.ReleaseUnpublishedRows(t.unpublished.fileLSN)
	}
	for _, oid := range slices.Concat(t.unpublished.fileOIDs, t.unpublished.discardedOIDs) {
		if isCommitted && !d.mirror.IsPublished(oid) {
			d.omitter.recentXIDs[oid] = append(d.omitter.recentXIDs[oid], t.xid)
		}
	}
}
