package toast

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"

	"pgfanout/internal/base/codec"
	"pgfanout/internal/base/pg"
	"pgfanout/internal/base/vfs"
	"pgfanout/internal/format/entry"
)

// The store is a directory of segments. Each is named after the LSN of its first record and the format's version, and holds
// records in LSN order. Integers are little-endian, and checksums are CRC-32C; the first covers the rest of the header.
//
//	+--------------+---------+---------------+----------+-------------------+------+
//	| checksum u32 | LSN u64 | value OID u32 | size u32 | data checksum u32 | data |
//	+--------------+---------+---------------+----------+-------------------+------+
//
// A segment is not synced, because the loss of a value costs at most a copy. It ends at its first invalid header.
const (
	// storeDirectory must not be the name of a user's file; see datastore.CheckOwnership.
	storeDirectory    = "pgfanout.toast"
	segmentNameFormat = "%016X.v1"
	recordHeaderSize  = 24

	maxSegmentSize        = 16 << 20
	maxSegmentRecordCount = 8 << 10
	// maxIndexCount limits the segments whose records are listed in memory.
	maxIndexCount = 32
)

// Retention is the state of the change log that decides which values are kept.
type Retention struct {
	FloorLSN, EndLSN pg.LSN
	// OldestActiveLSN precedes the records of all transactions that had not ended at EndLSN.
	OldestActiveLSN pg.LSN
	MaxSize         int64
}

type record struct {
	lsn      pg.LSN
	offset   int64 // of the header
	valueOID pg.OID
	size     uint32
	checksum uint32
}

type segment struct {
	firstLSN pg.LSN
	size     int64
	// expiryLSN is 0, or a position at which the transactions of all its records had ended.
	expiryLSN pg.LSN
	records   []record // valid while the segment is in store.indexed
}

// store holds the values that a Collector has saved. It is safe for concurrent use.
type store struct {
	filesystem vfs.FS
	directory  string
	size       atomic.Int64

	mutex    sync.Mutex
	isLoaded bool
	segments []*segment // ascending
	indexed  []*segment // the least recently used first
	writer   vfs.File   // of the last segment, or nil if the next record starts a segment
}

func (s *store) getPath(of *segment) string {
	return filepath.Join(s.directory, fmt.Sprintf(segmentNameFormat, uint64(of.firstLSN)))
}

func (s *store) loadSegments() error {
	if s.isLoaded {
		return nil
	}
	names, err := s.filesystem.List(s.directory)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	var segments []*segment
	var totalSize int64
	for _, name := range names {
		var lsn uint64
		if _, err := fmt.Sscanf(name, segmentNameFormat, &lsn); err != nil || name != fmt.Sprintf(segmentNameFormat, lsn) {
			continue
		}
		loaded := &segment{firstLSN: pg.LSN(lsn)}
		file, err := s.filesystem.Open(s.getPath(loaded))
		if err != nil {
			return err
		}
		loaded.size, err = file.GetSize()
		if err = errors.Join(err, file.Close()); err != nil {
			return err
		}
		segments, totalSize = append(segments, loaded), totalSize+loaded.size
	}
	s.segments, s.isLoaded = segments, true
	s.size.Store(totalSize)
	return nil
}

// loadRecords makes of.records valid until the next call.
func (s *store) loadRecords(of *segment) error {
	if index := slices.Index(s.indexed, of); index >= 0 {
		s.indexed = append(slices.Delete(s.indexed, index, index+1), of)
		return nil
	}
	file, err := s.filesystem.Open(s.getPath(of))
	if err != nil {
		return err
	}
	defer file.Close()
	var records []record
	header := make([]byte, recordHeaderSize)
	for offset := int64(0); offset+recordHeaderSize <= of.size; {
		if _, err := file.ReadAt(header, offset); err != nil {
			break
		}
		parsed := record{
			offset: offset, lsn: pg.LSN(binary.LittleEndian.Uint64(header[4:])), valueOID: pg.OID(binary.LittleEndian.Uint32(header[12:])),
			size: binary.LittleEndian.Uint32(header[16:]), checksum: binary.LittleEndian.Uint32(header[20:]),
		}
		offset += recordHeaderSize + int64(parsed.size)
		if binary.LittleEndian.Uint32(header) != codec.ComputeChecksum(header[4:]) || offset > of.size {
			break
		}
		records = append(records, parsed)
	}
	if len(s.indexed) == maxIndexCount {
		s.indexed[0].records, s.indexed = nil, s.indexed[1:]
	}
	of.records, s.indexed = records, append(s.indexed, of)
	return nil
}

