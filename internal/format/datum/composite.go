package datum

import (
	"fmt"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/schema"
)

// MissingField is the value of a field in the composite values that were built without it. It is not
// NULL in a table's row type after ADD COLUMN with a default.
type MissingField struct {
	Value []byte // in send format; nil for NULL
	Err   error  // why the value is unknown
}

// Catalog supplies what the conversion of a type needs beyond its descriptor.
type Catalog interface {
	// ListMissingFields returns a MissingField for each of the Fields of a composite type.
	ListMissingFields(compositeType pg.OID) []MissingField
	// FindConverter returns the converter of a contained type if that has been built, and otherwise nil.
	FindConverter(contained pg.OID) Converter
}

func (f MissingField) appendPrefixed(dst []byte, maxSize int) ([]byte, error) {
	if f.Value == nil {
		return sendOrder.AppendUint32(dst, nullLength), f.Err
	}
	return append(sendOrder.AppendUint32(dst, uint32(len(f.Value))), f.Value...), checkSize(len(dst), maxSize)
}

// newCompositeConverter returns a converter of a heap tuple whose first word is the varlena header.
// Dropped fields are omitted.
func newCompositeConverter(t *schema.Type, catalog Catalog) (Converter, error) {
	const loggedTupleOffset = tupleHeaderSize - loggedHeaderSize - varlenaHeaderSize
	members := make([]member, len(t.Fields))
	liveCount := 0
	for index, field := range t.Fields {
		if field.Type == nil {
			continue
		}
		var err error
		members[index], err = newMember(field.Type, catalog)
		if err != nil {
			return nil, fmt.Errorf("field %s of type %s.%s: %w", field.Name, t.Namespace, t.Name, err)
		}
		liveCount++
	}
	missingFields := make([]MissingField, len(t.Fields))
	if catalog != nil {
		copy(missingFields, catalog.ListMissingFields(t.OID))
	}
	return func(dst, data []byte, maxSize int) ([]byte, error) {
		var reader TupleReader
		err := reader.ResetLogged(data[min(len(data), loggedTupleOffset):])
		if reader.count > len(members) {
			return nil, fmt.Errorf("%w: %d fields in a value of type %s.%s, which has %d",
				ErrMalformed, reader.count, t.Namespace, t.Name, len(members))
		}
		dst = sendOrder.AppendUint32(dst, uint32(liveCount))
		for index := 0; index < len(members) && err == nil; index++ {
			switch field := &t.Fields[index]; {
			case field.Type == nil:
				_, _, err = reader.Next(field.Storage)
			case index >= reader.count:
				dst, err = missingFields[index].appendPrefixed(sendOrder.AppendUint32(dst, uint32(field.Type.OID)), maxSize)
			default:
				dst, err = members[index].convertNext(sendOrder.AppendUint32(dst, uint32(field.Type.OID)), &reader, maxSize)
			}
		}
		return dst, err
	}, nil
}

func appendCompositeText(dst []byte, t *schema.Type, data []byte) ([]byte, error) {
	c := cursor{rest: data}
	sentCount := c.readSent(4)
	liveCount := 0
	dst = append(dst, '(')
	for _, field := range t.Fields {
		if field.Type == nil {
			continue
		}
		dst = appendSeparator(dst, liveCount, ",")
		liveCount++
		c.readBytes(4) // the field's type
		if value, isNull := c.readPrefixed(); !isNull {
			var err error
			if dst, err = appendMemberText(dst, field.Type, value, `,"\()`+whitespace, '"'); err != nil {
				return nil, err
			}
		}
	}
	if sentCount != liveCount {
		c.fail()
	}
	return c.finish(append(dst, ')'), t.Name)
}
