package decode

import (
	"pgfanout/internal/base/codec"
	"pgfanout/internal/base/pg"
)

const (
	// xidWindowSize is the number of XIDs, from the oldest open one, whose ends an oldestXIDTracker records.
	xidWindowSize = 1 << 16
	// firstNormalXID follows the largest XID at a wraparound.
	firstNormalXID = 3
)

// oldestXIDTracker computes entry.ToastReference.OldestOpenXID. A transaction can have an XID before its first record, so every XID
// is open until a record shows its commit, abort or PREPARE. An end that has no record, or is outside the window, is taken from the next snapshot.
type oldestXIDTracker struct {
	oldestXID pg.XID                     // 0 before the first snapshot
	endedBits [xidWindowSize / 64]uint64 // by XID modulo xidWindowSize
}

// recordEnd records that a transaction or subtransaction can write nothing more.
func (o *oldestXIDTracker) recordEnd(xid pg.XID) {
	if o.oldestXID == 0 || xid-o.oldestXID >= xidWindowSize {
		return
	}
	o.endedBits[xid%xidWindowSize/64] |= 1 << (xid % 64)
	for o.endedBits[o.oldestXID%xidWindowSize/64]&(1<<(o.oldestXID%64)) != 0 {
		o.endedBits[o.oldestXID%xidWindowSize/64] &^= 1 << (o.oldestXID % 64)
		o.oldestXID = max(o.oldestXID+1, firstNormalXID)
	}
}

// recordSnapshot records the end of each top-level transaction that has ended in snapshot.
func (o *oldestXIDTracker) recordSnapshot(snapshot pg.Snapshot) {
	if o.oldestXID == 0 || (o.oldestXID + xidWindowSize).Precedes(snapshot.Xmin) {
		*o = oldestXIDTracker{oldestXID: snapshot.Xmin}
	}
	for xid := o.oldestXID; xid.Precedes(snapshot.Xmax) && xid-o.oldestXID < xidWindowSize; {
		if snapshot.HasEnded(xid) {
			o.recordEnd(xid)
		}
		if xid = max(xid+1, firstNormalXID); xid.Precedes(o.oldestXID) {
			xid = o.oldestXID
		}
	}
}

func (o *oldestXIDTracker) appendState(dst []byte) []byte {
	return codec.AppendList(codec.AppendInteger(dst, o.oldestXID), o.endedBits[:], codec.AppendInteger)
}

func (o *oldestXIDTracker) readState(r *codec.Reader) {
	o.oldestXID = codec.ReadInteger[pg.XID](r)
	if copy(o.endedBits[:], codec.ReadList(r, codec.ReadInteger[uint64])) != len(o.endedBits) {
		r.Fail()
	}
}
