package datum

import (
	"bytes"
	"cmp"
	"encoding/hex"
	"fmt"
	"slices"
	"strconv"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/schema"
)

// textVersion precedes the text of the types whose send format is text.
const textVersion = 1

func appendVersionedText(dst, data []byte) ([]byte, error) {
	if len(data) == 0 || data[0] != textVersion {
		return nil, fmt.Errorf("%w: expected text with format version %d", ErrMalformed, textVersion)
	}
	return append(dst, data[1:]...), nil
}

func appendSignedText(dst, data []byte) ([]byte, error) {
	return strconv.AppendInt(dst, decodeSigned(data), 10), nil
}

func appendUnsignedText(dst, data []byte) ([]byte, error) {
	return strconv.AppendUint(dst, decodeUnsigned(data), 10), nil
}

// appendPadded appends value in decimal, with leading zeros up to width digits.
func appendPadded(dst []byte, value uint64, width int) []byte {
	var buffer [20]byte
	digits := strconv.AppendUint(buffer[:0], value, 10)
	for range width - len(digits) {
		dst = append(dst, '0')
	}
	return append(dst, digits...)
}

// appendSign appends a minus sign if value is negative, and returns the magnitude.
func appendSign(dst []byte, value int64) (result []byte, magnitude uint64) {
	if value < 0 {
		return append(dst, '-'), -uint64(value)
	}
	return dst, uint64(value)
}

// appendMoneyText uses two fractional digits, as lc_monetary C does: the server then stores the
// same integer as the publisher, whatever currency that counts.
func appendMoneyText(dst, data []byte) ([]byte, error) {
	dst, magnitude := appendSign(dst, decodeSigned(data))
	return appendPadded(append(strconv.AppendUint(dst, magnitude/100, 10), '.'), magnitude%100, 2), nil
}

func appendBoolText(dst, data []byte) ([]byte, error) {
	if data[0] == 0 {
		return append(dst, 'f'), nil
	}
	return append(dst, 't'), nil
}

func appendCharText(dst, data []byte) ([]byte, error) {
	switch character := data[0]; {
	case character == 0:
		return dst, nil
	case character >= 0x80:
		return fmt.Appendf(dst, `\%03o`, character), nil
	default:
		return append(dst, character), nil
	}
}

func appendByteaText(dst, data []byte) ([]byte, error) {
	return hex.AppendEncode(append(dst, `\x`...), data), nil
}

func appendUUIDText(dst, data []byte) ([]byte, error) {
	for _, size := range [...]int{4, 2, 2, 2} {
		dst = append(hex.AppendEncode(dst, data[:size]), '-')
		data = data[size:]
	}
	return hex.AppendEncode(dst, data), nil
}

func appendLSNText(dst, data []byte) ([]byte, error) {
	return append(dst, pg.LSN(decodeUnsigned(data)).String()...), nil
}

func appendTIDText(dst, data []byte) ([]byte, error) {
	return fmt.Appendf(dst, "(%d,%d)", decodeUnsigned(data[:4]), decodeUnsigned(data[4:])), nil
}

func convertName(dst, data []byte, _ int) ([]byte, error) {
	name, _, _ := bytes.Cut(data, []byte{0})
	return append(dst, name...), nil
}

// convertBits converts a VarBit: the number of bits, then the bits from the highest of each byte.
func convertBits(dst, data []byte, _ int) ([]byte, error) {
	c := cursor{rest: data}
	bitCount := c.readStored(4)
	return c.finish(append(sendOrder.AppendUint32(dst, uint32(bitCount)), c.readBytes((bitCount+7)/8)...), "bit")
}

func appendBitsText(dst, data []byte) ([]byte, error) {
	c := cursor{rest: data}
	bitCount := c.readSent(4)
	bits := c.readBytes((bitCount + 7) / 8)
	for index := range min(bitCount, 8*len(bits)) {
		dst = append(dst, '0'+bits[index/8]>>(7-index%8)&1)
	}
	return c.finish(dst, "bit")
}

// convertSnapshot converts a pg_snapshot: the number of XIDs in progress, xmin, xmax and those XIDs.
func convertSnapshot(dst, data []byte, _ int) ([]byte, error) {
	c := cursor{rest: data}
	count := c.readStored(4)
	return c.finish(appendSwapped(sendOrder.AppendUint32(dst, uint32(count)), c.readBytes(8*(2+count)), 8), "pg_snapshot")
}

func appendSnapshotText(dst, data []byte) ([]byte, error) {
	c := cursor{rest: data}
	count := c.readSent(4)
	dst = fmt.Appendf(dst, "%d:%d:", decodeUnsigned(c.readBytes(8)), decodeUnsigned(c.readBytes(8)))
	for index := 0; index < count && !c.hasFailed; index++ {
		dst = strconv.AppendUint(appendSeparator(dst, index, ","), decodeUnsigned(c.readBytes(8)), 10)
	}
	return c.finish(dst, "pg_snapshot")
}

// newEnumConverter returns a converter from the OID of a label to its name.
func newEnumConverter(t *schema.Type) Converter {
	labels := t.Labels
	return func(dst, data []byte, _ int) ([]byte, error) {
		if len(data) != 4 {
			return nil, newSizeError(4, data)
		}
		oid := pg.OID(diskOrder.Uint32(data))
		// The labels of one CREATE TYPE have consecutive even OIDs, unless other backends intervened.
		if len(labels) > 0 {
			if index := int(oid-labels[0].OID) / 2; index < len(labels) && labels[index].OID == oid {
				return append(dst, labels[index].Name...), nil
			}
		}
		index, isFound := slices.BinarySearchFunc(labels, oid, func(label schema.EnumLabel, oid pg.OID) int {
			return cmp.Compare(label.OID, oid)
		})
		if !isFound {
			return nil, fmt.Errorf("%w: enum %s.%s has no label with OID %d", ErrMalformed, t.Namespace, t.Name, oid)
		}
		return append(dst, labels[index].Name...), nil
	}
}
