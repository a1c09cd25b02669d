// Package hint keeps a subscriber fast while an old transaction blocks pruning. Its input is the TID at which an UPDATE or DELETE
// has found its row. Each such TID has two uses:
//
//   - A hot row has thousands of versions, most of which an index scan visits. The Tracker gives a later statement the row's last
//     known TID, from which currtid2 follows the update chain.
//   - For a version without hint bits, VACUUM, ANALYZE and index insertions search all prepared transactions under ProcArrayLock,
//     which every commit needs. SetBits reads the versions first, under a snapshot, which sets the bits without that lock.
//
// Everything here affects only speed: a statement accepts a TID only if it leads to a visible row with the key, and SetBits writes
// no row. See journal/decisions/transactions-in-doubt.md.
package hint

import (
	"sync"
	"sync/atomic"

	"pgfanout/internal/base/pg"
)

const (
	slotCount = 1 << 17
	// minHintedChangeCount is the number of changes from which an index scan can cost more than a hint.
	minHintedChangeCount = 3
	// minHotChangeCount is the number of changes from which a row justifies a statement with hints.
	minHotChangeCount = 24
	// changeCountMask selects the counter of a slot. Its other bits are those of a KeyHash.
	changeCountMask = 0xff
	// maxQueuedCount bounds the TIDs that await SetBits.
	maxQueuedCount = 1 << 18
)

// KeyHash identifies a row by its table and key.
type KeyHash uint64

// TID is the send format of a tid: the block number, then the offset. The zero value is no valid TID.
type TID [6]byte

// slot counts the changes of one key, less those of the other keys with that slot, one of which replaces it at zero.
type slot struct {
	counter uint32
	tid     TID
}

// Tracker finds the rows that change often, and keeps their TIDs, in constant memory. It is safe for concurrent use.
type Tracker struct {
	// NeedsBits is set while the subscriber has so many prepared transactions that SetBits saves time.
	NeedsBits atomic.Bool

	mutex       sync.Mutex
	slots       *[slotCount]slot // nil until the first change
	queued      map[pg.OID][]TID // by relation
	queuedCount int
	grownTables map[uint32]bool // by OID
}

func (k KeyHash) getFingerprint() uint32 { return uint32(k>>32) &^ changeCountMask }

// findSlot returns the slot of key, and its number of changes, which is 0 if another key has the slot.
func (t *Tracker) findSlot(key KeyHash) (found *slot, changeCount uint32) {
	if t.slots == nil {
		t.slots = new([slotCount]slot)
	}
	found = &t.slots[key%slotCount]
	if found.counter&^changeCountMask != key.getFingerprint() {
		return found, 0
	}
	return found, found.counter & changeCountMask
}

// RecordChanges counts one change of each row.
func (t *Tracker) RecordChanges(keys []KeyHash) (hasHotRow bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, key := range keys {
		switch found, changeCount := t.findSlot(key); {
		case changeCount > 0:
			found.counter = key.getFingerprint() | min(changeCount+1, changeCountMask)
			hasHotRow = hasHotRow || changeCount >= minHotChangeCount
		case found.counter&changeCountMask > 1:
			found.counter--
		default:
			*found = slot{counter: key.getFingerprint() | 1}
		}
	}
	return hasHotRow
}

// AppendTIDs appends, for each row, the TID from which a lookup should start, or the zero value.
func (t *Tracker) AppendTIDs(dst []TID, keys []KeyHash) []TID {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, key := range keys {
		var tid TID
		if found, changeCount := t.findSlot(key); changeCount >= minHintedChangeCount {
			tid = found.tid
		}
		dst = append(dst, tid)
	}
	return dst
}

// RecordTIDs takes the TIDs at which a statement has found the rows of keys, concatenated.
func (t *Tracker) RecordTIDs(relation pg.OID, keys []KeyHash, tids []byte) {
	needsBits := t.NeedsBits.Load()
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.queued == nil {
		t.queued = map[pg.OID][]TID{}
	}
	queued := t.queued[relation]
	for index, key := range keys {
		tid := TID(tids[index*len(TID{}):])
		found, changeCount := t.findSlot(key)
		if changeCount > 0 {
			found.tid = tid
		}
		// The next lookup of a hot row sets the bits itself.
		if needsBits && tid != (TID{}) && changeCount < minHotChangeCount && t.queuedCount < maxQueuedCount {
			queued = append(queued, tid)
			t.queuedCount++
		}
	}
	if len(queued) > 0 {
		t.queued[relation] = queued
	}
}

func (t *Tracker) takeQueued() map[pg.OID][]TID {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	queued := t.queued
	t.queued = nil
	t.queuedCount = 0
	return queued
}
