package decode

import (
	"encoding/binary"
	"math"
	"slices"

	"pgfanout/internal/base/codec"
	"pgfanout/internal/base/pg"
)

// WAL does not show that a subtransaction was released, so each can write again until its transaction ends. Few do. Above
// limits.maxXIDPageCount, their XIDs therefore move from the transactionTable to a buffer of their transaction, and return on demand.

const (
	xidSize = 4
	// maxXIDRunSize limits the bytes that one search reads.
	maxXIDRunSize = 64 << 10
)

// xidRange is an interval in numerical order. The zero value has only the invalid XID.
type xidRange struct{ first, last pg.XID }

func (r xidRange) contains(xid pg.XID) bool { return r.first <= xid && xid <= r.last }

// xidRun is a part of transaction.evictedXIDs that is in ascending order.
type xidRun struct {
	xidRange
	start, end int64
}

// evictSubtransactions removes all subtransactions from the table if that has too many pages.
func (s *transactionStore) evictSubtransactions(maxPageCount int) (err error) {
	if len(s.pages) <= maxPageCount+len(s.list) {
		return nil
	}
	hasNewRun := map[*transaction]bool{}
	var encoded [xidSize]byte
	s.visitSubtransactions(func(xid pg.XID, owner *transaction) {
		if err != nil {
			return
		}
		if size := owner.evictedXIDs.getSize(); !hasNewRun[owner] || size-owner.xidRuns[len(owner.xidRuns)-1].start >= maxXIDRunSize {
			hasNewRun[owner] = true
			owner.xidRuns = append(owner.xidRuns, xidRun{xidRange: xidRange{first: xid}, start: size, end: size})
		}
		run := &owner.xidRuns[len(owner.xidRuns)-1]
		run.last, run.end = xid, run.end+xidSize
		binary.LittleEndian.PutUint32(encoded[:], uint32(xid))
		err = s.writeBuffer(&owner.evictedXIDs, encoded[:])
		s.removeXID(xid)
	})
	s.updateEvictedRange()
	return err
}

func (s *transactionStore) updateEvictedRange() {
	s.evictedRange = xidRange{first: math.MaxUint32}
	for _, t := range s.list {
		for _, run := range t.xidRuns {
			s.evictedRange = xidRange{min(s.evictedRange.first, run.first), max(s.evictedRange.last, run.last)}
		}
	}
}

// restoreXID puts xid into the table again if it was evicted.
func (s *transactionStore) restoreXID(xid pg.XID) (err error) {
	if !s.evictedRange.contains(xid) || s.find(xid) != nil {
		return nil
	}
	var encoded []byte
	for _, t := range s.list {
		for _, run := range t.xidRuns {
			if !run.contains(xid) {
				continue
			}
			if encoded, err = s.appendBufferRange(encoded[:0], &t.evictedXIDs, run.start, run.end); err != nil {
				return err
			}
			for candidate := range slices.Chunk(encoded, xidSize) {
				if pg.XID(binary.LittleEndian.Uint32(candidate)) == xid {
					s.addXID(xid, t)
					return nil
				}
			}
		}
	}
	return nil
}

func (s *transactionStore) resetEvictedXIDs(t *transaction) {
	if t.xidRuns != nil {
		s.buffers.reset(&t.evictedXIDs)
		t.xidRuns = nil
		s.updateEvictedRange()
	}
}

func appendXIDRun(dst []byte, run xidRun) []byte {
	return codec.AppendInteger(codec.AppendInteger(codec.AppendInteger(codec.AppendInteger(dst, run.first), run.last), run.start), run.end)
}

// readXIDRuns follows the buffers of t.
func readXIDRuns(r *codec.Reader, t *transaction) {
	t.xidRuns = codec.ReadList(r, func(r *codec.Reader) xidRun {
		run := xidRun{xidRange{codec.ReadInteger[pg.XID](r), codec.ReadInteger[pg.XID](r)}, readSize(r), readSize(r)}
		if run.start > run.end || run.end > t.evictedXIDs.getSize() || (run.end-run.start)%xidSize != 0 {
			r.Fail()
		}
		return run
	})
}