// getLastLSN returns an LSN at or above all records, or 0 if there is no segment.
func (s *store) getLastLSN() (pg.LSN, error) {
	if err := s.loadSegments(); err != nil || len(s.segments) == 0 {
		return 0, err
	}
	last := s.segments[len(s.segments)-1]
	if err := s.loadRecords(last); err != nil || len(last.records) == 0 {
		return last.firstLSN, err
	}
	return last.records[len(last.records)-1].lsn, nil
}

// readLastLSN is getLastLSN for a caller without the mutex.
func (s *store) readLastLSN() (pg.LSN, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.getLastLSN()
}

// appendValue omits a value that would break the order of the records.
func (s *store) appendValue(reference entry.ToastReference, stored []byte) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	lsn := reference.RecordLSN
	lastLSN, err := s.getLastLSN()
	if err != nil || lsn < lastLSN || lsn == lastLSN && s.writer == nil {
		return err
	}
	if s.writer != nil && lsn > lastLSN {
		if last := s.segments[len(s.segments)-1]; last.size >= maxSegmentSize || len(last.records) >= maxSegmentRecordCount {
			s.closeWriter()
		}
	}
	if s.writer == nil {
		if err := s.createSegment(lsn); err != nil {
			return err
		}
	}
	last := s.segments[len(s.segments)-1]
	added := record{lsn: lsn, offset: last.size, valueOID: reference.ValueOID, size: uint32(len(stored)), checksum: codec.ComputeChecksum(stored)}
	header := binary.LittleEndian.AppendUint64(make([]byte, 4, recordHeaderSize), uint64(lsn))
	for _, field := range []uint32{uint32(added.valueOID), added.size, added.checksum} {
		header = binary.LittleEndian.AppendUint32(header, field)
	}
	binary.LittleEndian.PutUint32(header, codec.ComputeChecksum(header[4:]))
	if _, err = s.writer.WriteAt(stored, last.size+recordHeaderSize); err == nil {
		_, err = s.writer.WriteAt(header, last.size)
	}
	if err != nil {
		return errors.Join(err, s.writer.Truncate(last.size))
	}
	last.records, last.expiryLSN = append(last.records, added), 0
	s.resizeSegment(last, last.size+recordHeaderSize+int64(len(stored)))
	return nil
}

func (s *store) createSegment(firstLSN pg.LSN) error {
	created := &segment{firstLSN: firstLSN}
	if err := s.filesystem.MkdirAll(s.directory); err != nil {
		return err
	}
	writer, err := s.filesystem.Create(s.getPath(created))
	if err != nil {
		return err
	}
	s.writer, s.segments = writer, append(s.segments, created)
	return s.loadRecords(created)
}

func (s *store) resizeSegment(resized *segment, size int64) {
	s.size.Add(size - resized.size)
	resized.size = size
}

func (s *store) closeWriter() {
	if s.writer != nil {
		_ = s.writer.Close() // the checksums detect a failed write
		s.writer = nil
	}
}

func (s *store) close() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.closeWriter()
}

// openRecord returns the record of a value and its segment's file, or ErrUnavailable.
func (s *store) openRecord(reference entry.ToastReference) (record, vfs.File, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if err := s.loadSegments(); err != nil {
		return record{}, nil, err
	}
	count, _ := slices.BinarySearchFunc(s.segments, reference.RecordLSN+1, func(s *segment, lsn pg.LSN) int { return cmp.Compare(s.firstLSN, lsn) })
	if count == 0 {
		return record{}, nil, ErrUnavailable
	}
	found := s.segments[count-1]
	if err := s.loadRecords(found); err != nil {
		return record{}, nil, err
	}
	for _, candidate := range found.records[findRecord(found.records, reference.RecordLSN):findRecord(found.records, reference.RecordLSN+1)] {
		if candidate.valueOID == reference.ValueOID && int(candidate.size) == reference.StoredSize {
			file, err := s.filesystem.Open(s.getPath(found))
			return candidate, file, err
		}
	}
	return record{}, nil, ErrUnavailable
}

