package wal

import (
	"encoding/binary"

	"pgfanout/internal/base/pg"
)

// The opcodes of ManagerHeap, and OpcodeMultiInsert of ManagerHeap2.
const (
	OpcodeInsert      = 0x00
	OpcodeDelete      = 0x10
	OpcodeUpdate      = 0x20
	OpcodeTruncate    = 0x30
	OpcodeHotUpdate   = 0x40
	OpcodeConfirm     = 0x50
	OpcodeInplace     = 0x70
	OpcodeMultiInsert = 0x50
)

const (
	heapInitializesPage = 0x80
	loggedHeaderSize    = 5
)

// Tuple is a logged heap tuple: t_infomask2, t_infomask and t_hoff (xl_heap_header), then the tuple
// from its null bitmap. It is nil if the record does not contain the tuple.
type Tuple = []byte

// parseTuple sets tuple to src if isPresent, and otherwise to nil.
func parseTuple(tuple *Tuple, isPresent bool, src []byte) (ok bool) {
	if !isPresent {
		*tuple = nil
		return true
	}
	*tuple = src
	return len(src) >= loggedHeaderSize
}

// Insert is xl_heap_insert.
type Insert struct {
	Block         *Block
	LinePointer   uint16
	IsSpeculative bool
	IsLogical     bool  // logged for logical decoding, so New is present even beside an image
	New           Tuple // absent if it is only in the image of Block
}

// Parse sets the fields from an INSERT record.
func (i *Insert) Parse(record *Record) error {
	main := record.MainData
	i.Block = record.GetBlock(0)
	if i.Block == nil || len(main) < 3 || !parseTuple(&i.New, len(i.Block.Data) > 0, i.Block.Data) {
		return record.newMalformedError("heap insert")
	}
	i.LinePointer = binary.LittleEndian.Uint16(main)
	i.IsSpeculative = main[2]&0x04 != 0
	i.IsLogical = main[2]&0x08 != 0
	return nil
}

// Delete is xl_heap_delete.
type Delete struct {
	Block         *Block
	LinePointer   uint16
	IsSpeculative bool  // cancels a speculative insert
	IsLogical     bool  // false if REPACK (CONCURRENTLY) repeats the DELETE in its transient heap
	Old           Tuple // the replica identity; absent if there is none
}

// Parse sets the fields from a DELETE record.
func (d *Delete) Parse(record *Record) error {
	main := record.MainData
	d.Block = record.GetBlock(0)
	if d.Block == nil || len(main) < 8 || !parseTuple(&d.Old, main[7]&0x06 != 0, main[8:]) {
		return record.newMalformedError("heap delete")
	}
	d.LinePointer = binary.LittleEndian.Uint16(main[4:])
	d.IsSpeculative = main[7]&0x08 != 0
	d.IsLogical = main[7]&0x20 == 0
	return nil
}

// Update is xl_heap_update.
type Update struct {
	OldBlock, NewBlock             *Block // equal if the tuple stays on its page
	OldLinePointer, NewLinePointer uint16
	// PrefixLength and SuffixLength count the bytes at each end of the previous version's data (from
	// t_hoff) that New omits. Both are 0 if IsLogical.
	PrefixLength, SuffixLength int
	IsLogical                  bool  // logged for logical decoding, so New is present even beside an image
	Old                        Tuple // the replica identity; absent if it is unchanged or there is none
	New                        Tuple // absent if it is only in the image of NewBlock
}

// Parse sets the fields from an UPDATE or HOT_UPDATE record.
func (u *Update) Parse(record *Record) error {
	main := record.MainData
	u.NewBlock = record.GetBlock(0)
	if u.NewBlock == nil || len(main) < 14 {
		return record.newMalformedError("heap update")
	}
	u.OldBlock = record.GetBlock(1)
	if u.OldBlock == nil {
		u.OldBlock = u.NewBlock
	}
	u.OldLinePointer = binary.LittleEndian.Uint16(main[4:])
	u.NewLinePointer = binary.LittleEndian.Uint16(main[12:])
	flags := main[7]
	data := u.NewBlock.Data
	u.IsLogical = flags&0x10 != 0
	u.PrefixLength = 0
	u.SuffixLength = 0
	if flags&0x20 != 0 && len(data) >= 2 {
		u.PrefixLength = int(binary.LittleEndian.Uint16(data))
		data = data[2:]
	}
	if flags&0x40 != 0 && len(data) >= 2 {
		u.SuffixLength = int(binary.LittleEndian.Uint16(data))
		data = data[2:]
	}
	if !parseTuple(&u.New, len(u.NewBlock.Data) > 0, data) || !parseTuple(&u.Old, flags&0x0C != 0, main[14:]) {
		return record.newMalformedError("heap update")
	}
	return nil
}

