package catalog

import (
	"bytes"
	"fmt"
	"slices"

	"pgfanout/internal/format/datum"
	"pgfanout/internal/format/schema"
)

// vectorHeaderSize is the size of the array header of an int2vector, on disk and in send format.
const vectorHeaderSize = 20

// layout lists the attributes of a catalog's tuples, up to the last one that a row stores.
type layout []layoutAttribute

type layoutAttribute struct {
	storage schema.Storage
	field   int // noField if the row omits the attribute
	name    string
}

// buildLayout derives a catalog's layout from its own pg_attribute rows, so that no offset depends
// on the major version.
func (v view) buildLayout(id catalogID) layout {
	var attributes layout
	usedCount := 0
	for _, attribute := range v.listRows(pgAttribute, definitions[id].oid) {
		field := slices.IndexFunc(definitions[id].columns, func(column columnDefinition) bool {
			return column.name == attribute.getString(attributeName)
		})
		attributes = append(attributes, layoutAttribute{attribute.getStorage(attributeLength, attributeAlignment), field, attribute.getString(attributeName)})
		if field != noField {
			usedCount = len(attributes)
		}
	}
	return attributes[:usedCount]
}

// externalReader returns the payload of the value that a TOAST pointer refers to.
type externalReader func(pointer []byte) ([]byte, error)

// ignoreExternal is the externalReader for an old tuple, whose chunks are not in WAL.
func ignoreExternal([]byte) ([]byte, error) { return nil, nil }

// parseTuple returns the fields of a logged tuple of the given catalog.
func (l layout) parseTuple(id catalogID, tuple []byte, readExternal externalReader) (*fields, error) {
	var reader datum.TupleReader
	if err := reader.ResetLogged(tuple); err != nil {
		return nil, err
	}
	values := &fields{}
	for _, attribute := range l {
		data, form, err := reader.Next(attribute.storage)
		if err != nil {
			return nil, err
		}
		if attribute.field == noField || form == datum.FormNull || form == datum.FormAbsent {
			continue
		}
		column := definitions[id].columns[attribute.field]
		if column.kind == kindExpression && (form == datum.FormExternal || len(data) > maxExpressionSize) {
			values[attribute.field] = schema.DigestExpression(nil)
			continue
		}
		if id == pgConstraint && form == datum.FormExternal { // its TOAST relation is not mirrored
			continue
		}
		if form == datum.FormExternal {
			data, err = readExternal(data)
		} else {
			data, err = datum.ExpandInline(data, form)
		}
		if err != nil {
			return nil, fmt.Errorf("column %s: %w", column.name, err)
		}
		switch column.kind {
		case kindName:
			data, _, _ = bytes.Cut(data, []byte{0})
		case kindVector, kindOIDVector:
			data = data[min(len(data), vectorHeaderSize):]
		case kindExpression:
			data = schema.DigestExpression(data)
		case kindMissing:
			data = append([]byte{missingOnDisk}, data...)
		}
		values[attribute.field] = data
	}
	return values, nil
}

// readExternal is the externalReader for a new tuple, whose chunks its transaction has inserted.
// It reads only prqual, whose rows are never updated.
func (t *transaction) readExternal(data []byte) ([]byte, error) {
	pointer, err := datum.ParseToastPointer(data)
	if err != nil {
		return nil, err
	}
	var stored []byte
	for _, chunk := range t.listRows(filterChunks, pointer.ValueOID) {
		stored = append(stored, chunk[chunkData]...)
	}
	if len(stored) != pointer.StoredSize {
		return nil, fmt.Errorf("TOAST value %d: expected %d bytes, actual %d", pointer.ValueOID, pointer.StoredSize, len(stored))
	}
	if pointer.IsCompressed() {
		return datum.Decompress(nil, stored)
	}
	return stored, nil
}
