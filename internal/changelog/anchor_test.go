package changelog

import (
	"testing"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/base/vfs/vfstest"
	"pgfanout/internal/format/entry"
)

func TestFindAnchorReturnsLastTransaction(t *testing.T) {
	for seed := range 20 {
		random := newRandom(seed)
		l := createTestLog(t, vfstest.NewMemory(), Options{SegmentSize: 500, BlockSize: 200, TailSize: 1 << random.IntN(14)})
		lsn := l.GetEnd().LSN
		var anchors []pg.Anchor
		for index := range 200 {
			lsn += pg.LSN(1 + random.IntN(20))
			header := entry.Header{Kind: entry.Heartbeat, Timeline: 1, XID: pg.XID(index), LSN: lsn, EndLSN: lsn, Time: pg.Timestamp(1 + index)}
			if random.IntN(3) == 0 {
				header.Kind = entry.Commit
				anchors = append(anchors, header.GetAnchor())
			}
			requireNoError(t, l.Append(entry.AppendEnd(entry.AppendBegin(nil, &header))))
		}
		requireNoError(t, l.Sync())
		requireNoError(t, l.DeleteBefore(anchors[random.IntN(len(anchors))].LSN))

		expected := pg.Anchor{Timeline: 1, LSN: l.GetFloor()}
		for position := l.GetFloor(); position <= lsn; position++ {
			for _, anchor := range anchors {
				if anchor.LSN == position && position > l.GetFloor() {
					expected = anchor
				}
			}
			actual, err := l.FindAnchor(t.Context(), pg.Position{Timeline: 1, LSN: position})
			requireNoError(t, err)
			requireEqual(t, "anchor at "+position.String(), actual, expected)
		}
		requireNoError(t, l.Close())
	}
}
