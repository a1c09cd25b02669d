package wal

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"hash/crc32"

	"pgfanout/internal/base/largerow"
	"pgfanout/internal/base/pg"
)

// PageSize is the size of a WAL page and of a relation's page.
const PageSize = 8192

const (
	shortPageHeaderSize = 24
	longPageHeaderSize  = 40

	pageIsContinuation = 1
	pageHasLongHeader  = 2

	maxRecordSize = 1 << 30
	// maxRetainedBufferSize limits the capacity that stays allocated after a long record.
	maxRetainedBufferSize = 1 << 20
)

var pageMagicByVersion = map[int]uint16{15: 0xD110, 16: 0xD113, 17: 0xD116, 18: 0xD118, 19: 0xD122}

// Cluster holds the properties against which a Reader checks page headers.
type Cluster struct {
	SystemID     pg.SystemID
	MajorVersion int
	SegmentSize  int64
	pg.Renumbering
}

func (c Cluster) getPageHeaderSize(pageLSN pg.LSN) int {
	if pageLSN&pg.LSN(c.SegmentSize-1) == 0 {
		return longPageHeaderSize
	}
	return shortPageHeaderSize
}

// getOverwrittenFlag returns XLP_FIRST_IS_OVERWRITE_CONTRECORD.
func (c Cluster) getOverwrittenFlag() uint16 {
	if c.MajorVersion >= 19 {
		return 4
	}
	return 8
}

// Cursor is a position between two records.
type Cursor struct {
	Timeline pg.TimelineID
	// LSN is the end of the last complete record, or the start of the first record to read.
	LSN pg.LSN
	// PreviousLSN is the start of the last complete record, or 0 if that is unknown.
	PreviousLSN pg.LSN
}

// Reader assembles records from stream bytes that arrive in buffers of any size. After an error or
// a new connection, call RewindTo.
type Reader struct {
	cluster   Cluster
	pageMagic uint16
	cursor    Cursor

	input    []byte
	inputLSN pg.LSN // of input[0]; below cursor.LSN while padding is outstanding

	pageHeader []byte // the received part of an incomplete page header
	partial    []byte // the received part of an incomplete record
	partialLSN pg.LSN
	// partial keeps only the start of a logical message above MaxMessageSize. discardedChecksum covers its whole body so far.
	discardedLength   int
	discardedChecksum uint32
}

// NewReader returns a reader that expects the stream to start at cursor.LSN.
func NewReader(cluster Cluster, cursor Cursor) (*Reader, error) {
	pageMagic, isSupported := pageMagicByVersion[cluster.MajorVersion]
	if !isSupported {
		return nil, fmt.Errorf("PostgreSQL major version %d is not supported: expected %d to %d", cluster.MajorVersion, pg.MinMajorVersion, pg.MaxMajorVersion)
	}
	if size := cluster.SegmentSize; size < PageSize || size&(size-1) != 0 {
		return nil, fmt.Errorf("invalid WAL segment size %d: expected a power of two of at least %d", size, PageSize)
	}
	offset := cursor.LSN % PageSize
	if cursor.LSN%8 != 0 || (offset > 0 && int(offset) < cluster.getPageHeaderSize(cursor.LSN-offset)) {
		return nil, fmt.Errorf("LSN %s is not a record boundary", cursor.LSN)
	}
	return &Reader{cluster: cluster, pageMagic: pageMagic, cursor: cursor, inputLSN: cursor.LSN}, nil
}

// SetTimeline sets the timeline of the following bytes. A page of a later timeline is invalid.
func (r *Reader) SetTimeline(timeline pg.TimelineID) { r.cursor.Timeline = timeline }

// RewindTo discards all input after cursor, which is the position after any record that was read. It
// returns the LSN at which the stream must continue.
func (r *Reader) RewindTo(cursor Cursor) pg.LSN {
	r.cursor = cursor
	r.input = nil
	r.inputLSN = cursor.LSN
	r.pageHeader = r.pageHeader[:0]
	r.partial, r.discardedLength = r.partial[:0], 0
	return cursor.LSN
}

