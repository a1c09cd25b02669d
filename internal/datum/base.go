package datum

import (
	"slices"

	"pgfanout/internal/schema"
)

type baseType struct {
	layout  Layout
	convert Converter
}

func findBaseType(t *schema.Type) (baseType, bool) {
	swap := func(dst, data []byte) ([]byte, error) {
		dst = append(dst, data...)
		slices.Reverse(dst[len(dst)-len(data):])
		return dst, nil
	}
	switch t.OID {
	case BoolOID, ByteaOID, CharOID, TextOID, JSONOID, BpcharOID, VarcharOID, UUIDOID:
		return baseType{LayoutCopy, func(dst, data []byte) ([]byte, error) { return append(dst, data...), nil }}, true
	case Int2OID:
		return baseType{LayoutSwap2, swap}, true
	case Int4OID, OIDOID, Float4OID, DateOID:
		return baseType{LayoutSwap4, swap}, true
	case Int8OID, Float8OID, TimeOID, TimestampOID, TimestamptzOID:
		return baseType{LayoutSwap8, swap}, true
	}
	return baseType{}, false
}
