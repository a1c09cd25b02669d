package decode

import (
	"fmt"
	"slices"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/decode/wal"
)

// findOwner returns the top-level transaction of a record, or nil if it has none yet.
//
// Only the first record that a backend writes in a subtransaction names the top level. A parallel
// worker's records (pruning, page images) can precede it under the same XID, and never name it. So an
// unknown XID counts as a top-level transaction only from a record that writes a tuple, which no worker does.
func (d *Decoder) findOwner(record *wal.Record) (*transaction, error) {
	switch {
	case record.XID == 0:
		return nil, nil
	case record.TopLevelXID != 0:
		return d.assignSubtransaction(record.XID, record.TopLevelXID)
	}
	if err := d.transactions.restoreXID(record.XID); err != nil {
		return nil, err
	}
	if record.ResourceManager == wal.ManagerHeap || record.ResourceManager == wal.ManagerHeap2 && record.GetOpcode() == wal.OpcodeMultiInsert {
		return d.transactions.findOrCreate(record.XID), nil
	}
	return d.transactions.find(record.XID), nil
}

func (d *Decoder) assignSubtransaction(xid, topLevelXID pg.XID) (*transaction, error) {
	if err := d.transactions.evictSubtransactions(d.limits.maxXIDPageCount); err != nil {
		return nil, err
	}
	owner := d.transactions.findOrCreate(topLevelXID)
	previous := d.transactions.find(xid)
	if previous != nil && (previous == owner || previous.xid != xid) {
		return previous, nil
	}
	if previous != nil {
		if err := d.failOrphan(owner, previous); err != nil {
			return nil, err
		}
	}
	d.transactions.addXID(xid, owner)
	return owner, nil
}

// failOrphan removes a subtransaction of owner that was taken for a top-level transaction. That occurs
// below wal_level logical, where no record names the top level. The order of its changes among the
// owner's is unknown, so they are replaced by Failure messages.
func (d *Decoder) failOrphan(owner, orphan *transaction) error {
	cause := fmt.Errorf("no record of subtransaction %d named its top-level transaction %d", orphan.xid, owner.xid)
	if d.mirror.HasChanges(orphan.xid) {
		return fmt.Errorf("%w: %w", ErrStaleCatalog, cause)
	}
	var failures []byte
	for _, table := range orphan.tables.list {
		owner.tables.add(table)
		failures = append(failures, d.encoder.encodeFailure(owner, table, cause)...)
	}
	if len(failures) == 0 && orphan.changes.getSize() > 0 {
		failures = d.encoder.encodeFailure(owner, nil, cause)
	}
	xid := orphan.xid
	d.removeTransaction(orphan)
	if len(failures) == 0 {
		return nil
	}
	return d.rowFiles.bufferMessage(owner, xid, failures)
}

// removeSubtransactions forgets the subtransactions of t in subXIDs, and returns those
// that were taken for top-level transactions.
func (s *transactionStore) removeSubtransactions(t *transaction, subXIDs []pg.XID) (orphans []*transaction) {
	for _, xid := range subXIDs {
		switch owner := s.find(xid); {
		case owner == nil:
		case owner.xid != xid:
			s.removeXID(xid)
		case owner != t && !slices.Contains(orphans, owner):
			orphans = append(orphans, owner)
		}
	}
	return orphans
}

// findAbortedOwner returns the top-level transaction of an ABORT record, or nil. A
// subtransaction that wrote no record itself is unknown, but its children identify the top level.
func (s *transactionStore) findAbortedOwner(end *wal.TransactionEnd) (*transaction, error) {
	isKnown := s.find(end.XID) != nil
	for _, xid := range end.SubXIDs {
		if !isKnown {
			if err := s.restoreXID(xid); err != nil {
				return nil, err
			}
		}
		if owner := s.find(xid); owner != nil && owner.xid != xid {
			return owner, nil
		}
	}
	return s.find(end.XID), nil
}
