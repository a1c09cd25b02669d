package catalog

import (
	"encoding/binary"

	"pgfanout/internal/base/codec"
	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/schema"
)

// row is an immutable catalog row: one length-prefixed value for each column of its definition. A
// NULL is an empty value. A nil row does not exist.
type row []byte

// fields holds the values of a row by field index. An absent value reads as zero.
type fields [maxFieldCount][]byte

func (r row) split() (values fields) {
	reader := codec.NewReader(r)
	for index := range values {
		values[index] = reader.ReadBytes()
	}
	return values
}

func (f *fields) join(id catalogID) row {
	joined := make([]byte, 0, 256)
	for _, value := range f[:len(definitions[id].columns)] {
		joined = codec.AppendBytes(joined, value)
	}
	return append(row(nil), joined...) // without spare capacity
}

func (f *fields) getInteger(index int) uint32 {
	var padded [4]byte
	if index != noField {
		copy(padded[:], f[index])
	}
	return binary.LittleEndian.Uint32(padded[:])
}

func (f *fields) getOID(index int) pg.OID    { return pg.OID(f.getInteger(index)) }
func (f *fields) getInt16(index int) int16   { return int16(f.getInteger(index)) }
func (f *fields) getByte(index int) uint8    { return uint8(f.getInteger(index)) }
func (f *fields) getBool(index int) bool     { return f.getInteger(index) != 0 }
func (f *fields) getString(index int) string { return string(f[index]) }

func (f *fields) getVector(index int) []int16 {
	var elements []int16
	for data := f[index]; len(data) >= 2; data = data[2:] {
		elements = append(elements, int16(binary.LittleEndian.Uint16(data)))
	}
	return elements
}

func (f *fields) getOIDVector(index int) []pg.OID {
	var elements []pg.OID
	for data := f[index]; len(data) >= 4; data = data[4:] {
		elements = append(elements, pg.OID(binary.LittleEndian.Uint32(data)))
	}
	return elements
}

func (f *fields) getStorage(lengthIndex, alignmentIndex int) schema.Storage {
	storage := schema.Storage{Length: f.getInt16(lengthIndex), Alignment: 1}
	switch f.getByte(alignmentIndex) {
	case 's':
		storage.Alignment = 2
	case 'i':
		storage.Alignment = 4
	case 'd':
		storage.Alignment = 8
	}
	return storage
}

// getKey returns the logical key of a row of the given catalog.
func (f *fields) getKey(id catalogID) rowKey {
	return makeKey(id, f.getOID(definitions[id].groupField), f.getOID(definitions[id].keyField))
}

// listKeys returns the keys under which a row is stored: its logical key, then those of secondary
// indexes. System attributes are not stored.
func (f *fields) listKeys(id catalogID) []rowKey {
	keys := []rowKey{f.getKey(id)}
	switch {
	case id == pgAttribute && f.getInt16(attributeNumber) <= 0:
		return nil
	case id == pgClass && f.getOID(classFileNode) != 0 && f.getByte(classPersistence) != persistenceTemporary:
		keys = append(keys, makeKey(classesByFile, f.getOID(classFileNode), f.getOID(classOID)))
	case id == pgConstraint && f.getOID(constraintDomain) != 0:
		keys = append(keys, makeKey(constraintsByDomain, f.getOID(constraintDomain), f.getOID(constraintOID)))
	case id == pgRange:
		keys = append(keys, makeKey(rangesByMultirange, f.getOID(rangeMultirange), 0))
	}
	return keys
}
