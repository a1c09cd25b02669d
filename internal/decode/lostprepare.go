package decode

import (
	"cmp"
	"fmt"
	"slices"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/decode/wal"
	"pgfanout/internal/format/entry"
)

// prepareAlignment is that of WAL records. Subscribers rely on it when they derive a lock key from the LSN of a Prepare entry.
const prepareAlignment = 8

// unconfirmedPrepares has the prepared transactions that a crash of the publisher may have ended without a record. The zero
// value stands for all that are prepared at its first use, which is correct after a restart of the publisher or the decoder.
type unconfirmedPrepares struct {
	isListed bool
	xidByGID map[string]pg.XID
}

// decodeRunningTransactions rolls back the prepared transactions that have ended without a verdict record. Crash recovery
// of PostgreSQL 17 and 18 loses one whose state file an unfinished checkpoint has written. Each entry gets one byte of the
// record as its position, and those that do not fit are left to the next record. A later start of the publisher
// can restore the transaction; see commitRestoredPrepare.
func (d *Decoder) decodeRunningTransactions(record *wal.Record) error {
	snapshot, err := wal.ParseRunningTransactions(record)
	if err != nil {
		return err
	}
	d.openXIDs.recordSnapshot(snapshot)
	d.entries.omitter.removeVisibleXIDs(snapshot)
	ended := slices.DeleteFunc(slices.Clone(d.transactions.list), func(t *transaction) bool { return !t.hasPrepareEntry() || !snapshot.HasEnded(t.xid) })
	slices.SortFunc(ended, func(a, b *transaction) int { return cmp.Compare(a.prepareLSN, b.prepareLSN) })
	for index, t := range ended[:min(len(ended), int(record.EndLSN-record.LSN))] {
		if err := d.rollBackLostPrepare(t, record.LSN+pg.LSN(index)); err != nil {
			return err
		}
	}
	if len(ended) <= int(record.EndLSN-record.LSN) {
		d.unconfirmed = unconfirmedPrepares{isListed: true}
	}
	for _, t := range slices.Clone(d.transactions.list) {
		const maxXIDAge = 1 << 30 // long before the XID is reused
		if t.isIncomplete && snapshot.HasEnded(t.xid) && snapshot.Xmax-t.xid > maxXIDAge {
			d.discardTransaction(t)
		}
	}
	return nil
}

// releaseGID rolls back a lost transaction whose GID the PREPARE of header reuses, before a RUNNING_XACTS record has shown
// the loss. That entry gets the first byte of the record, so header then starts later within it.
func (d *Decoder) releaseGID(header *entry.Header, gid []byte) error {
	if !d.unconfirmed.isListed {
		d.unconfirmed = unconfirmedPrepares{isListed: true, xidByGID: map[string]pg.XID{}}
		for _, t := range d.transactions.list {
			if t.hasPrepareEntry() {
				d.unconfirmed.xidByGID[string(t.gid)] = t.xid
			}
		}
	}
	xid, exists := d.unconfirmed.xidByGID[string(gid)]
	if !exists {
		return nil
	}
	delete(d.unconfirmed.xidByGID, string(gid))
	lost := d.transactions.find(xid)
	if lost == nil || !lost.hasPrepareEntry() {
		return nil
	}
	header.LSN += prepareAlignment
	return d.rollBackLostPrepare(lost, header.LSN-prepareAlignment)
}

func (d *Decoder) rollBackLostPrepare(t *transaction, lsn pg.LSN) error {
	header := entry.Header{Kind: entry.RollbackPrepared, Timeline: d.cursor.Timeline, LSN: lsn, EndLSN: lsn + 1, XID: t.xid, PrepareLSN: t.prepareLSN}
	if err := cmp.Or(d.output.beginEntry(&header, t.gid, nil), d.output.endEntry()); err != nil {
		return err
	}
	d.entries.releaseUnpublishedRows(t, false)
	t.isIncomplete, t.isLost, t.unpublished = true, true, unpublishedRows{}
	return nil
}

// commitRestoredPrepare outputs a Commit entry that requires a copy of the tables of a lost transaction. Its rows are not
// sent again, because the publisher has removed any that a query read while it was lost.
func (d *Decoder) commitRestoredPrepare(t *transaction, header *entry.Header) error {
	if slices.Contains(d.mirror.GetOpenXIDs(), t.xid) { // WAL does not show which of its catalog rows the publisher has kept
		return fmt.Errorf("%w: prepared transaction %d has committed DDL after a crash had hidden it", ErrStaleCatalog, t.xid)
	}
	header.Kind = entry.Commit
	t.unpublished.discardedOIDs = slices.Clone(t.changedTables)
	change := d.entries.commitCatalog(t)
	d.entries.releaseUnpublishedRows(t, true)
	if change == nil {
		return nil
	}
	change.TableRewrites = nil
	return cmp.Or(d.output.beginEntry(header, nil, change), d.output.endEntry())
}
