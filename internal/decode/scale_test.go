package decode

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"os"
	"strconv"
	"strings"
	"testing"
	"time"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/base/vfs"
	"pgfanout/internal/base/vfs/vfstest"
	"pgfanout/internal/decode/wal"
	"pgfanout/internal/format/entry"
	"pgfanout/testbed/pgserver"
)

const syntheticRowSize = 1000

// syntheticLoad repeats a real INSERT record under any XID. A row starts with its top-level XID and
// its index in the transaction, which the output must have in order.
type syntheticLoad struct {
	*run
	t                testing.TB
	insert           wal.Record
	rowCountsByXID   map[pg.XID]uint32
	header           entry.Header
	nextRowIndex     uint32
	outputRowCount   int
	omitsTopLevelXID bool // as every record of a subtransaction but its first
}

func recordOneInsert(t testing.TB) *fixture {
	f := startFixture(t, pgserver.Options{}, "CREATE TABLE items (body text)")
	f.runScript(fmt.Sprintf("INSERT INTO items VALUES (repeat('x', %d))", syntheticRowSize))
	f.readWAL()
	return f
}

func startSyntheticLoad(f *fixture, filesystem vfs.FS, bufferSize int64) *syntheticLoad {
	l := &syntheticLoad{run: f.startRun(filesystem, bufferSize), t: f.t, rowCountsByXID: map[pg.XID]uint32{}}
	l.options.Output = l.checkOutput
	l.output.write = l.checkOutput
	for records := l.parseRecords(); ; records = records[1:] {
		record := &records[0]
		if block := record.GetBlock(0); block != nil && bytes.HasSuffix(block.Data, bytes.Repeat([]byte{'x'}, syntheticRowSize)) {
			l.insert = wal.Record{ResourceManager: wal.ManagerHeap, MainData: bytes.Clone(record.MainData), Blocks: []wal.Block{{File: block.File, Data: bytes.Clone(block.Data)}}}
			return l
		}
		requireNoError(f.t, l.decodeRecord(record))
	}
}

func (l *syntheticLoad) checkOutput(messages []byte) (err error) {
	for len(messages) > 0 && err == nil {
		var message entry.Message
		switch message, messages, _ = entry.CutMessage(messages); message.GetKind() {
		case entry.MessageBegin:
			l.nextRowIndex = 0
			err = entry.ParseBegin(message, &l.header)
		case entry.MessageInsert:
			row := message[len(message)-syntheticRowSize:]
			if pg.XID(binary.LittleEndian.Uint32(row)) != l.header.XID || binary.LittleEndian.Uint32(row[4:]) != l.nextRowIndex {
				err = fmt.Errorf("row %d of transaction %d starts with %x", l.nextRowIndex, l.header.XID, row[:8])
			}
			l.nextRowIndex++
			l.outputRowCount++
		}
	}
	return err
}

func (l *syntheticLoad) insertRow(topLevelXID, xid pg.XID) {
	data := l.insert.Blocks[0].Data
	binary.LittleEndian.PutUint32(data[len(data)-syntheticRowSize:], uint32(topLevelXID))
	binary.LittleEndian.PutUint32(data[len(data)-syntheticRowSize+4:], l.rowCountsByXID[topLevelXID])
	l.rowCountsByXID[topLevelXID]++
	l.insert.XID = xid
	if l.insert.TopLevelXID = topLevelXID; l.omitsTopLevelXID {
		l.insert.TopLevelXID = 0
	}
	if err := l.decodeRecord(&l.insert); err != nil {
		l.t.Fatal(err)
	}
}

// commit commits xid and the subXIDCount subtransactions that follow it.
func (l *syntheticLoad) commit(xid pg.XID, subXIDCount int) {
	const hasSections, hasSubXIDs = 0x80, 0x02
	main := binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint32(make([]byte, 8, 16+4*subXIDCount), hasSubXIDs), uint32(subXIDCount))
	for index := range subXIDCount {
		main = binary.LittleEndian.AppendUint32(main, uint32(xid)+1+uint32(index))
	}
	record := wal.Record{LSN: l.consistentLSN, EndLSN: l.consistentLSN, XID: xid, ResourceManager: wal.ManagerTransaction, Info: hasSections, MainData: main}
	requireNoError(l.t, l.decodeRecord(&record))
	requireNoError(l.t, l.output.flush())
	requireNoError(l.t, l.reclaimSpillSpace())
}

// scaleScenario is a number of interleaved transactions of equal size.
type scaleScenario struct {
	transactionCount, rowCount int
	hasSubtransactions         bool // one for each row; needs a transactionCount of 1
}

const firstSyntheticXID = 1 << 20

func (s scaleScenario) insertRows(l *syntheticLoad) {
	for rowIndex := range s.rowCount {
		for xid := pg.XID(firstSyntheticXID); xid < pg.XID(firstSyntheticXID+s.transactionCount); xid++ {
			if s.hasSubtransactions {
				l.insertRow(xid, xid+1+pg.XID(rowIndex))
			} else {
				l.insertRow(xid, xid)
			}
		}
	}
}

