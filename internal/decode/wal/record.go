// Package wal frames, checks and parses the physical WAL of PostgreSQL 15 to 19 (64-bit,
// little-endian, 8 kB pages). It performs no I/O and does not allocate for a record.
//
// A Reader turns the bytes of a replication stream into Records. The Parse functions interpret the
// records that logical decoding needs. Every result aliases the record that it was parsed from.
package wal

import (
	"encoding/binary"
	"errors"
	"fmt"

	"pgfanout/internal/base/pg"
)

// ErrInvalid reports bytes that are not valid WAL of the expected cluster.
var ErrInvalid = errors.New("invalid WAL")

// ResourceManager is RmgrId: the subsystem that wrote a record.
type ResourceManager uint8

// The resource managers whose records this package parses.
const (
	ManagerXLOG        ResourceManager = 0
	ManagerTransaction ResourceManager = 1
	managerStorage     ResourceManager = 2
	ManagerRelationMap ResourceManager = 7
	ManagerStandby     ResourceManager = 8
	ManagerHeap2       ResourceManager = 9
	ManagerHeap        ResourceManager = 10
	ManagerMessage     ResourceManager = 21
)

// MainFork is the fork that holds a relation's tuples.
const MainFork = 0

// RelFileLocator identifies the storage of a relation. Shared catalogs have Database 0.
type RelFileLocator struct {
	Tablespace, Database, FileNode pg.OID
}

func (l RelFileLocator) String() string {
	return fmt.Sprintf("%d/%d/%d", l.Tablespace, l.Database, l.FileNode)
}

// Block is a record's reference to one page (XLogRecordBlockHeader).
type Block struct {
	File          RelFileLocator
	Number        uint32
	ID            uint8
	Fork          uint8
	IsInitialized bool   // redo initializes the page
	Data          []byte // empty if there is none
	Image         []byte // as stored, empty if there is none; see RestoreImage

	dataLength, imageLength uint16
	holeOffset, holeLength  uint16
	imageFlags              uint8
}

// Record is a checked WAL record (XLogRecord).
type Record struct {
	LSN pg.LSN
	// EndLSN is the position after the record and its padding.
	EndLSN pg.LSN
	XID    pg.XID
	// TopLevelXID is nonzero only in the first record of a subtransaction.
	TopLevelXID     pg.XID
	ResourceManager ResourceManager
	Info            uint8
	Origin          pg.OriginID // 0 unless the record is a change of a session with a replication origin
	checksum        uint32
	MainData        []byte
	Blocks          []Block // in ID order
}

const (
	recordHeaderSize = 24
	maxBlockID       = 32

	headerIDTopLevelXID   = 252
	headerIDOrigin        = 253
	headerIDLongMainData  = 254
	headerIDShortMainData = 255

	blockForkMask      = 0x0F
	blockHasImage      = 0x10
	blockIsInitialized = 0x40
	blockHasSameFile   = 0x80
)

// GetOpcode returns Info without its flag bits, for comparison with the Opcode constants.
func (r *Record) GetOpcode() uint8 {
	if r.ResourceManager == ManagerXLOG {
		return r.Info & 0xF0
	}
	return r.Info & 0x70
}

// GetBlock returns the reference with the given ID if it is to the main fork, or else nil.
func (r *Record) GetBlock(id uint8) *Block {
	for index := range r.Blocks {
		if block := &r.Blocks[index]; block.ID == id && block.Fork == MainFork {
			return block
		}
	}
	return nil
}

// newMalformedError reports a record with a valid checksum whose structure cannot be parsed.
func (r *Record) newMalformedError(structure string) error {
	return fmt.Errorf("%w: record at %s (resource manager %d, info 0x%02X) has a malformed %s",
		ErrInvalid, r.LSN, r.ResourceManager, r.Info, structure)
}

// parseBody sets TopLevelXID, Origin, Blocks and MainData from the bytes after the record header, which lack their last discardedLength. Blocks
// must have a capacity above maxBlockID.
func (r *Record) parseBody(body []byte, discardedLength int) (ok bool) {
	r.TopLevelXID, r.Origin = 0, 0
	r.Blocks = r.Blocks[:0]
	payloadLength := 0
	mainLength := 0
	for mainLength == 0 && len(body) > payloadLength {
		id := body[0]
		switch {
		case id <= maxBlockID:
			headerSize := r.parseBlockHeader(body)
			if headerSize == 0 {
				return false
			}
			block := &r.Blocks[len(r.Blocks)-1]
			payloadLength += int(block.dataLength) + int(block.imageLength)
			body = body[headerSize:]
		case id == headerIDShortMainData && len(body) >= 2:
			mainLength = int(body[1])
			body = body[2:]
		case id == headerIDLongMainData && len(body) >= 5:
			mainLength = int(binary.LittleEndian.Uint32(body[1:]))
			body = body[5:]
		case id == headerIDTopLevelXID && len(body) >= 5:
			r.TopLevelXID = pg.XID(binary.LittleEndian.Uint32(body[1:]))
			body = body[5:]
		case id == headerIDOrigin && len(body) >= 3:
			r.Origin = pg.OriginID(binary.LittleEndian.Uint16(body[1:]))
			body = body[3:]
		default:
			return false
		}
	}
	if len(body)+discardedLength != payloadLength+mainLength || discardedLength > mainLength {
		return false
	}
	for index := range r.Blocks {
		block := &r.Blocks[index]
		block.Image = body[:block.imageLength]
		body = body[block.imageLength:]
		block.Data = body[:block.dataLength]
		body = body[block.dataLength:]
	}
	r.MainData = body
	return true
}

// parseBlockHeader appends the block reference at the start of src to Blocks. It returns the size
// of the reference, or 0 if that is malformed.
func (r *Record) parseBlockHeader(src []byte) int {
	count := len(r.Blocks)
	if len(src) < 8 || (count > 0 && src[0] <= r.Blocks[count-1].ID) {
		return 0
	}
	r.Blocks = r.Blocks[:count+1]
	block := &r.Blocks[count]
	flags := src[1]
	size := 4
	block.ID = src[0]
	block.Fork = flags & blockForkMask
	block.IsInitialized = flags&blockIsInitialized != 0
	block.dataLength = binary.LittleEndian.Uint16(src[2:])
	block.imageLength = 0
	if flags&blockHasImage != 0 {
		imageHeaderSize := block.parseImageHeader(src[size:])
		if imageHeaderSize == 0 {
			return 0
		}
		size += imageHeaderSize
	}
	src = src[size:]
	switch {
	case flags&blockHasSameFile == 0 && len(src) >= 16:
		block.File = RelFileLocator{readOID(src), readOID(src[4:]), readOID(src[8:])}
		block.Number = binary.LittleEndian.Uint32(src[12:])
		return size + 16
	case flags&blockHasSameFile != 0 && len(src) >= 4 && count > 0:
		block.File = r.Blocks[count-1].File
		block.Number = binary.LittleEndian.Uint32(src)
		return size + 4
	}
	return 0
}

func readOID(src []byte) pg.OID { return pg.OID(binary.LittleEndian.Uint32(src)) }

func readXID(src []byte) pg.XID { return pg.XID(binary.LittleEndian.Uint32(src)) }
