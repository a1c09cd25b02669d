package datum

import (
	"fmt"
	"slices"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/schema"
)

// Shape holds the parts of a type on which a value's send format depends, and which ALTER TYPE can
// change without writing the value.
type Shape struct {
	// Labels includes every enum label that occurs in the value.
	Labels []schema.EnumLabel
	// FieldIndexes holds, for each composite type, the indexes of the fields that are not dropped. For a
	// type that it lacks, the sent fields must be the first ones of the current type.
	FieldIndexes map[pg.OID][]int
}

// ListFieldIndexes returns the indexes of the fields of t that are not dropped.
func ListFieldIndexes(t *schema.Type) (indexes []int) {
	for index, field := range t.Fields {
		if field.Type != nil {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

// AppendReshaped appends the send format under t of data, which was sent when t had this shape.
func (s Shape) AppendReshaped(dst []byte, t *schema.Type, data []byte) ([]byte, error) {
	t = t.GetBaseType()
	c := cursor{rest: data}
	switch t.Kind {
	case schema.KindEnum:
		return s.appendLabel(dst, t, data)
	case schema.KindComposite:
		return s.appendFields(dst, t, data)
	default:
	}
	if !readContainerHeader(&c, t) {
		return append(dst, data...), nil
	}
	dst = append(dst, data[:len(data)-len(c.rest)]...)
	for len(c.rest) > 0 {
		var err error
		if dst, err = s.appendMember(dst, t.Element, &c); err != nil {
			return nil, err
		}
	}
	return c.finish(dst, t.Name)
}

// appendMember reshapes the next length-prefixed value of c.
func (s Shape) appendMember(dst []byte, t *schema.Type, c *cursor) ([]byte, error) {
	value, isNull := c.readPrefixed()
	if isNull {
		return sendOrder.AppendUint32(dst, nullLength), nil
	}
	dst, start := reserveLength(dst)
	dst, err := s.AppendReshaped(dst, t, value)
	if err != nil {
		return nil, err
	}
	setLength(dst, start)
	return dst, nil
}

func (s Shape) appendLabel(dst []byte, t *schema.Type, data []byte) ([]byte, error) {
	for _, label := range t.Labels {
		if slices.Contains(s.Labels, schema.EnumLabel{OID: label.OID, Name: string(data)}) {
			return append(dst, label.Name...), nil
		}
	}
	return nil, fmt.Errorf("%w: enum %s.%s had no label %q", ErrMalformed, t.Namespace, t.Name, data)
}

func (s Shape) appendFields(dst []byte, t *schema.Type, data []byte) ([]byte, error) {
	c := cursor{rest: data}
	sentCount := c.readSent(4)
	currentIndexes := ListFieldIndexes(t)
	sentIndexes, isKnown := s.FieldIndexes[t.OID]
	if !isKnown {
		sentIndexes = currentIndexes[:min(sentCount, len(currentIndexes))]
	}
	dst = sendOrder.AppendUint32(dst, uint32(len(currentIndexes)))
	for index, field := range t.Fields {
		_, isSent := slices.BinarySearch(sentIndexes, index)
		if field.Type != nil {
			dst = sendOrder.AppendUint32(dst, uint32(field.Type.OID))
		}
		var err error
		switch {
		case field.Type == nil && isSent:
			c.readBytes(4)
			c.readPrefixed()
		case field.Type == nil:
		case !isSent:
			dst = sendOrder.AppendUint32(dst, nullLength)
		case pg.OID(c.readSent(4)) != field.Type.OID:
			c.fail()
		default:
			dst, err = s.appendMember(dst, field.Type, &c)
		}
		if err != nil {
			return nil, err
		}
	}
	return c.finish(dst, t.Name)
}
