package datum

import (
	"fmt"

	"pgfanout/internal/format/schema"
)

// newCompositeConverter returns a converter of a heap tuple whose first word is the varlena header.
// Dropped fields are omitted, and fields that were added after the value was built are NULL.
func newCompositeConverter(t *schema.Type) (Converter, error) {
	const loggedTupleOffset = tupleHeaderSize - loggedHeaderSize - varlenaHeaderSize
	members := make([]member, len(t.Fields))
	liveCount := 0
	for index, field := range t.Fields {
		if field.Type == nil {
			continue
		}
		var err error
		if members[index], err = newMember(field.Type); err != nil {
			return nil, fmt.Errorf("field %s of type %s.%s: %w", field.Name, t.Namespace, t.Name, err)
		}
		liveCount++
	}
	return func(dst, data []byte) ([]byte, error) {
		var reader TupleReader
		err := reader.ResetLogged(data[min(len(data), loggedTupleOffset):])
		if reader.count > len(members) {
			return nil, fmt.Errorf("%w: %d fields in a value of type %s.%s, which has %d",
				ErrMalformed, reader.count, t.Namespace, t.Name, len(members))
		}
		dst = sendOrder.AppendUint32(dst, uint32(liveCount))
		for index := 0; index < len(members) && err == nil; index++ {
			if field := &t.Fields[index]; field.Type == nil {
				_, _, err = reader.Next(field.Storage)
			} else {
				dst, err = members[index].convertNext(sendOrder.AppendUint32(dst, uint32(field.Type.OID)), &reader)
			}
		}
		return dst, err
	}, nil
}

func appendCompositeText(dst []byte, t *schema.Type, data []byte) ([]byte, error) {
	c := cursor{rest: data}
	sentCount, liveCount := c.readSent(4), 0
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