func (s scaleScenario) commitAll(l *syntheticLoad) {
	for index := range s.transactionCount {
		if s.hasSubtransactions {
			l.commit(firstSyntheticXID, s.rowCount)
		} else {
			l.commit(firstSyntheticXID+pg.XID(index), 0)
		}
	}
	if l.outputRowCount != s.transactionCount*s.rowCount {
		l.t.Fatalf("expected %d rows, actual %d", s.transactionCount*s.rowCount, l.outputRowCount)
	}
}

func TestSpilledTransactionsShareOneFileAndSurviveRestart(t *testing.T) {
	t.Parallel()
	f := recordOneInsert(t)
	for _, scenario := range []scaleScenario{{5000, 8, false}, {1, 20000, false}, {1, 20000, true}} {
		filesystem := vfstest.NewMemory()
		l := startSyntheticLoad(f, filesystem, 4<<20)
		scenario.insertRows(l)
		requireNoError(t, l.commitCheckpoint())
		if names, _ := filesystem.List(testDirectory); len(names) != 2 {
			t.Fatalf("%+v: expected a checkpoint and one spill file, actual %v", scenario, names)
		}
		requireNoError(t, l.restore())
		scenario.commitAll(l)
		requireNoError(t, l.reclaimSpillSpace())
		if statistics := l.GetStatistics(); statistics.SpillFileBytes+statistics.BufferedBytes != 0 {
			t.Fatalf("%+v: the decoder holds %+v", scenario, statistics)
		}
	}
}

func TestSubtransactionsHaveBoundedMemory(t *testing.T) {
	t.Parallel()
	const pageCount, maxPageCount = 50_000, 40_000
	l := startSyntheticLoad(recordOneInsert(t), vfstest.NewMemory(), 4<<20)
	for index := range pg.XID(pageCount) {
		l.insertRow(firstSyntheticXID, firstSyntheticXID+1+index*xidsPerPage)
	}
	if count := len(l.transactions.pages); count > maxPageCount {
		t.Fatalf("expected at most %d pages of XIDs, actual %d", maxPageCount, count)
	}
	requireNoError(t, l.commitCheckpoint())
	requireNoError(t, l.restore())
	for _, index := range []pg.XID{0, 20_000, pageCount - 1} {
		l.omitsTopLevelXID = true
		l.insertRow(firstSyntheticXID, firstSyntheticXID+1+index*xidsPerPage)
	}
	if l.commit(firstSyntheticXID, pageCount*xidsPerPage); l.outputRowCount != pageCount+3 {
		t.Fatalf("expected %d rows, actual %d", pageCount+3, l.outputRowCount)
	}
	l.requireNothingHeld()
}

func TestOpenTransactionDoesNotPinSpillSpace(t *testing.T) {
	t.Parallel()
	const bufferSize, openXID = 64 << 10, firstSyntheticXID
	l := startSyntheticLoad(recordOneInsert(t), vfstest.NewMemory(), bufferSize)
	for xid := pg.XID(openXID + 1); xid < openXID+50; xid++ {
		for index := range 200 {
			if l.insertRow(xid, xid); index%20 == 0 {
				l.insertRow(openXID, openXID)
			}
		}
		l.commit(xid, 0)
		if statistics := l.GetStatistics(); statistics.SpillFileBytes > 3*statistics.SpilledBytes+bufferSize {
			t.Fatalf("after transaction %d: %+v", xid, statistics)
		}
	}
	if l.commit(openXID, 0); l.nextRowIndex != l.rowCountsByXID[openXID] {
		t.Fatalf("expected %d rows, actual %d", l.rowCountsByXID[openXID], l.nextRowIndex)
	}
}

// BenchmarkScale needs 10 GB in the temporary directory. Run one scenario in each process, with
// -benchtime 1x, since the peak RSS is that of the process.
func BenchmarkScale(b *testing.B) {
	f := recordOneInsert(b)
	for _, scenario := range []scaleScenario{{5000, 200, false}, {5000, 1000, false}, {1, 1e6, false}, {1, 1e7, false}, {1, 1e6, true}, {1, 5e6, true}} {
		b.Run(fmt.Sprintf("%dx%d-%t", scenario.transactionCount, scenario.rowCount, scenario.hasSubtransactions), func(b *testing.B) {
			b.Chdir(b.TempDir())
			for b.Loop() {
				l := startSyntheticLoad(f, vfs.OS, 0)
				measure := func(unit string, step func()) {
					start := time.Now()
					step()
					b.ReportMetric(time.Since(start).Seconds(), unit)
				}
				measure("insert-s", func() { scenario.insertRows(l) })
				measure("first-checkpoint-s", func() { requireNoError(b, l.commitCheckpoint()) })
				measure("next-checkpoint-s", func() { requireNoError(b, l.commitCheckpoint()) })
				b.ReportMetric(float64(l.encodeState(nil).GetSize()), "checkpoint-B")
				measure("commit-s", func() { scenario.commitAll(l) })
				requireNoError(b, l.Close())
			}
			b.ReportMetric(readPeakRSS(b)/1024, "peak-RSS-MiB")
		})
	}
}

// readPeakRSS returns the process's peak resident set size in KiB.
func readPeakRSS(t testing.TB) float64 {
	status, err := os.ReadFile("/proc/self/status")
	requireNoError(t, err)
	_, rest, _ := strings.Cut(string(status), "VmHWM:")
	size, err := strconv.ParseFloat(strings.Fields(rest)[0], 64)
	requireNoError(t, err)
	return size
}
