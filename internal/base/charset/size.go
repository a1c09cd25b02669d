package charset

import (
	"strings"
	"unicode/utf8"
)

// maxCharacterSizes has the size of the longest character of each multibyte server encoding. Two bytes
// of EUC_JIS_2004 can become two characters of UTF8, for which estimateSize allows.
var maxCharacterSizes = map[string]int{"UTF8": 4, "EUC_CN": 2, "EUC_KR": 2, "EUC_JP": 3, "EUC_JIS_2004": 3, "EUC_TW": 4}

// MayGrow reports whether text can have more bytes after its conversion between two server encodings.
func MayGrow(sourceEncoding, targetEncoding string) bool {
	return sourceEncoding != targetEncoding && sourceEncoding != "SQL_ASCII" && maxCharacterSizes[targetEncoding] > 0
}

// GetConvertedSize returns the size of text after its conversion between two server encodings for which MayGrow is true.
// The size is an upper bound if isExact is false, because this package cannot convert some character.
func GetConvertedSize(sourceEncoding, targetEncoding string, text []byte) (size int, isExact bool) {
	isExact = true
	for len(text) > 0 {
		character := text[:min(getCharacterSize(sourceEncoding, text), len(text))]
		text = text[len(character):]
		var converted []byte
		decoded, err := ToUTF8(sourceEncoding, character)
		if err == nil {
			converted, err = FromUTF8(targetEncoding, decoded)
		}
		if err == nil {
			size += len(converted)
		} else {
			size += estimateSize(sourceEncoding, targetEncoding, len(character))
			isExact = false
		}
	}
	return size, isExact
}

// estimateSize returns the largest size in targetEncoding of a character that has sourceSize bytes in sourceEncoding.
func estimateSize(sourceEncoding, targetEncoding string, sourceSize int) int {
	const basicPlaneSize = 3 // in UTF8
	switch {
	case targetEncoding != "UTF8":
		return maxCharacterSizes[targetEncoding]
	case sourceEncoding == "EUC_JIS_2004":
		return 2 * basicPlaneSize
	default:
		return max(basicPlaneSize, sourceSize) // only the long characters of EUC_TW are outside the basic plane
	}
}

// getCharacterSize returns the size of the first character of text.
func getCharacterSize(encodingName string, text []byte) int {
	const singleShift2, singleShift3 = 0x8e, 0x8f
	switch {
	case encodingName == "UTF8":
		_, size := utf8.DecodeRune(text)
		return size
	case text[0] < utf8.RuneSelf || !strings.HasPrefix(encodingName, "EUC_"):
		return 1
	case text[0] == singleShift2 && encodingName == "EUC_TW":
		return 4
	case text[0] == singleShift3:
		return 3
	default:
		return 2
	}
}