// readRecord stores the next record, unless that needs more input. The record's slices
// are valid as long as the input and batch.
func (r *Reader) readRecord(record *Record, batch *Batch) (isRead bool, err error) {
	for len(r.input) > 0 {
		pageOffset := int(r.inputLSN % PageSize)
		available := r.input[:min(len(r.input), PageSize-pageOffset)]
		switch {
		case r.inputLSN < r.cursor.LSN:
			r.consumeInput(min(len(r.input), int(r.cursor.LSN-r.inputLSN)))
		case pageOffset == len(r.pageHeader):
			if err := r.readPageHeader(); err != nil {
				return false, err
			}
		case len(r.partial) == 0 && len(available) >= recordHeaderSize && getRecordLength(available) <= len(available):
			err = r.finishRecord(record, r.inputLSN, available[:getRecordLength(available)], getRecordLength(available))
			return err == nil, err
		default:
			if isRead, err = r.readFragment(record, batch, available); isRead || err != nil {
				return isRead, err
			}
		}
	}
	if len(r.partial) == 0 && cap(r.partial) > maxRetainedBufferSize {
		r.partial = nil
	}
	return false, nil
}

func getRecordLength(record []byte) int { return int(binary.LittleEndian.Uint32(record)) }

func (r *Reader) consumeInput(length int) {
	r.input = r.input[length:]
	r.inputLSN = r.inputLSN + pg.LSN(length)
}

// readFragment adds bytes of the current page to a record that spans pages or buffers.
func (r *Reader) readFragment(record *Record, batch *Batch, available []byte) (isRead bool, err error) {
	const lengthSize = 4 // never spans pages, because records are aligned
	if len(r.partial) == 0 {
		r.partialLSN = r.inputLSN
	}
	length := lengthSize
	if len(r.partial) >= lengthSize {
		if length = getRecordLength(r.partial); length < recordHeaderSize || length > maxRecordSize {
			return false, newLengthError(r.partialLSN, length)
		}
	}
	fragment := available[:min(len(available), length-len(r.partial)-r.discardedLength)]
	switch {
	case length > maxMessageRecordSize && r.inputLSN/PageSize > r.partialLSN/PageSize+1 && ResourceManager(r.partial[17]) == ManagerMessage:
		if r.discardedLength == 0 {
			r.discardedChecksum = crc32.Update(0, castagnoliTable, r.partial[recordHeaderSize:])
		}
		r.discardedChecksum = crc32.Update(r.discardedChecksum, castagnoliTable, fragment)
		r.discardedLength += len(fragment)
	case len(r.partial) > maxRetainedBufferSize: // page headers have confirmed the length
		r.partial = append(largerow.GrowBuffer(r.partial, length-len(r.partial)), fragment...)
	default:
		r.partial = append(r.partial, fragment...)
	}
	if length == lengthSize || len(r.partial)+r.discardedLength < length {
		r.consumeInput(len(fragment))
		return false, nil
	}
	var data []byte
	data, r.partial = batch.retainRecord(r.partial)
	err = r.finishRecord(record, r.partialLSN, data, len(fragment))
	return err == nil, err
}

func newLengthError(lsn pg.LSN, length int) error {
	return fmt.Errorf("%w: record at %s has length %d: expected %d to %d", ErrInvalid, lsn, length, recordHeaderSize, maxRecordSize)
}