// findRecord returns the index of the first record at or above lsn.
func findRecord(records []record, lsn pg.LSN) int {
	index, _ := slices.BinarySearchFunc(records, lsn, func(r record, lsn pg.LSN) int { return cmp.Compare(r.lsn, lsn) })
	return index
}

// copyValue writes the stored form of a value. After an error, the output is invalid.
func (s *store) copyValue(output io.Writer, reference entry.ToastReference) error {
	found, file, err := s.openRecord(reference)
	if err != nil {
		return err
	}
	defer file.Close()
	var checksum uint32
	buffer := make([]byte, min(int(found.size), maxBufferedSize))
	for offset := 0; offset < int(found.size); offset += len(buffer) {
		buffer = buffer[:min(len(buffer), int(found.size)-offset)]
		if _, err := file.ReadAt(buffer, found.offset+recordHeaderSize+int64(offset)); err != nil {
			return err
		}
		if _, err := output.Write(buffer); err != nil {
			return err
		}
		checksum = codec.UpdateChecksum(checksum, buffer)
	}
	if checksum != found.checksum {
		return fmt.Errorf("the value of LSN %s in %s is corrupt: expected checksum %08x, actual %08x", found.lsn, s.directory, found.checksum, checksum)
	}
	return nil
}

// removeSegment takes the index of the first or the last segment.
func (s *store) removeSegment(index int) error {
	removed := s.segments[index]
	if index == len(s.segments)-1 {
		s.closeWriter()
	}
	if err := s.filesystem.RemoveAll(s.getPath(removed)); err != nil {
		return err
	}
	s.resizeSegment(removed, 0)
	s.segments = slices.Delete(s.segments, index, index+1)
	s.indexed = slices.DeleteFunc(s.indexed, func(indexed *segment) bool { return indexed == removed })
	return nil
}

func (s *store) discardFrom(lsn pg.LSN) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.closeWriter()
	if err := s.loadSegments(); err != nil || len(s.segments) == 0 {
		return err
	}
	for len(s.segments) > 0 && s.segments[len(s.segments)-1].firstLSN >= lsn {
		if err := s.removeSegment(len(s.segments) - 1); err != nil {
			return err
		}
	}
	if err := s.filesystem.SyncDirectory(s.directory); err != nil || len(s.segments) == 0 {
		return err
	}
	last := s.segments[len(s.segments)-1]
	if err := s.loadRecords(last); err != nil {
		return err
	}
	// The size also removes what follows a header that could not be read.
	count, size := findRecord(last.records, lsn), int64(0)
	if count > 0 {
		size = last.records[count-1].offset + recordHeaderSize + int64(last.records[count-1].size)
	}
	if size == last.size {
		return nil
	}
	file, err := s.filesystem.OpenReadWrite(s.getPath(last))
	if err != nil {
		return err
	}
	if err = errors.Join(file.Truncate(size), file.Sync(), file.Close()); err == nil {
		last.records = last.records[:count]
		s.resizeSegment(last, size)
	}
	return err
}

func (s *store) deleteObsolete(retention Retention) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	lastLSN, err := s.getLastLSN()
	if err != nil {
		return err
	}
	for _, current := range slices.Backward(s.segments) {
		if current.expiryLSN == 0 && lastLSN < retention.OldestActiveLSN {
			current.expiryLSN = retention.EndLSN
		}
		lastLSN = current.firstLSN
	}
	for len(s.segments) > 0 {
		if expiryLSN := s.segments[0].expiryLSN; (expiryLSN == 0 || expiryLSN > retention.FloorLSN) && s.size.Load() <= retention.MaxSize {
			break
		}
		if err := s.removeSegment(0); err != nil {
			return err
		}
	}
	return nil
}
