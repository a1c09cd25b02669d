package catalog

import (
	"bytes"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"testing"

	"pgfanout/internal/base/codec"
	"pgfanout/internal/base/pg"
	"pgfanout/internal/decode/wal"
	"pgfanout/internal/format/schema"
)

const (
	sampleDatabase pg.OID = 5
	sampleTable    pg.OID = 20000
	sampleEnum     pg.OID = 20001
	sampleXID      pg.XID = 700
)

// makeFields accepts strings and integers by field index.
func makeFields(values map[int]any) *fields {
	var made fields
	for index, value := range values {
		switch value := value.(type) {
		case string:
			made[index] = []byte(value)
		case int:
			made[index] = binary.LittleEndian.AppendUint32(nil, uint32(value))
		case pg.OID:
			made[index] = binary.LittleEndian.AppendUint32(nil, uint32(value))
		}
	}
	return &made
}

// newSampleMirror returns a small mirror that has every kind of state.
func newSampleMirror() *Mirror {
	rows := store{}
	addRow := func(id catalogID, values map[int]any) {
		made := makeFields(values)
		for _, key := range made.listKeys(id) {
			rows.putRow(key, made.join(id))
		}
	}
	m := newMirror(schema.Database{MajorVersion: 18, Encoding: "UTF8"}, sampleDatabase)
	for id, definition := range definitions {
		m.mappedFiles[id] = definition.oid
	}
	for _, id := range []catalogID{pgClass, pgPublicationRel} {
		for index, column := range definitions[id].columns {
			length := 4
			if column.kind != kindFixed {
				length = -1
			}
			addRow(pgAttribute, map[int]any{attributeClass: definitions[id].oid, attributeNumber: index + 1, attributeName: column.name, attributeLength: length})
		}
	}
	addRow(pgNamespace, map[int]any{namespaceOID: 2200, namespaceName: "public"})
	addRow(pgType, map[int]any{typeOID: sampleEnum, typeName: "mood", typeNamespace: 2200, typeKind: "e", typeLength: 4, typeAlignment: "i"})
	addRow(pgEnum, map[int]any{enumType: sampleEnum, enumOID: 20002, enumLabel: "sad"})
	addRow(pgClass, map[int]any{
		classOID: sampleTable, className: "a", classNamespace: 2200, classFileNode: sampleTable,
		classKind: "r", classPersistence: "p", classIdentity: "d", classAttributeCount: 1,
	})
	addRow(pgAttribute, map[int]any{attributeClass: sampleTable, attributeNumber: 1, attributeName: "id", attributeType: sampleEnum, attributeLength: 4})
	addRow(pgIndex, map[int]any{
		indexClass: sampleTable, indexKeyCount: 1, indexIsPrimary: 1, indexIsImmediate: 1, indexIsValid: 1, indexIsLive: 1, indexColumns: "\x01\x00",
	})
	addRow(pgPublication, map[int]any{publicationOID: 20003, publicationName: "p"})
	addRow(pgPublicationRel, map[int]any{memberPublication: 20003, memberOID: sampleTable})
	m.buildDescriptors(rows)
	m.selectFiles()
	m.pages.files[definitions[pgClass].oid].pages[0] = &page{lsn: 8, tuples: [][]byte{makeSampleTuple(), nil}}
	m.transactions[sampleXID] = newTransaction(rows)
	m.transactions[sampleXID].applyChange(sampleXID, pgAttribute, nil, makeFields(map[int]any{
		attributeClass: sampleTable, attributeNumber: 2, attributeType: sampleEnum, attributeHasMissing: 1, attributeMissing: "s\x03sad\x00",
	}))
	return m
}

// makeSampleTuple returns a logged tuple with two attributes.
func makeSampleTuple() []byte { return []byte{2, 0, 0, 0, 24, 0, 0x20, 0x4E, 0, 0, 5, 'b'} }

// commitAll commits every open transaction, and checks that the state survives its encoding.
func commitAll(t *testing.T, m *Mirror) {
	for _, xid := range m.GetOpenXIDs() {
		_, _ = m.Resolve(wal.RelFileLocator{FileNode: sampleTable}, xid)
		m.TakeAddedColumns(xid, xid)
		m.Commit(xid, nil)
	}
	reader := codec.NewReader(schema.AppendChange(nil, m.GetState().ToChange()))
	if schema.ReadChange(reader); reader.Finish() != nil {
		t.Fatal("the encoding of the state is malformed")
	}
}

func FuzzReadCheckpoint(f *testing.F) {
	sample := newSampleMirror().AppendCheckpoint(nil)
	f.Add(sample[:len(sample)-crc32.Size])
	f.Fuzz(func(t *testing.T, body []byte) {
		m, err := ReadCheckpoint(binary.LittleEndian.AppendUint32(bytes.Clone(body), codec.ComputeChecksum(body)))
		if err != nil {
			return
		}
		if _, err := ReadCheckpoint(m.AppendCheckpoint(nil)); err != nil {
			t.Fatal(err)
		}
		commitAll(t, m)
	})
}

func FuzzObserve(f *testing.F) {
	f.Add(false, uint8(wal.OpcodeInsert), []byte{2, 0, 0}, makeSampleTuple(), []byte{})
	f.Add(false, uint8(wal.OpcodeDelete), []byte{0, 0, 0, 0, 1, 0, 0, 0}, []byte{}, []byte{})
	f.Add(false, uint8(wal.OpcodeUpdate), []byte{0, 0, 0, 0, 1, 0, 0, 0x20, 0, 0, 0, 0, 2, 0}, []byte{4, 0, 2, 0, 0, 0, 24, 0, 5, 'c'}, []byte{})
	f.Add(false, uint8(wal.OpcodeInplace), []byte{1, 0}, []byte{1, 2, 3, 4}, []byte{})
	f.Add(true, uint8(wal.OpcodeMultiInsert), []byte{0, 0, 1, 0, 2, 0}, append([]byte{7, 0}, makeSampleTuple()...),
		[]byte{pageLowerOffset: 28, pageHeaderSize: 0, 0x81, 0x40, 0})
	f.Fuzz(func(t *testing.T, isHeap2 bool, info uint8, mainData, blockData, imagePrefix []byte) {
		var image [wal.PageSize]byte
		copy(image[:], imagePrefix)
		_ = new(page).loadImage(&image)
		for _, id := range []catalogID{pgClass, pgPublicationRel} {
			record := &wal.Record{XID: sampleXID, ResourceManager: wal.ManagerHeap, Info: info, MainData: mainData, Blocks: []wal.Block{
				{File: wal.RelFileLocator{Tablespace: 1663, Database: sampleDatabase, FileNode: definitions[id].oid}, Data: blockData},
			}}
			if isHeap2 {
				record.ResourceManager = wal.ManagerHeap2
			}
			if m := newSampleMirror(); m.Observe(record, sampleXID) == nil {
				commitAll(t, m)
			}
		}
	})
}

func TestReadCheckpointRejectsDamage(t *testing.T) {
	sample := newSampleMirror().AppendCheckpoint(nil)
	for offset := range sample {
		damaged := bytes.Clone(sample)
		damaged[offset] ^= 1
		for _, input := range [][]byte{damaged, sample[:offset]} {
			if _, err := ReadCheckpoint(input); !errors.Is(err, codec.ErrMalformed) {
				t.Fatalf("damage at offset %d: expected ErrMalformed, actual %v", offset, err)
			}
		}
	}
}
