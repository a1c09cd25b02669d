// Package datum converts PostgreSQL values between three representations: the on-disk form that
// WAL holds, the binary send format that pgfanout stores and transmits, and text.
//
// Text inside a value is in the publisher's server encoding in all three. Every function checks its
// input, and returns an error that wraps ErrMalformed instead of reading outside it.
//
// A type is supported only if its on-disk form is known here and its values mean the same in
// another cluster. Built-in base types are recognized by OID, and those of extensions by name and
// storage. Arrays, composites, domains, ranges and multiranges are supported if their parts are.
package datum

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/schema"
)

var (
	// ErrMalformed reports bytes that are not a value of their type.
	ErrMalformed = errors.New("malformed value")
	// ErrTooLarge reports a conversion whose result exceeds its limit.
	ErrTooLarge = fmt.Errorf("%w: the converted size exceeds the limit", ErrMalformed)
	// ErrUnsupported reports a type or an encoding that cannot be converted.
	ErrUnsupported = errors.New("not supported")
)

const (
	// maxValueSize is the server's limit on one value.
	maxValueSize = 1 << 30
	// MaxBufferSize is a limit for a conversion that admits every value, after another of the maximum size.
	MaxBufferSize = 2 * maxValueSize
	// maxValueDepth bounds recursion within one value. The server's stack permits less.
	maxValueDepth = 200_000
)

// Converter appends the send format of a value to dst. The value is its on-disk payload data:
// decompressed, and without a varlena header. A Converter is safe for concurrent use, and allocates
// only to grow dst, to decompress a nested value, or to parse an XML declaration.
//
// A few bytes of a container, jsonb, jsonpath or tsquery can stand for gigabytes. Their conversion returns
// ErrTooLarge soon after dst exceeds maxSize. That of any other type is at most a few times the size of data.
type Converter func(dst, data []byte, maxSize int) ([]byte, error)

// CheckSupported returns an error that wraps ErrUnsupported, with the cause and the remedy, unless
// t and all the types that it contains can be converted.
func CheckSupported(t *schema.Type) error {
	_, err := NewConverter(t, nil)
	return err
}

// IsReceivable reports whether a server's receive function for t, a supported type, accepts every
// value in send format and restores it exactly. If not, the server must be given text. It rejects
// an empty tsquery, int2vector or oidvector, and reads XML as UTF-8 whatever client_encoding is.
// That of PostGIS rejects degenerate shapes.
func IsReceivable(t *schema.Type) bool {
	if t.OID == XMLOID || t.OID == TsqueryOID || t.OID == Int2VectorOID || t.OID == OIDVectorOID || findBaseType(t) == spatialType {
		return false
	}
	if t.Element != nil {
		return IsReceivable(t.Element)
	}
	return !slices.ContainsFunc(t.Fields, func(field schema.Field) bool {
		return field.Type != nil && !IsReceivable(field.Type)
	})
}

// NewConverter returns the converter for t, or nil and the error of CheckSupported. If catalog is
// nil, the fields that a composite value lacks are NULL.
func NewConverter(t *schema.Type, catalog Catalog) (Converter, error) {
	if t.Kind == schema.KindDomain {
		base, err := newMember(t.Element, catalog)
		return base.convert, err
	}
	if base := findBaseType(t); base != nil {
		return base.convert, nil
	}
	switch {
	case t.Kind == schema.KindEnum:
		return newEnumConverter(t), nil
	case t.Kind == schema.KindComposite:
		return newCompositeConverter(t, catalog)
	case t.Kind == schema.KindArray:
		return newContainerConverter(t.Element, catalog, member.convertArray)
	case t.Kind == schema.KindRange:
		return newContainerConverter(t.Element, catalog, member.convertRange)
	case t.Kind == schema.KindMultirange && t.Element.Kind == schema.KindRange:
		return newContainerConverter(t.Element.Element, catalog, member.convertMultirange)
	default:
		return nil, newUnsupportedError(t)
	}
}

func newContainerConverter(memberType *schema.Type, catalog Catalog, convert func(m member, dst, data []byte, maxSize int) ([]byte, error)) (Converter, error) {
	contained, err := newMember(memberType, catalog)
	if err != nil {
		return nil, err
	}
	return func(dst, data []byte, maxSize int) ([]byte, error) { return convert(contained, dst, data, maxSize) }, nil
}

// RecoverPanic stores a panic of the function that defers it in err. A conversion reads bytes that any
// user of the publisher can choose, and a defect in it must stop only the subscribers of that table.
func RecoverPanic(err *error) {
	if cause := recover(); cause != nil {
		*err = fmt.Errorf("%w: the conversion panicked: %v", ErrMalformed, cause)
	}
}

// AppendText appends the text form of data, which is in the send format of t. The type's input
// function reads it back exactly under the settings of sqlconn.Configure, whatever DateStyle, IntervalStyle and TimeZone
// are. It is the server's own output under DateStyle ISO and TimeZone UTC, except where that output
// does not read back exactly, and in the choice between equivalent forms of a number or an address.
func AppendText(dst []byte, t *schema.Type, data []byte) ([]byte, error) {
	t = t.GetBaseType()
	if base := findBaseType(t); base != nil {
		if base.size > 0 && len(data) != base.size {
			return nil, newMalformedError(t.Name, data)
		}
		if t == localizedMoney {
			return appendLocalizedMoney(dst, data), nil
		}
		return base.appendText(dst, data)
	}
	switch t.Kind {
	case schema.KindEnum:
		return append(dst, data...), nil
	case schema.KindComposite:
		return appendCompositeText(dst, t, data)
	case schema.KindArray:
		return appendArrayText(dst, t.Element, data)
	case schema.KindRange:
		return appendRangeText(dst, t.Element, data)
	case schema.KindMultirange:
		return appendMultirangeText(dst, t.Element, data)
	default:
		return nil, newUnsupportedError(t)
	}
}

func newUnsupportedError(t *schema.Type) error {
	cause := "pgfanout does not know its on-disk format"
	if t.OID < pg.FirstNormalOID && (strings.HasPrefix(t.Name, "reg") || t.Name == "aclitem") {
		cause = "its values hold OIDs, which identify other objects on a subscriber"
	}
	return fmt.Errorf("type %s.%s is %w: %s; omit the column with a column list in the publication, or change its type to text",
		t.Namespace, t.Name, ErrUnsupported, cause)
}

func newMalformedError(typeName string, data []byte) error {
	return fmt.Errorf("%w: %d bytes are not a value of type %s", ErrMalformed, len(data), typeName)
}
