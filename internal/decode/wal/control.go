package wal

import (
	"encoding/binary"
	"slices"

	"pgfanout/internal/base/pg"
)

// The opcodes of ManagerXLOG.
const (
	OpcodeShutdownCheckpoint = 0x00
	OpcodeOnlineCheckpoint   = 0x10
	opcodeSwitch             = 0x40
	OpcodeParameterChange    = 0x60
	OpcodeEndOfRecovery      = 0x90
)

// ParseParameterChange reports whether a PARAMETER_CHANGE record sets wal_level to logical.
func ParseParameterChange(record *Record) (isLogical bool, err error) {
	const levelLogical = 2
	if len(record.MainData) < 24 {
		return false, record.newMalformedError("parameter change")
	}
	return binary.LittleEndian.Uint32(record.MainData[20:]) == levelLogical, nil
}

// ParseRedoLSN returns the redo LSN of a shutdown or online checkpoint record.
func ParseRedoLSN(record *Record) (pg.LSN, error) {
	if len(record.MainData) < 8 {
		return 0, record.newMalformedError("checkpoint")
	}
	return pg.LSN(binary.LittleEndian.Uint64(record.MainData)), nil
}

// ParseNextXID returns the next XID of a shutdown or online checkpoint record.
func ParseNextXID(record *Record) (pg.XID, error) {
	const offset = 24
	if len(record.MainData) < offset+8 {
		return 0, record.newMalformedError("checkpoint")
	}
	return readXID(record.MainData[offset:]), nil
}

// FindChangedFile returns the file of a record that creates a relation's storage, or that inserts, updates or deletes its tuples.
func (r *Record) FindChangedFile() (_ RelFileLocator, isFound bool) {
	const opcodeCreate, locatorSize = 0x10, 12
	opcode := r.GetOpcode()
	switch {
	case r.ResourceManager == managerStorage && opcode == opcodeCreate && len(r.MainData) >= locatorSize:
		return RelFileLocator{Tablespace: readOID(r.MainData), Database: readOID(r.MainData[4:]), FileNode: readOID(r.MainData[8:])}, true
	case len(r.Blocks) == 0:
	case r.ResourceManager == ManagerHeap2 && opcode == OpcodeMultiInsert,
		r.ResourceManager == ManagerHeap && slices.Contains([]uint8{OpcodeInsert, OpcodeDelete, OpcodeUpdate, OpcodeHotUpdate}, opcode):
		return r.Blocks[0].File, true
	}
	return RelFileLocator{}, false
}

// OpcodeRunningTransactions is an opcode of ManagerStandby.
const OpcodeRunningTransactions = 0x10

// ParseRunningTransactions returns the snapshot in an xl_running_xacts.
func ParseRunningTransactions(record *Record) (pg.Snapshot, error) {
	const xidsOffset = 24
	main := record.MainData
	if len(main) < xidsOffset || xidsOffset+4*int(binary.LittleEndian.Uint32(main)) > len(main) {
		return pg.Snapshot{}, record.newMalformedError("list of running transactions")
	}
	xids := appendIdentifiers[pg.XID](nil, main[xidsOffset:][:4*binary.LittleEndian.Uint32(main)])
	slices.Sort(xids)
	return pg.Snapshot{Xmin: readXID(main[16:]), Xmax: readXID(main[12:]), InProgress: xids}, nil
}

// RelationMap is xl_relmap_update: the file nodes of all mapped catalogs of one database.
type RelationMap struct {
	Database, Tablespace pg.OID
	FileNodes            map[pg.OID]pg.OID // by relation OID
}

// ParseRelationMap parses a record of ManagerRelationMap.
func ParseRelationMap(record *Record) (RelationMap, error) {
	const magic, pairsOffset = 0x592717, 20
	main := record.MainData
	if len(main) < pairsOffset || binary.LittleEndian.Uint32(main[12:]) != magic ||
		pairsOffset+8*int(binary.LittleEndian.Uint32(main[16:])) > len(main) {
		return RelationMap{}, record.newMalformedError("relation map")
	}
	relationMap := RelationMap{Database: readOID(main), Tablespace: readOID(main[4:]), FileNodes: map[pg.OID]pg.OID{}}
	for index := range int(binary.LittleEndian.Uint32(main[16:])) {
		pair := main[pairsOffset+8*index:]
		relationMap.FileNodes[readOID(pair)] = readOID(pair[4:])
	}
	return relationMap, nil
}
