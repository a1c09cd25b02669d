package ingest

import (
	"slices"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/decode/wal"
)

// maxOwnRecordCount is the size of a batch above which it counts as activity without being examined.
const maxOwnRecordCount = 1024

// activityFinder distinguishes the relays' own transactions from all others. Storing the slots' progress
// past their own would be an endless loop. A mistake only costs or delays one such write.
type activityFinder struct {
	database     pg.OID
	ownFileNodes []pg.OID
	ownXIDs      [8]pg.XID // the latest, in a ring
	nextIndex    int
}

// findActivity returns the end of the last record that ends another transaction, or 0 if there is none.
func (f *activityFinder) findActivity(records []wal.Record) (lsn pg.LSN) {
	if len(records) > maxOwnRecordCount {
		return records[len(records)-1].EndLSN
	}
	for index := range records {
		record := &records[index]
		switch {
		case record.ResourceManager == wal.ManagerTransaction && !f.isOwnXID(record.XID):
			lsn = record.EndLSN
		case record.XID != 0 && f.changesOwnTable(record) && !f.isOwnXID(record.XID):
			f.ownXIDs[f.nextIndex] = record.XID
			f.nextIndex = (f.nextIndex + 1) % len(f.ownXIDs)
		}
	}
	return lsn
}

func (f *activityFinder) isOwnXID(xid pg.XID) bool {
	return xid != 0 && slices.Contains(f.ownXIDs[:], xid)
}

func (f *activityFinder) changesOwnTable(record *wal.Record) bool {
	return len(record.Blocks) > 0 && record.Blocks[0].File.Database == f.database && slices.Contains(f.ownFileNodes, record.Blocks[0].File.FileNode)
}
