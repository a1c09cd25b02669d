package schema

import (
	"cmp"
	"fmt"

	"pgfanout/internal/base/pg"
)

// standardTypeNames holds the usual spelling of the types that SQL names otherwise than pg_type.
var standardTypeNames = map[string]string{
	"bool": "boolean", "int2": "smallint", "int4": "integer", "int8": "bigint", "float4": "real", "float8": "double precision",
	"char": `"char"`, "bit": `"bit"`,
}

// The bits of an interval's type modifier that select its fields.
const (
	IntervalMonth  = 1 << 1
	IntervalYear   = 1 << 2
	IntervalDay    = 1 << 3
	IntervalHour   = 1 << 10
	IntervalMinute = 1 << 11
	IntervalSecond = 1 << 12

	intervalFullPrecision = 0xFFFF
)

var intervalFields = map[int32]string{
	IntervalYear: " year", IntervalMonth: " month", IntervalDay: " day", IntervalHour: " hour", IntervalMinute: " minute", IntervalSecond: " second",
	IntervalYear | IntervalMonth:                                 " year to month",
	IntervalDay | IntervalHour:                                   " day to hour",
	IntervalDay | IntervalHour | IntervalMinute:                  " day to minute",
	IntervalDay | IntervalHour | IntervalMinute | IntervalSecond: " day to second",
	IntervalHour | IntervalMinute:                                " hour to minute",
	IntervalHour | IntervalMinute | IntervalSecond:               " hour to second",
	IntervalMinute | IntervalSecond:                              " minute to second",
}

// geometryKinds holds the names of the geometry types of PostGIS, by their number.
var geometryKinds = []string{
	"Geometry", "Point", "LineString", "Polygon", "MultiPoint", "MultiLineString", "MultiPolygon", "GeometryCollection",
	"CircularString", "CompoundCurve", "CurvePolygon", "MultiCurve", "MultiSurface", "PolyhedralSurface", "Triangle", "Tin",
}

// FormatType returns a type with its modifier as SQL, for a search_path that starts with pg_catalog.
func FormatType(t *Type, modifier int32) string {
	if t.Kind == KindArray {
		return FormatType(t.Element, modifier) + "[]"
	}
	name := t.GetName().Quote()
	if t.OID < pg.FirstNormalOID && t.Namespace == "pg_catalog" {
		name = cmp.Or(standardTypeNames[t.Name], t.Name)
	}
	if modifier < 0 {
		return name
	}
	return name + formatModifier(t.Name, modifier)
}

// formatModifier returns "" for an unknown type, which then has no limit.
func formatModifier(typeName string, modifier int32) string {
	switch typeName {
	case "varchar", "bpchar":
		return fmt.Sprintf("(%d)", modifier-pg.TypeModifierOffset)
	case "numeric":
		const scaleBitCount = 11 // signed
		packed := modifier - pg.TypeModifierOffset
		return fmt.Sprintf("(%d,%d)", packed>>16, packed<<(32-scaleBitCount)>>(32-scaleBitCount))
	case "interval":
		if precision := modifier & 0xFFFF; precision != intervalFullPrecision {
			return fmt.Sprintf("%s(%d)", intervalFields[modifier>>16], precision)
		}
		return intervalFields[modifier>>16]
	case "bit", "varbit", "time", "timetz", "timestamp", "timestamptz", "vector", "halfvec", "sparsevec":
		return fmt.Sprintf("(%d)", modifier)
	case "geometry", "geography":
		// From the lowest bit: M, Z, six bits of kind, and the SRID.
		if kind := int(modifier >> 2 & 0x3F); kind < len(geometryKinds) {
			return fmt.Sprintf("(%s%s,%d)", geometryKinds[kind], []string{"", "M", "Z", "ZM"}[modifier&3], modifier>>8&0xFFFFF)
		}
	}
	return ""
}
