package rowfilter

import (
	"encoding/binary"
	"fmt"
	"math"

	"pgfanout/internal/base/codec"
	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/datum"
)

// value is the result of an expression. Its type determines the field that holds it.
type value struct {
	isNull  bool
	integer int64   // boolean, integer, date, time and timestamps
	float   float64 // float4 and float8
	data    []byte  // any other type, in send format; valid until the expression is evaluated again
}

var null = value{isNull: true}

func newBool(isTrue bool) value {
	if isTrue {
		return value{integer: 1}
	}
	return value{}
}

func (v value) isTrue() bool { return !v.isNull && v.integer != 0 }

// class is a set of types that share a representation and functions. It names them in signatures.
type class string

const (
	classBoolean     class = "boolean"
	classInteger     class = "integer"
	classFloat       class = "float"
	classNumeric     class = "numeric"
	classText        class = "text"
	classBpchar      class = "bpchar"
	classBytea       class = "bytea"
	classUUID        class = "uuid"
	classDate        class = "date"
	classTime        class = "time"
	classTimestamp   class = "timestamp"
	classTimestamptz class = "timestamptz"
	classInterval    class = "interval"
	classJSONB       class = "jsonb"
)

// scalarType is a type that functions accept. A column of any other type can be tested for NULL.
type scalarType struct {
	class    class
	size     int // of a value, or 0 if it varies
	arrayOID pg.OID
}

var scalarTypes = map[pg.OID]scalarType{
	datum.BoolOID:        {classBoolean, 1, 1000},
	datum.Int2OID:        {classInteger, 2, 1005},
	datum.Int4OID:        {classInteger, 4, 1007},
	datum.Int8OID:        {classInteger, 8, 1016},
	datum.Float4OID:      {classFloat, 4, 1021},
	datum.Float8OID:      {classFloat, 8, 1022},
	datum.NumericOID:     {classNumeric, 0, 1231},
	datum.TextOID:        {classText, 0, 1009},
	datum.VarcharOID:     {classText, 0, 1015},
	datum.BpcharOID:      {classBpchar, 0, 1014},
	datum.ByteaOID:       {classBytea, 0, 1001},
	datum.UUIDOID:        {classUUID, 16, 2951},
	datum.DateOID:        {classDate, 4, 1182},
	datum.TimeOID:        {classTime, 8, 1183},
	datum.TimestampOID:   {classTimestamp, 8, 1115},
	datum.TimestamptzOID: {classTimestamptz, 8, 1185},
	datum.IntervalOID:    {classInterval, 16, 1187},
	datum.JSONBOID:       {classJSONB, 0, 3807},
}

// findElementOID returns the element type of an array of a scalar type, or 0.
func findElementOID(arrayOID pg.OID) pg.OID {
	for oid, scalar := range scalarTypes {
		if scalar.arrayOID == arrayOID {
			return oid
		}
	}
	return 0
}

func (c class) isStoredAsInteger() bool {
	return c == classInteger || c == classBoolean || c == classDate || c == classTime || c == classTimestamp || c == classTimestamptz
}

func (c class) isString() bool { return c == classText || c == classBpchar }

var errMalformedValue = fmt.Errorf("value does not match its type: %w", codec.ErrMalformed)

// newDecoder returns the function that converts the type's send format to a value.
func (t scalarType) newDecoder() func(data []byte) (value, error) {
	isInteger := t.class.isStoredAsInteger()
	isFloat := t.class == classFloat
	isNumeric := t.class == classNumeric
	return func(data []byte) (value, error) {
		switch {
		case (t.size > 0 && len(data) != t.size) || (isNumeric && !numeric(data).isValid()):
			return null, errMalformedValue
		case isInteger:
			return value{integer: decodeInteger(data)}, nil
		case isFloat && t.size == 4:
			return value{float: float64(math.Float32frombits(binary.BigEndian.Uint32(data)))}, nil
		case isFloat:
			return value{float: math.Float64frombits(binary.BigEndian.Uint64(data))}, nil
		}
		return value{data: data}, nil
	}
}

// decodeInteger decodes a signed big-endian integer of 1, 2, 4 or 8 bytes.
func decodeInteger(data []byte) int64 {
	switch len(data) {
	case 1:
		return int64(int8(data[0]))
	case 2:
		return int64(int16(binary.BigEndian.Uint16(data)))
	case 4:
		return int64(int32(binary.BigEndian.Uint32(data)))
	}
	return int64(binary.BigEndian.Uint64(data))
}
