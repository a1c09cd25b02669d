// Package datum converts PostgreSQL values between three representations: the on-disk form that
// WAL holds, the binary send format that pgfanout stores and transmits, and text.
//
// Text inside a value is in the publisher's server encoding in all three. Every function checks its
// input, and returns an error that wraps ErrMalformed instead of reading outside it.
package datum

import (
	"errors"
	"fmt"

	"pgfanout/internal/schema"
)

var (
	// ErrMalformed reports bytes that are not a value of their type.
	ErrMalformed = errors.New("malformed value")
	// ErrUnsupported reports a type or an encoding that cannot be converted.
	ErrUnsupported = errors.New("not supported")
)

// Converter appends the send format of a value to dst. The value is its on-disk payload data:
// decompressed, and without a varlena header. A Converter is safe for concurrent use, and allocates
// only to grow dst or to decompress a field of a composite value or a bound of a range.
type Converter func(dst, data []byte) ([]byte, error)

// Layout identifies the conversions that a caller can perform without calling a Converter.
type Layout uint8

// The relations between a payload and its send format.
const (
	LayoutGeneral Layout = iota // only the Converter knows
	LayoutCopy                  // identical bytes
	LayoutSwap2                 // 2 bytes, reversed
	LayoutSwap4                 // 4 bytes, reversed
	LayoutSwap8                 // 8 bytes, reversed
)

// GetLayout returns the layout of t, which is LayoutGeneral if t is not supported.
func GetLayout(t *schema.Type) Layout {
	base, _ := findBaseType(t.GetBaseType())
	return base.layout
}

// CheckSupported returns an error that wraps ErrUnsupported, with the cause and the remedy, unless
// t and all the types that it contains can be converted.
func CheckSupported(t *schema.Type) error {
	_, err := NewConverter(t)
	return err
}

// NewConverter returns the converter for t, or the error of CheckSupported.
func NewConverter(t *schema.Type) (Converter, error) {
	t = t.GetBaseType()
	if base, isFound := findBaseType(t); isFound {
		return base.convert, nil
	}
	return nil, fmt.Errorf("type %s.%s is %w", t.Namespace, t.Name, ErrUnsupported)
}

// AppendText appends the text form of data, which is in the send format of t.
func AppendText(dst []byte, t *schema.Type, data []byte) ([]byte, error) {
	t = t.GetBaseType()
	if base, isFound := findBaseType(t); isFound && base.layout == LayoutCopy {
		return append(dst, data...), nil
	}
	return nil, fmt.Errorf("type %s.%s is %w", t.Namespace, t.Name, ErrUnsupported)
}
