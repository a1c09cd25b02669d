package catalog

import (
	"bytes"
	"encoding/binary"
	"slices"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/datum"
)

// WAL does not show a USING clause, so each column that ALTER COLUMN TYPE has assigned counts as converted. That
// statement updates the column's row of pg_attribute even if the type stays the same, whereas the statements for defaults,
// NOT NULL, names and privileges change an attribute that is no property of the type.
//
// Since 15.20, 16.16, 17.12 and 18.7, it also stores a new version in attoptions, and then writes the same version to
// all later columns, which it does not convert. A version is the WAL insert position, so no two statements share one.

var (
	typePropertyNames = []string{"atttypid", "atttypmod", "attcollation", "attndims", "attlen", "attbyval", "attalign", "attstorage", "attcompression", "attmissingval"}
	versionPrefix     = []byte("pg_attver=")
)

// missedConversionsKey marks a transaction that was open in a checkpoint before firstAllConversionsVersion.
var missedConversionsKey = makeKey(convertedColumns, 0, 0)

// markConversion records a column that may have a USING clause. after has the fields of newTuple, which is nil if WAL omits
// a part of it. The row of convertedColumns is the column's version, or marker.
func (c heapChange) markConversion(oldTuple, newTuple []byte, after *fields) {
	if c.file.catalog != pgAttribute || oldTuple == nil || after == nil || after.getInt16(attributeNumber) <= 0 {
		return
	}
	attributes := c.mirror.layouts[pgAttribute]
	if !attributes.mayBeConversion(oldTuple, newTuple) {
		return
	}
	open := c.getTransaction()
	key := makeKey(convertedColumns, after.getOID(attributeClass), pg.OID(after.getInt16(attributeNumber)))
	version := attributes.readVersion(newTuple)
	isNewVersion := version != nil && (isSummary(oldTuple) || !bytes.Equal(version, attributes.readVersion(oldTuple)))
	switch {
	case !isNewVersion:
		open.writeRow(c.record.XID, key, marker)
	case !slices.ContainsFunc(open.overlay[key.group], func(converted item) bool { return bytes.Equal(converted.row, version) }):
		open.writeRow(c.record.XID, key, bytes.Clone(version))
	}
}

// mayBeConversion reports whether ALTER COLUMN TYPE can have caused an update of pg_attribute.
func (l layout) mayBeConversion(oldTuple, newTuple []byte) bool {
	var oldReader, newReader datum.TupleReader
	if isSummary(oldTuple) || oldReader.ResetLogged(oldTuple) != nil || newReader.ResetLogged(newTuple) != nil {
		return true
	}
	for _, attribute := range l {
		oldData, _, oldErr := oldReader.Next(attribute.storage)
		newData, _, newErr := newReader.Next(attribute.storage)
		if oldErr != nil || newErr != nil {
			break
		}
		if !bytes.Equal(oldData, newData) && !slices.Contains(typePropertyNames, attribute.name) &&
			(attribute.name != "attoptions" || bytes.Equal(l.readVersion(oldTuple), l.readVersion(newTuple))) {
			return false
		}
	}
	return true
}

// readVersion returns the option pg_attver of a logged tuple of pg_attribute, or nil.
func (l layout) readVersion(tuple []byte) []byte {
	var reader datum.TupleReader
	if reader.ResetLogged(tuple) != nil {
		return nil
	}
	for _, attribute := range l {
		data, form, err := reader.Next(attribute.storage)
		if err != nil {
			return nil
		}
		if attribute.name != "attoptions" || form == datum.FormNull || form == datum.FormAbsent {
			continue
		}
		options, err := datum.ExpandInline(data, form)
		if err != nil {
			return nil
		}
		return findTextElement(options, versionPrefix)
	}
	return nil
}

// findTextElement returns the element of a one-dimensional text array without NULLs that starts with prefix, or nil.
func findTextElement(array, prefix []byte) []byte {
	const lengthSize = 4 // construct_array gives each element a long varlena header, which the length includes
	for offset := vectorHeaderSize; offset+lengthSize <= len(array); {
		end := offset + int(binary.LittleEndian.Uint32(array[offset:])>>2)
		if end < offset+lengthSize || end > len(array) {
			break
		}
		if element := array[offset+lengthSize : end]; bytes.HasPrefix(element, prefix) {
			return element
		}
		offset = (end + 3) &^ 3
	}
	return nil
}
