package decode

import (
	"strings"
	"testing"

	"pgfanout/internal/base/vfs/vfstest"
	"pgfanout/internal/decode/wal"
	"pgfanout/internal/format/entry"
)

func TestUndecodableRowBecomesFailure(t *testing.T) {
	t.Parallel()
	f := recordOneInsert(t)
	for expected, damage := range map[string]func(*wal.Block){
		"unknown relation":           func(block *wal.Block) { block.File.FileNode += 1000 },
		"the tuple has 2 attributes": func(block *wal.Block) { block.Data[0]++ },
		"--table public.items":       func(block *wal.Block) { block.Data = block.Data[:len(block.Data)-1] },
	} {
		l := startSyntheticLoad(f, vfstest.NewMemory(), 0)
		l.output.write = l.collectOutput
		damage(&l.insert.Blocks[0])
		l.insertRow(firstSyntheticXID, firstSyntheticXID+1)
		l.commit(firstSyntheticXID, 0) // without the subtransaction
		l.insertRow(firstSyntheticXID+2, firstSyntheticXID+2)
		l.commit(firstSyntheticXID+2, 0)
		l.requireSummary("c F")
		if change := l.parseOutput()[0].Changes[0]; change.Kind != entry.MessageFailure || !strings.Contains(change.Text, expected) {
			t.Errorf("expected a Failure with %q, actual %s", expected, change)
		}
	}
}
