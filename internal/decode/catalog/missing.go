package catalog

import (
	"bytes"
	"fmt"
	"slices"

	"pgfanout/internal/base/codec"
	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/datum"
	"pgfanout/internal/format/schema"
)

// A row stores attmissingval in one of two forms, named by the first byte.
const (
	// missingOnDisk precedes the payload of the one-element array, as WAL has it.
	missingOnDisk = 'd'
	// missingSent precedes the element in send format, as SQL returns it, and the enum labels that
	// occur in it. That format spells labels out, so a renamed label makes it stale.
	missingSent = 's'
)

// sentElementOffset is the offset of the element in the send format of a one-element array: after
// the dimension count, flags, element type, dimension, lower bound and element length.
const sentElementOffset = 24

func getSentElement(array []byte) ([]byte, error) {
	if len(array) < sentElementOffset {
		return nil, fmt.Errorf("attmissingval has %d bytes, expected a one-element array: %w", len(array), datum.ErrMalformed)
	}
	return array[sentElementOffset:], nil
}

// encodeSentMissingValue returns the stored form of array_send(attmissingval).
func encodeSentMissingValue(array []byte, elementType *schema.Type) ([]byte, error) {
	element, err := getSentElement(array)
	labels := slices.DeleteFunc(listLabels(elementType), func(label schema.EnumLabel) bool {
		if elementType.GetBaseType().Kind == schema.KindEnum {
			return label.Name != string(element)
		}
		return !bytes.Contains(element, []byte(label.Name))
	})
	return codec.AppendList(codec.AppendBytes([]byte{missingSent}, element), labels, func(dst []byte, label schema.EnumLabel) []byte {
		return codec.AppendBytes(codec.AppendInteger(dst, label.OID), label.Name)
	}), err
}

// listLabels returns the labels of all the enum types that a type contains.
func listLabels(t *schema.Type) []schema.EnumLabel {
	if t == nil {
		return nil
	}
	labels := append(listLabels(t.Element), t.Labels...)
	for _, field := range t.Fields {
		labels = append(labels, listLabels(field.Type)...)
	}
	return labels
}

// convertMissingValue returns the value of Attribute.Missing for a pg_attribute row.
func convertMissingValue(attribute *fields, columnType *typeEntry) (value []byte, err error) {
	stored := attribute[attributeMissing]
	switch {
	case !attribute.getBool(attributeHasMissing):
		return nil, nil
	case columnType.converter == nil:
		return []byte{}, nil
	case len(stored) == 0:
		err = datum.ErrUnsupported
	case stored[0] == missingSent:
		value, err = decodeSentMissingValue(stored[1:], columnType.descriptor)
	default:
		value, err = convertOnDiskMissingValue(stored[1:], columnType.descriptor)
	}
	if err != nil {
		return nil, fmt.Errorf("the default that ADD COLUMN gave to column %q is unknown; run VACUUM FULL on the table, then resync it: %w",
			attribute.getString(attributeName), err)
	}
	return value, nil
}

func convertOnDiskMissingValue(payload []byte, elementType *schema.Type) ([]byte, error) {
	convert, err := datum.NewConverter(&schema.Type{Kind: schema.KindArray, Element: elementType})
	if err != nil {
		return nil, err
	}
	array, err := convert(nil, payload)
	if err != nil {
		return nil, err
	}
	return getSentElement(array)
}

func decodeSentMissingValue(stored []byte, elementType *schema.Type) ([]byte, error) {
	names := map[pg.OID]string{}
	for _, label := range listLabels(elementType) {
		names[label.OID] = label.Name
	}
	reader := codec.NewReader(stored)
	element := reader.ReadBytes()
	for range reader.ReadCount() {
		current, loaded := names[codec.ReadInteger[pg.OID](reader)], reader.ReadString()
		if elementType.GetBaseType().Kind == schema.KindEnum {
			element = []byte(current)
		} else if current != loaded {
			return nil, fmt.Errorf("it contains the enum label %q, which was renamed", loaded)
		}
	}
	return element, reader.Finish()
}
