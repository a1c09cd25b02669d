package decode

import (
	"slices"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/decode/wal"
	"pgfanout/internal/format/entry"
	"pgfanout/internal/format/schema"
)

func (d *Decoder) decodeTransactionRecord(record *wal.Record) error {
	var kind entry.Kind
	switch record.GetOpcode() {
	case wal.OpcodeCommit:
		kind = entry.Commit
	case wal.OpcodePrepare:
		kind = entry.Prepare
	case wal.OpcodeCommitPrepared:
		kind = entry.CommitPrepared
	case wal.OpcodeAbortPrepared:
		kind = entry.RollbackPrepared
	case wal.OpcodeAbort:
	default:
		return nil
	}
	end := &d.transactionEnd
	if err := end.Parse(record, d.cluster.MajorVersion); err != nil {
		return err
	}
	d.openXIDs.recordEnd(end.XID)
	for _, xid := range end.SubXIDs {
		d.openXIDs.recordEnd(xid)
	}
	// The snapshot is consulted only up to consistentLSN, because its XIDs recur after a wraparound.
	isInSnapshot := record.LSN < d.consistentLSN && d.snapshot.HasEnded(end.XID)
	if record.GetOpcode() == wal.OpcodeAbort || isInSnapshot || (end.Database != 0 && end.Database != d.database) {
		return d.abortTransaction()
	}
	header := d.newHeader(kind, record)
	header.XID = end.XID
	header.Time = end.Time
	t := d.transactions.findOrCreate(end.XID)
	for _, orphan := range d.transactions.removeSubtransactions(t, end.SubXIDs) {
		if err := d.failOrphan(t, orphan); err != nil {
			return err
		}
	}
	switch kind {
	case entry.Commit:
		return d.commitTransaction(t, &header)
	case entry.Prepare:
		return d.prepareTransaction(t, &header)
	}
	return d.resolvePreparedTransaction(t, &header)
}

func (d *Decoder) commitTransaction(t *transaction, header *entry.Header) (err error) {
	if err = d.heap.bufferSchemaEffects(t, t.xid); err != nil {
		return err
	}
	change := d.announceDefinitions(t, header, d.entries.commitCatalog(t))
	if d.gap != noGap {
		err = d.entries.writeGap(*header, change)
	} else {
		err = d.entries.releaseTransaction(t, header, change)
	}
	d.entries.releaseUnpublishedRows(t, true)
	d.entries.omitter.finishCommit(t.xid)
	d.removeTransaction(t)
	return err
}

func (d *Decoder) prepareTransaction(t *transaction, header *entry.Header) (err error) {
	if err := d.releaseGID(header, d.transactionEnd.GID); err != nil {
		return err
	}
	t.prepareLSN = header.LSN
	d.extendVersion1Range(t, header)
	t.gid = append(t.gid[:0], d.transactionEnd.GID...)
	t.isIncomplete = d.gap != noGap
	t.lacksOrigins = t.lacksOrigins || d.logLacksOrigins && header.EndLSN <= d.logEndLSN
	if err = d.heap.bufferSchemaEffects(t, t.xid); err == nil && !t.isIncomplete {
		err = d.heap.convertForPrepare(t, d.transactionEnd.SubXIDs)
	}
	t.changedTables = slices.Grow(t.changedTables, len(t.tables.list))
	for _, table := range t.tables.list {
		t.addChangedTable(table.OID)
	}
	for _, oid := range t.unpublished.discardedOIDs {
		t.addChangedTable(oid)
	}
	if err == nil && !t.isIncomplete {
		err = d.entries.releaseTransaction(t, header, nil)
	}
	d.resetBuffers(t)
	return err
}

