package charset

import (
	"fmt"
	"slices"
	"strings"
	"unicode/utf8"

	"golang.org/x/text/encoding/charmap"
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

// appendChunk appends the result of ToUTF8.
func appendChunk(dst []byte, encodingName string, text []byte) ([]byte, error) {
	table, isSingleByte := serverEncodings[encodingName].(*charmap.Charmap)
	if !isSingleByte {
		converted, err := ToUTF8(encodingName, text)
		return append(dst, converted...), err
	}
	dst = slices.Grow(dst, len(text))
	for _, encoded := range text {
		character := rune(encoded)
		if encoded >= utf8.RuneSelf {
			character = decodeByte(table, encoded)
			if character == utf8.RuneError || strings.ContainsRune(disputedCharacters[encodingName], character) {
				return nil, newDecodingError(encodingName)
			}
		}
		dst = utf8.AppendRune(dst, character)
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
