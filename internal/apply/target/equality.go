package target

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math"
	"slices"
	"strings"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/datum"
	"pgfanout/internal/format/entry"
	"pgfanout/internal/format/schema"
)

// bytewiseTypes lists the built-in types whose values are equal only if their send formats are, given a
// deterministic collation.
var bytewiseTypes = []pg.OID{
	datum.BoolOID, datum.ByteaOID, datum.CharOID, datum.NameOID, datum.Int2OID, datum.Int4OID, datum.Int8OID, datum.TextOID,
	datum.VarcharOID, datum.OIDOID, datum.TIDOID, datum.CIDROID, datum.InetOID, datum.MacaddrOID, datum.Macaddr8OID, datum.MoneyOID,
	datum.DateOID, datum.TimeOID, datum.TimetzOID, datum.TimestampOID, datum.TimestamptzOID, datum.BitOID, datum.VarbitOID,
	datum.UUIDOID, datum.LSNOID, datum.XID8OID,
}

func (n *typeNode) isExtension(name string) bool {
	return n.Kind == schema.KindBase && n.OID >= pg.FirstNormalOID && n.Name == name
}

func (n *typeNode) isBytewise() bool {
	return n.Kind == schema.KindEnum || n.isExtension("ltree") || slices.Contains(bytewiseTypes, n.OID)
}

// hasEquality reports whether the operator = compares any two values of the type as a B-tree would.
func (n *typeNode) hasEquality() bool {
	if n.Kind == schema.KindBase {
		// The operator of an unknown extension can raise an error, as that of vector does for different dimensions.
		return n.HasOperatorClass && n.OID < pg.FirstNormalOID || n.isBytewise() || n.isExtension("citext")
	}
	return n.retiredFields == nil && !slices.ContainsFunc(n.parts, func(part *typeNode) bool { return !part.hasEquality() })
}

// hasIncomparablePart reports a type such as box[]. A B-tree accepts it, but every comparison of two values fails.
func (n *typeNode) hasIncomparablePart() bool {
	return slices.ContainsFunc(n.parts, func(part *typeNode) bool {
		return part.Kind == schema.KindBase && part.OID < pg.FirstNormalOID && !part.hasEquality() || part.hasIncomparablePart()
	})
}

// normalizer appends a form of a value's data that is the same for all values that the subscriber equates with it.
type normalizer func(dst, data []byte) []byte

// chooseNormalizer returns nil if the subscriber equates only identical values of the publisher's type source.
func chooseNormalizer(source *schema.Type, row *columnRow) normalizer {
	subscriber := row.columnType
	isString := slices.Contains([]pg.OID{datum.TextOID, datum.VarcharOID}, source.OID) || source.Name == "citext"
	switch {
	case !row.IsDeterministic:
		return appendNothing
	case subscriber.isExtension("citext") && isString:
		return appendCaseless
	case subscriber.isExtension("citext"):
		return appendNothing
	case source.OID == datum.NumericOID:
		return appendWithoutScale
	case source.OID == datum.Float4OID || source.OID == datum.Float8OID:
		return appendOrdinaryFloat
	case source.OID == datum.BpcharOID:
		return appendWithoutPadding
	case isString || source.Kind == schema.KindEnum || source.Name == "ltree" || slices.Contains(bytewiseTypes, source.OID):
		return nil // every accepted conversion is lossless
	default:
		return appendNothing
	}
}

func appendNothing(dst, _ []byte) []byte { return dst }

func appendWithoutPadding(dst, data []byte) []byte { return append(dst, bytes.TrimRight(data, " ")...) }

// appendCaseless omits the characters whose lower case depends on the locale: all beyond ASCII, and
// i and k, which are also the lower case of U+0130 and U+212A.
func appendCaseless(dst, data []byte) []byte {
	for _, character := range data {
		if lower := character | 0x20; lower < 0x80 && lower != 'i' && lower != 'k' {
			dst = append(dst, lower)
		}
	}
	return dst
}

// appendWithoutScale omits the display scale, which is the last of the four fields before the digits.
func appendWithoutScale(dst, data []byte) []byte {
	const scaleOffset, digitsOffset = 6, 8
	if len(data) < digitsOffset {
		return dst
	}
	return append(append(dst, data[:scaleOffset]...), data[digitsOffset:]...)
}

// appendOrdinaryFloat omits zero and NaN, which have several representations.
func appendOrdinaryFloat(dst, data []byte) []byte {
	var value float64
	switch len(data) {
	case 4:
		value = float64(math.Float32frombits(binary.BigEndian.Uint32(data)))
	case 8:
		value = math.Float64frombits(binary.BigEndian.Uint64(data))
	}
	if value == 0 || math.IsNaN(value) {
		return dst
	}
	return append(dst, data...)
}

// AppendHashInput appends bytes that are the same for any two values that the subscriber equates.
func (c *Column) AppendHashInput(dst []byte, value entry.Value) []byte {
	if c.normalize == nil {
		return append(dst, value...)
	}
	return c.normalize(dst, value.GetData())
}

// AppendHashInput is that of the column, except that it ignores case for an index on expressions such as lower.
func (k *UniqueKey) AppendHashInput(dst []byte, column *Column, value entry.Value) []byte {
	if oid := column.columnType.OID; k.hasExpressions && (oid == datum.TextOID || oid == datum.VarcharOID) {
		return appendCaseless(dst, value.GetData())
	}
	return column.AppendHashInput(dst, value)
}

// compareEqual returns a condition that the column of row t equals value.
func (c *Column) compareEqual(value string) string { return c.compareWith("=", value) }

// compareWith is compareEqual for any operator of the column's B-tree operator class.
func (c *Column) compareWith(operator, value string) string {
	name := c.formatPublishedValue()
	if c.columnType.Kind == schema.KindEnum {
		name += "::" + c.baseType // a domain over an enum has no operators
	}
	if qualifier, isQualified := strings.CutSuffix(c.equalityOperator, "=)"); isQualified {
		operator = qualifier + operator + ")"
	}
	return name + " " + operator + " " + value
}

// compareText returns a condition that the column of row t is identical to value. Text compares
// types that have no equality operator, and tells 1.0 from 1.00. The text of a row comes from output
// functions, whereas a cast would remove the padding of a bpchar.
func (c *Column) compareText(value string) string {
	return fmt.Sprintf(`ROW(%s)::pg_catalog.text COLLATE pg_catalog."C" = ROW(%s::%s)::pg_catalog.text`, c.formatPublishedValue(), value, c.storedType)
}
