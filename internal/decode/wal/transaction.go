package wal

import (
	"bytes"
	"cmp"
	"encoding/binary"

	"pgfanout/internal/base/pg"
)

// The opcodes of ManagerTransaction.
const (
	OpcodeCommit         = 0x00
	OpcodePrepare        = 0x10
	OpcodeAbort          = 0x20
	OpcodeCommitPrepared = 0x30
	OpcodeAbortPrepared  = 0x40
)

const (
	outcomeHasSections = 0x80

	sectionDatabase      = 0x01
	sectionSubXIDs       = 0x02
	sectionDroppedFiles  = 0x04
	sectionInvalidations = 0x08
	sectionPreparedXID   = 0x10
	sectionOrigin        = 0x20
	sectionGID           = 0x80
	sectionStatistics    = 0x100

	prepareMagic      = 0x57F94534
	prepareHeaderSize = 72
	originSize        = 16 // of xl_xact_origin, which ends an outcome record and the header of a PREPARE
)

// TransactionEnd is a record that commits, aborts or prepares a transaction (xl_xact_commit,
// xl_xact_abort or xl_xact_prepare). Parse reuses SubXIDs.
type TransactionEnd struct {
	XID      pg.XID // for an ABORT, possibly a subtransaction
	Database pg.OID // 0 if the record does not name it
	Time     pg.Timestamp
	SubXIDs  []pg.XID // the subtransactions that end with it, in the order of assignment
	GID      []byte   // only for a two-phase record

	// OriginLSN and OriginTime are valid if Origin is not 0. OriginTime is the time that logical decoding reports.
	Origin     pg.OriginID
	OriginLSN  pg.LSN
	OriginTime pg.Timestamp
}

// Parse sets the fields from a record that has one of the five opcodes above.
func (t *TransactionEnd) Parse(record *Record, majorVersion int) error {
	t.XID = record.XID
	t.Database = 0
	t.SubXIDs = t.SubXIDs[:0]
	t.GID = nil
	t.Origin = record.Origin
	if record.GetOpcode() == OpcodePrepare {
		if !t.parsePrepare(record.MainData) {
			return record.newMalformedError("two-phase state header")
		}
	} else if !t.parseOutcome(record, majorVersion) {
		return record.newMalformedError("transaction outcome")
	}
	return nil
}

func (t *TransactionEnd) parsePrepare(main []byte) (ok bool) {
	if len(main) < prepareHeaderSize || binary.LittleEndian.Uint32(main) != prepareMagic {
		return false
	}
	gidSize := int(binary.LittleEndian.Uint16(main[54:]))
	subXIDsStart := prepareHeaderSize + (gidSize+7)&^7
	subXIDsEnd := subXIDsStart + 4*int(binary.LittleEndian.Uint32(main[28:]))
	if gidSize == 0 || subXIDsEnd > len(main) {
		return false
	}
	t.XID = readXID(main[8:])
	t.Database = readOID(main[12:])
	t.Time = pg.Timestamp(binary.LittleEndian.Uint64(main[16:]))
	t.GID = main[prepareHeaderSize : prepareHeaderSize+gidSize-1]
	t.SubXIDs = appendIdentifiers(t.SubXIDs, main[subXIDsStart:subXIDsEnd])
	t.parseOrigin(main[prepareHeaderSize-originSize:])
	t.OriginTime = cmp.Or(t.OriginTime, t.Time)
	return true
}

func (t *TransactionEnd) parseOrigin(src []byte) {
	t.OriginLSN, t.OriginTime = pg.LSN(binary.LittleEndian.Uint64(src)), pg.Timestamp(binary.LittleEndian.Uint64(src[8:]))
}

func (t *TransactionEnd) parseOutcome(record *Record, majorVersion int) (ok bool) {
	main := record.MainData
	if len(main) < 8 {
		return false
	}
	t.Time = pg.Timestamp(binary.LittleEndian.Uint64(main))
	if record.Info&outcomeHasSections == 0 {
		return true
	}
	if len(main) < 12 {
		return false
	}
	sections := sectionReader{present: binary.LittleEndian.Uint32(main[8:]), src: main[12:]}
	if sections.present&sectionOrigin != 0 && len(sections.src) >= originSize {
		t.parseOrigin(main[len(main)-originSize:])
	}
	if data := sections.readFixed(sectionDatabase, 8); data != nil {
		t.Database = readOID(data)
	}
	t.SubXIDs = appendIdentifiers(t.SubXIDs, sections.readList(sectionSubXIDs, 4))
	if sections.present&sectionPreparedXID == 0 {
		return !sections.isTruncated
	}
	statisticsItemSize := 12
	if majorVersion >= 18 {
		statisticsItemSize = 16
	}
	sections.readList(sectionDroppedFiles, 12)
	sections.readList(sectionStatistics, statisticsItemSize)
	sections.readList(sectionInvalidations, 16)
	if data := sections.readFixed(sectionPreparedXID, 4); data != nil {
		t.XID = readXID(data)
	}
	if sections.present&sectionGID != 0 {
		t.GID, _, ok = bytes.Cut(sections.src, []byte{0})
		return ok
	}
	return !sections.isTruncated
}

// sectionReader reads the optional sections of a commit or abort record.
type sectionReader struct {
	src         []byte
	present     uint32
	isTruncated bool
}

// readFixed returns the next size bytes if the section is present, and otherwise nil.
func (r *sectionReader) readFixed(section uint32, size int) (data []byte) {
	switch {
	case r.present&section == 0:
	case size > len(r.src):
		r.src = nil
		r.isTruncated = true
	default:
		data = r.src[:size]
		r.src = r.src[size:]
	}
	return data
}

// readList returns the items of a section that starts with their count.
func (r *sectionReader) readList(section uint32, itemSize int) []byte {
	if count := r.readFixed(section, 4); count != nil {
		return r.readFixed(section, itemSize*int(binary.LittleEndian.Uint32(count)))
	}
	return nil
}