func (d *Decoder) resolvePreparedTransaction(t *transaction, header *entry.Header) error {
	defer d.removeTransaction(t)
	if header.Kind == entry.CommitPrepared && t.isLost && d.gap == noGap && !slices.Contains(t.changedTables, 0) {
		return d.commitRestoredPrepare(t, header)
	}
	var change *schema.Change
	if header.Kind == entry.CommitPrepared {
		d.completeVersion1Bounds(t)
		change = d.mirror.AddUnannouncedAncestors(d.entries.commitCatalog(t))
		d.adaptToVersion1Prepare(t, change)
	} else {
		d.mirror.Discard(t.xid)
	}
	d.entries.releaseUnpublishedRows(t, header.Kind == entry.CommitPrepared)
	gid := t.gid
	if t.prepareLSN == 0 {
		gid = d.transactionEnd.GID
	}
	switch {
	case header.Kind == entry.CommitPrepared && (t.isIncomplete || t.prepareLSN == 0 && d.transactionEnd.Database != 0):
		// The bootstrap waits for every prepared transaction, so one without a PREPARE was then hidden by a crash.
		return d.entries.writeGap(*header, change)
	case t.isIncomplete || (t.prepareLSN == 0 && d.transactionEnd.Database == 0):
		// No Prepare entry exists. Below wal_level logical, a verdict does not name its database.
		return nil
	}
	header.PrepareLSN = t.prepareLSN
	err := d.output.beginEntry(header, gid, change)
	if err == nil && header.Kind == entry.CommitPrepared && t.prepareLSN != 0 {
		err = d.output.writeMessages(entry.AppendChangedTables(make([]byte, 0, 32), t.changedTables))
	}
	if err == nil {
		err = d.entries.writeTransactionAnnotations(t, header)
	}
	if err != nil {
		return err
	}
	return d.output.endEntry()
}

// abortTransaction discards the transaction or subtransaction that is in d.transactionEnd.
func (d *Decoder) abortTransaction() error {
	end := &d.transactionEnd
	t, err := d.transactions.findAbortedOwner(end)
	if t != nil {
		d.rowFiles.endPreview(t, true)
	}
	isSubtransaction := t != nil && t.xid != end.XID
	if isSubtransaction {
		// Its messages stay in the buffer, and are omitted on release. t.speculative may belong to its parent.
		end.SubXIDs = append(end.SubXIDs, end.XID)
		d.mirror.AbortSubtransaction(t.xid, end.SubXIDs)
		d.transactions.resetToastValues(t)
	}
	for _, orphan := range d.transactions.removeSubtransactions(t, end.SubXIDs) {
		d.discardTransaction(orphan)
	}
	if t != nil && !isSubtransaction {
		d.discardTransaction(t)
	}
	return err
}

// discardOpenTransactions handles a restart of the publisher, which ends every transaction that is
// not prepared and writes no ABORT record after a crash.
func (d *Decoder) discardOpenTransactions() {
	d.unconfirmed = unconfirmedPrepares{}
	d.transactions.visitSubtransactions(func(xid pg.XID, _ *transaction) { d.transactions.removeXID(xid) })
	for _, t := range slices.Clone(d.transactions.list) {
		if t.prepareLSN == 0 {
			d.discardTransaction(t)
		}
	}
}

func (d *Decoder) discardTransaction(t *transaction) {
	d.mirror.Discard(t.xid)
	d.removeTransaction(t)
}

func (d *Decoder) removeTransaction(t *transaction) {
	d.resetBuffers(t)
	d.transactions.remove(t)
}

func (d *Decoder) resetBuffers(t *transaction) {
	d.transactions.buffers.reset(&t.changes)
	d.transactions.buffers.reset(&t.speculative)
	d.transactions.resetToastValues(t)
	d.transactions.resetEvictedXIDs(t)
	t.tables.reset()
	d.transactions.buffers.reset(&t.block)
	d.rowFiles.detachRowFiles(t)
}

func (d *Decoder) newHeader(kind entry.Kind, record *wal.Record) entry.Header {
	return entry.Header{Kind: kind, Timeline: d.cursor.Timeline, LSN: record.LSN, EndLSN: record.EndLSN}
}