// MultiInsert is xl_heap_multi_insert. Parse reuses its slices.
type MultiInsert struct {
	Block        *Block
	IsLast       bool // the last record of its batch
	IsLogical    bool // logged for logical decoding, so Tuples is present even beside an image
	LinePointers []uint16
	Tuples       []Tuple // one for each line pointer; empty if they are only in the image of Block
}

// Parse sets the fields from a MULTI_INSERT record.
func (m *MultiInsert) Parse(record *Record) error {
	if !m.parseLinePointers(record) || !m.parseTuples() {
		return record.newMalformedError("heap multi-insert")
	}
	return nil
}

func (m *MultiInsert) parseLinePointers(record *Record) (ok bool) {
	main := record.MainData
	m.Block = record.GetBlock(0)
	if m.Block == nil || len(main) < 4 {
		return false
	}
	m.IsLast = main[0]&0x02 != 0
	m.IsLogical = main[0]&0x08 != 0
	m.LinePointers = m.LinePointers[:0]
	for index := range int(binary.LittleEndian.Uint16(main[2:])) {
		switch {
		case record.Info&heapInitializesPage != 0:
			m.LinePointers = append(m.LinePointers, uint16(index+1))
		case len(main) >= 6+2*index:
			m.LinePointers = append(m.LinePointers, binary.LittleEndian.Uint16(main[4+2*index:]))
		default:
			return false
		}
	}
	return true
}

func (m *MultiInsert) parseTuples() (ok bool) {
	m.Tuples = m.Tuples[:0]
	data := m.Block.Data
	for offset := 0; offset < len(data); offset += offset & 1 {
		if len(data) < offset+2 {
			return false
		}
		end := offset + 2 + loggedHeaderSize + int(binary.LittleEndian.Uint16(data[offset:]))
		if end > len(data) {
			return false
		}
		m.Tuples = append(m.Tuples, data[offset+2:end])
		offset = end
	}
	return len(data) == 0 || len(m.Tuples) == len(m.LinePointers)
}

// ParseLinePointer returns the target of a CONFIRM or INPLACE record. For INPLACE, the block's
// Data is the tuple's new data from t_hoff, unless the block has an image.
func ParseLinePointer(record *Record) (*Block, uint16, error) {
	block := record.GetBlock(0)
	if block == nil || len(record.MainData) < 2 {
		return nil, 0, record.newMalformedError("line pointer")
	}
	return block, binary.LittleEndian.Uint16(record.MainData), nil
}

// Truncate is xl_heap_truncate.
type Truncate struct {
	Database        pg.OID
	RestartIdentity bool
	IsCascading     bool
	Relations       []pg.OID
}

// Parse sets the fields from a TRUNCATE record.
func (t *Truncate) Parse(record *Record) error {
	main := record.MainData
	if len(main) < 12 || len(main) != 12+4*int(binary.LittleEndian.Uint32(main[4:])) {
		return record.newMalformedError("heap truncate")
	}
	t.Database = readOID(main)
	t.IsCascading, t.RestartIdentity = main[8]&1 != 0, main[8]&2 != 0
	t.Relations = appendIdentifiers(t.Relations[:0], main[12:])
	return nil
}

// appendIdentifiers appends the 32-bit values of src.
func appendIdentifiers[T ~uint32](dst []T, src []byte) []T {
	for ; len(src) >= 4; src = src[4:] {
		dst = append(dst, T(binary.LittleEndian.Uint32(src)))
	}
	return dst
}
