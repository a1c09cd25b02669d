package entry

import (
	"bytes"
	"math"
	"testing"

	"pgfanout/internal/base/pg"
)

func FuzzPackHeaders(f *testing.F) {
	f.Add(uint32(1000), uint64(1<<30), int64(1<<49), uint32(999), uint64(1<<30+560), int64(1<<49-3))
	f.Add(uint32(math.MaxUint32), uint64(8), int64(0), uint32(3), uint64(17), int64(5))
	f.Add(uint32(5), uint64(8), int64(5), uint32(1<<31), uint64(1<<63), int64(math.MinInt64))
	f.Fuzz(func(t *testing.T, firstXID uint32, firstLSN uint64, firstTime int64, secondXID uint32, secondLSN uint64, secondTime int64) {
		first := Header{Kind: Commit, Timeline: 2, XID: pg.XID(firstXID), LSN: pg.LSN(firstLSN), EndLSN: pg.LSN(firstLSN + 48), Time: pg.Timestamp(firstTime)}
		second := Header{Kind: CommitPrepared, XID: pg.XID(secondXID), LSN: pg.LSN(secondLSN), EndLSN: pg.LSN(secondLSN + 1), Time: pg.Timestamp(secondTime), PrepareLSN: 8, GID: "gid"}
		var expected []byte
		for _, header := range []*Header{&first, &second, &first, {Kind: Heartbeat, LSN: 8, EndLSN: 8}} {
			expected = AppendEnd(AppendBegin(expected, header))
		}
		actual := bytes.Clone(expected)
		if UnpackHeaders(actual); !bytes.Equal(actual, expected) {
			t.Fatalf("UnpackHeaders changed plain messages: expected %x, actual %x", expected, actual)
		}
		if PackHeaders(actual); firstLSN == 8 && firstTime == 0 && bytes.Equal(actual, expected) {
			t.Fatal("PackHeaders changed nothing")
		}
		if UnpackHeaders(actual); !bytes.Equal(actual, expected) {
			t.Fatalf("expected %x, actual %x", expected, actual)
		}
	})
}
