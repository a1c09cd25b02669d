package sqlconn

import (
	"encoding/binary"
	"errors"
	"slices"

	"github.com/jackc/pgx/v5/pgtype"

	"pgfanout/internal/base/charset"
)

var errMalformedValue = errors.New("convert the encoding of an array or a record: its binary format is malformed")

// textConverter converts a string between two encodings.
type textConverter func(text []byte) ([]byte, error)

// convertForServer replaces text that has no equivalent by invalid UTF-8. The server then rejects that statement,
// as it does with a conversion of its own.
func (t *transcoder) convertForServer(text []byte) ([]byte, error) {
	return []byte(t.convertSQL(string(text))), nil
}

func (t *transcoder) convertSQL(text string) string {
	if t.encoding == "" {
		return text
	}
	converted, err := charset.ToUTF8(t.encoding, []byte(text))
	if err != nil {
		return "\xff"
	}
	return converted
}

func (t *transcoder) convertForClient(text []byte) ([]byte, error) {
	if t.encoding == "" {
		return text, nil
	}
	return charset.FromUTF8(t.encoding, string(text))
}

// convertForDisplay is convertForClient with a question mark for each character that has no equivalent.
func (t *transcoder) convertForDisplay(text []byte) (result []byte) {
	for _, character := range string(text) {
		converted, err := t.convertForClient([]byte(string(character)))
		if err != nil {
			converted = []byte("?")
		}
		result = append(result, converted...)
	}
	return result
}

// convertValues replaces the elements of values. formats has the format codes of a Bind message. A binary
// value that has no element in types stays unchanged.
func convertValues(values [][]byte, formats []int16, types []uint32, convert textConverter) (err error) {
	for index, value := range values {
		switch {
		case len(value) == 0:
		case len(formats) == 0 || formats[min(index, len(formats)-1)] == pgtype.TextFormatCode:
			values[index], err = convert(value)
		case index < len(types):
			values[index], err = convertBinaryValue(value, types[index], convert)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// convertBinaryValue converts the types with text for which pgx can use the binary format.
func convertBinaryValue(value []byte, typeOID uint32, convert textConverter) ([]byte, error) {
	const wordSize, arrayHeaderSize, dimensionSize = 4, 12, 8
	switch typeOID {
	case pgtype.TextOID, pgtype.VarcharOID, pgtype.BPCharOID, pgtype.NameOID, pgtype.UnknownOID, pgtype.JSONOID, pgtype.JSONBOID:
		return convert(value)
	case pgtype.TextArrayOID, pgtype.VarcharArrayOID, pgtype.BPCharArrayOID, pgtype.NameArrayOID, pgtype.JSONArrayOID, pgtype.JSONBArrayOID, pgtype.RecordArrayOID:
		if len(value) < arrayHeaderSize {
			return nil, errMalformedValue
		}
		return convertMembers(value, arrayHeaderSize+dimensionSize*int(binary.BigEndian.Uint32(value)), binary.BigEndian.Uint32(value[2*wordSize:]), convert)
	case pgtype.RecordOID:
		return convertMembers(value, wordSize, 0, convert)
	default:
		return value, nil
	}
}

// convertMembers converts the values with lengths that follow a header. If elementOID is 0, a type OID precedes each.
func convertMembers(value []byte, headerSize int, elementOID uint32, convert textConverter) ([]byte, error) {
	if len(value) < headerSize {
		return nil, errMalformedValue
	}
	result, rest := slices.Clone(value[:headerSize]), value[headerSize:]
	for len(rest) > 0 {
		typeOID := elementOID
		if elementOID == 0 && len(rest) >= 4 {
			typeOID, result, rest = binary.BigEndian.Uint32(rest), append(result, rest[:4]...), rest[4:]
		}
		if len(rest) < 4 || int(int32(binary.BigEndian.Uint32(rest))) > len(rest)-4 {
			return nil, errMalformedValue
		}
		size := int32(binary.BigEndian.Uint32(rest))
		if size <= 0 {
			result, rest = append(result, rest[:4]...), rest[4:]
			continue
		}
		member, err := convertBinaryValue(rest[4:4+size], typeOID, convert)
		if err != nil {
			return nil, err
		}
		result, rest = append(binary.BigEndian.AppendUint32(result, uint32(len(member))), member...), rest[4+size:]
	}
	return result, nil
}
