package charset

import (
	"fmt"
	"strings"
	"unicode/utf8"

	"golang.org/x/text/encoding/charmap"

	"pgfanout/internal/base/largerow"
)

// isISOControl reports a C1 control character of ISO 8859. The server maps those to themselves, and most tables of charmap lack them.
func isISOControl(table *charmap.Charmap, character rune) bool {
	return character >= 0x80 && character < 0xa0 && strings.HasPrefix(table.String(), "ISO 8859")
}

func decodeByte(table *charmap.Charmap, encoded byte) rune {
	if isISOControl(table, rune(encoded)) {
		return rune(encoded)
	}
	return table.DecodeByte(encoded)
}

// AppendUTF8 appends the result of ToUTF8. For a single-byte encoding, it allocates at most once.
func AppendUTF8(dst []byte, encodingName string, text []byte) ([]byte, error) {
	table, isSingleByte := serverEncodings[encodingName].(*charmap.Charmap)
	if !isSingleByte {
		converted, err := ToUTF8(encodingName, text)
		return append(dst, converted...), err
	}
	size := len(text)
	for _, encoded := range text {
		if encoded >= utf8.RuneSelf {
			character := decodeByte(table, encoded)
			if character == utf8.RuneError || strings.ContainsRune(disputedCharacters[encodingName], character) {
				return nil, newDecodingError(encodingName)
			}
			size += utf8.RuneLen(character) - 1
		}
	}
	dst = largerow.GrowBuffer(dst, size)
	for _, encoded := range text {
		dst = utf8.AppendRune(dst, decodeByte(table, encoded))
	}
	return dst, nil
}

func newDecodingError(encodingName string) error {
	return fmt.Errorf("%w: text in encoding %s has no equivalent in UTF8", ErrMalformed, encodingName)
}

func encodeBytes(table *charmap.Charmap, text string) ([]byte, error) {
	result := make([]byte, 0, len(text))
	for _, character := range text {
		encoded, isMapped := table.EncodeRune(character)
		if isISOControl(table, character) {
			encoded = byte(character)
		} else if !isMapped {
			return nil, ErrMalformed
		}
		result = append(result, encoded)
	}
	return result, nil
}
