package decode

import (
	"bytes"
	"encoding/binary"
	"testing"

	"pgfanout/internal/base/codec"
	"pgfanout/internal/base/pg"
	"pgfanout/internal/base/vfs/vfstest"
	"pgfanout/internal/decode/wal"
	"pgfanout/testbed/oracle"
	"pgfanout/testbed/pgserver"
)

// mutateRecord changes one field or byte of a record whose checksum was checked.
func mutateRecord(record *wal.Record, field byte, offset int, value byte) {
	target := &record.MainData
	if len(record.Blocks) > 0 && field&8 != 0 {
		target = &record.Blocks[0].Data
	}
	switch field & 7 {
	case 0:
		record.Info = value
	case 1:
		record.XID += pg.XID(int8(value))
	case 2:
		record.TopLevelXID = record.XID + pg.XID(int8(value))
	case 3:
		*target = (*target)[:min(len(*target), offset)]
	default:
		*target = bytes.Clone(*target)
		if len(*target) > 0 {
			(*target)[offset%len(*target)] = value
		}
	}
}

// FuzzRecords decodes real WAL with changed records. Each five bytes of the input are one change.
// The decoder must return an error or output well-formed entries.
func FuzzRecords(f *testing.F) {
	recording := recordMixedWorkload(f, pgserver.Options{})
	recording.readWAL()
	recordCount := len(recording.startRun(vfstest.NewMemory(), 0).parseRecords())
	f.Add([]byte{})
	f.Add([]byte("\x10\x00\x0c\x07\xff\x40\x01\x02\x00\xfe\x00\x02\x01\x00\x01"))
	f.Fuzz(func(t *testing.T, input []byte) {
		changesByIndex := map[int][]byte{}
		for ; len(input) >= 5; input = input[5:] {
			changesByIndex[int(binary.LittleEndian.Uint16(input))%recordCount] = input[2:5]
		}
		r := reference{fixture: recording}.withTest(t).startRun(vfstest.NewMemory(), 1<<20)
		records := r.parseRecords()
		for index := range records {
			record := &records[index]
			if change := changesByIndex[index]; change != nil {
				mutateRecord(record, change[0], int(change[1]), change[2])
			}
			if r.decodeRecord(record) != nil {
				return
			}
		}
		requireNoError(t, r.output.flush())
		_, err := oracle.ParseEntries(recording.recorder.State, r.messages)
		requireNoError(t, err)
	})
}

// FuzzCheckpoint reads a checkpoint body, without the mirror, which has its own fuzz target. A body
// that is accepted must be usable.
func FuzzCheckpoint(f *testing.F) {
	r := startSpilledRun(recordSpillingWorkload(f), vfstest.NewMemory())
	encodedMirror := codec.AppendBytes(nil, r.mirror.AppendCheckpoint(nil))
	f.Add(bytes.TrimSuffix(bytes.Join(r.encodeState(nil), nil), encodedMirror))
	f.Fuzz(func(t *testing.T, body []byte) {
		d := newDecoder(Options{})
		if d.readState(codec.NewReader(append(bytes.Clone(body), encodedMirror...)), checkpointVersion) == nil {
			requireNoError(t, newDecoder(Options{}).readState(codec.NewReader(bytes.Join(d.encodeState(nil), nil)), checkpointVersion))
			d.discardOpenTransactions()
		}
	})
}