// finishRecord checks and parses a whole record, whose last inputLength bytes start the input.
func (r *Reader) finishRecord(record *Record, lsn pg.LSN, data []byte, inputLength int) error {
	if len(data) < recordHeaderSize {
		return newLengthError(lsn, len(data))
	}
	expected := binary.LittleEndian.Uint32(data[20:])
	actual, discardedLength := computeChecksum(data), r.discardedLength
	if discardedLength > 0 {
		actual, r.discardedLength = crc32.Update(r.discardedChecksum, castagnoliTable, data[:20]), 0
	}
	if expected != actual {
		return fmt.Errorf("%w: record at %s: checksum mismatch: expected 0x%08x, actual 0x%08x", ErrInvalid, lsn, expected, actual)
	}
	if previous := pg.LSN(binary.LittleEndian.Uint64(data[8:])); previous != r.cursor.PreviousLSN && r.cursor.PreviousLSN != 0 {
		return fmt.Errorf("%w: record at %s follows the record at %s: expected %s", ErrInvalid, lsn, previous, r.cursor.PreviousLSN)
	}
	record.LSN = lsn
	record.XID = readXID(data[4:])
	record.Info = data[16]
	record.ResourceManager = ResourceManager(data[17])
	record.checksum = binary.LittleEndian.Uint32(data[20:])
	if !record.parseBody(data[recordHeaderSize:], discardedLength) {
		return record.newMalformedError("header")
	}
	alignment := pg.LSN(8)
	if record.IsSwitch() {
		alignment = pg.LSN(r.cluster.SegmentSize)
	}
	record.EndLSN = (r.inputLSN + pg.LSN(inputLength) + alignment - 1) &^ (alignment - 1)
	r.cursor.LSN = record.EndLSN
	r.cursor.PreviousLSN = lsn
	r.consumeInput(min(len(r.input), int(record.EndLSN-r.inputLSN)))
	return nil
}

// readPageHeader consumes bytes of a page header (XLogPageHeaderData), and checks a complete one.
func (r *Reader) readPageHeader() error {
	pageLSN := r.inputLSN - pg.LSN(len(r.pageHeader))
	size := r.cluster.getPageHeaderSize(pageLSN)
	length := min(len(r.input), size-len(r.pageHeader))
	r.pageHeader = append(r.pageHeader, r.input[:length]...)
	r.consumeInput(length)
	if len(r.pageHeader) < size {
		return nil
	}
	header := r.pageHeader
	r.pageHeader = r.pageHeader[:0]
	if binary.LittleEndian.Uint16(header[2:])&r.cluster.getOverwrittenFlag() != 0 {
		// The publisher crashed before the rest of the record was durable.
		r.partial, r.discardedLength = r.partial[:0], 0
	}
	return r.checkPageHeader(pageLSN, header)
}

func (r *Reader) checkPageHeader(pageLSN pg.LSN, header []byte) (err error) {
	checkField := func(name string, expected, actual uint64) {
		if err == nil && expected != actual {
			err = fmt.Errorf("%w: page at %s has %s 0x%X: expected 0x%X", ErrInvalid, pageLSN, name, actual, expected)
		}
	}
	checkField("magic number", uint64(r.pageMagic), uint64(binary.LittleEndian.Uint16(header)))
	checkField("address", uint64(pageLSN), binary.LittleEndian.Uint64(header[8:]))
	timeline := uint64(binary.LittleEndian.Uint32(header[4:])) + uint64(r.cluster.TimelineOffset)
	checkField("timeline", min(timeline, uint64(r.cursor.Timeline)), timeline)
	var expectedFlags uint64
	if len(header) == longPageHeaderSize {
		expectedFlags |= pageHasLongHeader
		checkField("system identifier", uint64(cmp.Or(r.cluster.ServerID, r.cluster.SystemID)), binary.LittleEndian.Uint64(header[24:]))
		checkField("segment size", uint64(r.cluster.SegmentSize), uint64(binary.LittleEndian.Uint32(header[32:])))
		checkField("page size", PageSize, uint64(binary.LittleEndian.Uint32(header[36:])))
	}
	if len(r.partial) > 0 {
		expectedFlags |= pageIsContinuation
	}
	checkField("flags", expectedFlags, uint64(binary.LittleEndian.Uint16(header[2:])&(pageIsContinuation|pageHasLongHeader)))
	if len(r.partial) > 0 {
		checkField("remaining length", uint64(getRecordLength(r.partial)-len(r.partial)-r.discardedLength), uint64(binary.LittleEndian.Uint32(header[16:])))
	}
	return err
}
