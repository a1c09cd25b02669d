package catalog

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/jackc/pgx/v5"

	"pgfanout/internal/base/codec"
	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/datum"
	"pgfanout/internal/format/failure"
	"pgfanout/internal/format/schema"
)

// A row stores attmissingval in one of two forms, named by the first byte.
const (
	// missingOnDisk precedes the payload of the one-element array, as WAL has it.
	missingOnDisk = 'd'
	// missingSent precedes the element in send format, as SQL returns it, and its datum.Shape. Version 1
	// of the checkpoint ends after the shape's labels.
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

// listContainedTypes returns t and all the types that it contains.
func listContainedTypes(t *schema.Type) []*schema.Type {
	if t == nil {
		return nil
	}
	types := append(listContainedTypes(t.Element), t)
	for _, field := range t.Fields {
		types = append(types, listContainedTypes(field.Type)...)
	}
	return types
}

// encodeSentMissingValue returns the stored form of array_send(attmissingval).
func encodeSentMissingValue(array []byte, elementType *schema.Type) ([]byte, error) {
	element, err := getSentElement(array)
	if err != nil {
		return nil, err
	}
	var labels []schema.EnumLabel
	var encodedFields []byte
	for _, contained := range listContainedTypes(elementType) {
		for _, label := range contained.Labels {
			if bytes.Contains(element, []byte(label.Name)) {
				labels = append(labels, label)
			}
		}
		if contained.Kind == schema.KindComposite {
			encodedFields = codec.AppendList(codec.AppendInteger(encodedFields, contained.OID), datum.ListFieldIndexes(contained), codec.AppendInteger)
		}
	}
	stored := codec.AppendList(codec.AppendBytes([]byte{missingSent}, element), labels, func(dst []byte, label schema.EnumLabel) []byte {
		return codec.AppendBytes(codec.AppendInteger(dst, label.OID), label.Name)
	})
	return append(stored, encodedFields...), nil
}

func decodeSentMissingValue(stored []byte, elementType *schema.Type) ([]byte, error) {
	reader := codec.NewReader(stored)
	element := reader.ReadBytes()
	shape := datum.Shape{FieldIndexes: map[pg.OID][]int{}}
	shape.Labels = codec.ReadList(reader, func(reader *codec.Reader) schema.EnumLabel {
		return schema.EnumLabel{OID: codec.ReadInteger[pg.OID](reader), Name: reader.ReadString()}
	})
	for reader.HasInput() {
		oid := codec.ReadInteger[pg.OID](reader)
		shape.FieldIndexes[oid] = codec.ReadList(reader, codec.ReadInteger[int])
	}
	if err := reader.Finish(); err != nil {
		return nil, err
	}
	return shape.AppendReshaped([]byte{}, elementType, element)
}

// A few stored bytes can stand for megabytes, so the mirror limits the missing values that it keeps converted.
const (
	maxCachedMissingSize = 8 << 10
	// maxRetainedMissingSize applies where no later conversion is possible. A larger value is unknown.
	maxRetainedMissingSize = 1 << 20
)

// newAbsentValue takes a pg_attribute row.
func newAbsentValue(attribute *fields, columnType *typeEntry) *AbsentValue {
	switch value, err := convertMissingValue(attribute, columnType, maxCachedMissingSize); {
	case errors.Is(err, datum.ErrTooLarge):
		retained := *attribute
		return &AbsentValue{convertLarge: func(maxSize int) ([]byte, error) { return convertMissingValue(&retained, columnType, maxSize) }}
	case value == nil && err == nil:
		return nullAbsentValue
	default:
		return &AbsentValue{Missing: value, MissingErr: err}
	}
}

// convertMissingValue returns the result of AbsentValue.GetMissing for a pg_attribute row.
func convertMissingValue(attribute *fields, columnType *typeEntry, maxSize int) (value []byte, err error) {
	stored := attribute[attributeMissing]
	switch {
	case !attribute.getBool(attributeHasMissing):
		return nil, nil
	case columnType.converter == nil:
		return []byte{}, nil
	case len(stored) == 0:
		err = fmt.Errorf("at the relay's first start it exceeded %d bytes, or type %s had no send function", maxRetainedMissingSize, columnType.descriptor.Name)
	case stored[0] == missingSent:
		value, err = decodeSentMissingValue(stored[1:], columnType.descriptor)
	default:
		value, err = convertOnDiskMissingValue(stored[1:], columnType, maxSize)
	}
	if err != nil && !errors.Is(err, datum.ErrTooLarge) {
		return nil, failure.New(failure.CodeUnknownDefault, "the value that ADD COLUMN gave to the older rows of column %s is unknown: %v",
			pg.QuoteIdentifier(attribute.getString(attributeName)), err)
	}
	return value, err
}

func convertOnDiskMissingValue(payload []byte, elementType *typeEntry, maxSize int) (_ []byte, err error) {
	defer datum.RecoverPanic(&err)
	array, err := datum.ConvertArray(nil, payload, elementType.descriptor.Storage, elementType.converter, maxSize)
	if err != nil {
		return nil, err
	}
	return getSentElement(array)
}

// ListMissingFields is the datum.MissingFieldLister of a view.
func (d *descriptors) ListMissingFields(rowType pg.OID) []datum.MissingField {
	source, _ := d.getObject(pgType, rowType)
	var missingFields []datum.MissingField
	for _, attribute := range d.listRows(pgAttribute, source.getOID(typeClass)) {
		var missing datum.MissingField
		if attribute.getBool(attributeHasMissing) && !attribute.getBool(attributeIsDropped) {
			missing.Value, missing.Err = convertMissingValue(&attribute, d.getType(attribute.getOID(attributeType)), maxRetainedMissingSize)
		}
		missingFields = append(missingFields, missing)
	}
	return missingFields
}

// markClearedMissingValue handles an update of a pg_attribute row. A rewrite of a table clears its
// missing values, which changes the stored values of its row type in other tables to NULL.
func (m *Mirror) markClearedMissingValue(open *transaction, xid pg.XID, before, after *fields) {
	if !before.getBool(attributeHasMissing) || after.getBool(attributeHasMissing) || after.getBool(attributeIsDropped) {
		return
	}
	graph := m.committed.graph
	nodes := map[groupKey]bool{}
	for dependent := range graph.dependents[groupKey{pgClass, after.getOID(attributeClass)}] {
		if dependent.catalog == pgType {
			graph.collectDependents(nodes, dependent)
		}
	}
	for _, node := range slices.SortedFunc(maps.Keys(nodes), compareGroupKeys) {
		if node.catalog == pgClass {
			open.setMarker(xid, rewrittenClasses, node.oid)
		}
	}
}

// queryMissingValues adds attmissingval to the rows of a mirror, unless its type is not supported or
// contains one that has no send function.
func (m *Mirror) queryMissingValues(ctx context.Context, conn *pgx.Conn) error {
	var types, unsendableTypes []uint32
	err := conn.QueryRow(ctx, `SELECT array(SELECT DISTINCT atttypid FROM pg_attribute WHERE atthasmissing),
		array(SELECT oid FROM pg_type WHERE typsend::oid = 0)`).Scan(&types, &unsendableTypes)
	if err != nil {
		return fmt.Errorf("query the types of attmissingval: %w", err)
	}
	types = slices.DeleteFunc(types, func(oid uint32) bool {
		candidate := m.committed.getType(pg.OID(oid))
		return candidate.converter == nil || slices.ContainsFunc(listContainedTypes(candidate.descriptor), func(contained *schema.Type) bool {
			return slices.Contains(unsendableTypes, uint32(contained.OID))
		})
	})
	if len(types) == 0 {
		return nil
	}
	var class, number uint32
	var array []byte
	rows := m.committed.committed
	result, _ := conn.Query(ctx, `SELECT attrelid, attnum::oid, array_send(attmissingval) FROM pg_attribute
		WHERE atthasmissing AND CASE WHEN atttypid = ANY ($1::oid[]) THEN octet_length(array_send(attmissingval)) <= $2 END`,
		types, maxRetainedMissingSize)
	_, err = pgx.ForEachRow(result, []any{&class, &number, &array}, func() (err error) {
		key := makeKey(pgAttribute, pg.OID(class), pg.OID(number))
		attribute := m.committed.getRow(key).split()
		attribute[attributeMissing], err = encodeSentMissingValue(array, m.committed.getType(attribute.getOID(attributeType)).descriptor)
		rows.putRow(key, attribute.join(pgAttribute))
		return err
	})
	if err != nil {
		return fmt.Errorf("query attmissingval: %w", err)
	}
	m.buildDescriptors(rows)
	return nil
}
