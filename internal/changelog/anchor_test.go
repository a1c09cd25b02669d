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
			var contents []byte
			if random.IntN(3) == 0 {
				header.Kind = entry.Commit
				choice := random.IntN(3)
				if choice > 0 {
					contents = entry.AppendLogical(contents, entry.LogicalMessage{Content: make([]byte, random.IntN(300))})
				}
				if choice == 2 {
					contents = entry.AppendTruncate(contents, entry.Truncate{})
				}
				if choice != 1 { // an entry with only annotations is no anchor
					anchors = append(anchors, header.GetAnchor())
				}
			}
			requireNoError(t, l.Append(entry.AppendEnd(append(entry.AppendBegin(nil, &header), contents...))))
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
