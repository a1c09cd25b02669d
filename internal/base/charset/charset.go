// Package charset converts text between PostgreSQL's server encodings and UTF-8.
package charset

import (
	"errors"
	"fmt"
	"strings"
	"unicode/utf8"

	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/charmap"
	"golang.org/x/text/encoding/japanese"
	"golang.org/x/text/encoding/korean"
	"golang.org/x/text/encoding/simplifiedchinese"
)

var (
	// ErrMalformed reports text that has no equivalent in the other encoding.
	ErrMalformed = errors.New("malformed value")
	// ErrUnsupported reports an encoding that cannot be converted.
	ErrUnsupported = errors.New("not supported")
)

// serverEncodings maps values of server_encoding to their conversions. SQL_ASCII declares no
// encoding, so its bytes are accepted if they are valid UTF-8.
var serverEncodings = map[string]encoding.Encoding{
	"UTF8": encoding.Nop, "SQL_ASCII": encoding.Nop,
	"LATIN1": charmap.ISO8859_1, "LATIN2": charmap.ISO8859_2, "LATIN3": charmap.ISO8859_3,
	"LATIN4": charmap.ISO8859_4, "LATIN5": charmap.ISO8859_9, "LATIN6": charmap.ISO8859_10,
	"LATIN7": charmap.ISO8859_13, "LATIN8": charmap.ISO8859_14, "LATIN9": charmap.ISO8859_15,
	"LATIN10": charmap.ISO8859_16, "ISO_8859_5": charmap.ISO8859_5, "ISO_8859_6": charmap.ISO8859_6,
	"ISO_8859_7": charmap.ISO8859_7, "ISO_8859_8": charmap.ISO8859_8,
	"KOI8R": charmap.KOI8R, "KOI8U": charmap.KOI8U, "WIN866": charmap.CodePage866, "WIN874": charmap.Windows874,
	"WIN1250": charmap.Windows1250, "WIN1251": charmap.Windows1251, "WIN1252": charmap.Windows1252,
	"WIN1253": charmap.Windows1253, "WIN1254": charmap.Windows1254, "WIN1255": charmap.Windows1255,
	"WIN1256": charmap.Windows1256, "WIN1257": charmap.Windows1257, "WIN1258": charmap.Windows1258,
	"EUC_JP": japanese.EUCJP, "EUC_KR": korean.EUCKR, "EUC_CN": simplifiedchinese.GBK,
}

// disputedCharacters lists, by server encoding, the characters that the conversions above map
// differently from the server. They are refused.
var disputedCharacters = map[string]string{"KOI8U": "\u045e\u040e", "EUC_CN": "\u00b7\u2014", "EUC_JP": "\u00a6"}

// IsSupported reports whether text other than ASCII can be converted from an encoding.
func IsSupported(encodingName string) bool { return serverEncodings[encodingName] != nil }

// IsConvertedThroughUTF8 reports whether PostgreSQL has conversions between a server encoding and UTF8.
func IsConvertedThroughUTF8(encodingName string) bool {
	return encodingName != "UTF8" && encodingName != "SQL_ASCII" && encodingName != "MULE_INTERNAL"
}

// ToUTF8 converts text from a server encoding. ASCII text converts from any encoding.
func ToUTF8(encodingName string, text []byte) (string, error) {
	conversion, err := findEncoding(encodingName, text)
	if err != nil {
		return "", err
	}
	if _, isSingleByte := conversion.(*charmap.Charmap); isSingleByte {
		converted, err := appendChunk(nil, encodingName, text)
		return string(converted), err
	}
	converted, err := conversion.NewDecoder().String(string(text))
	// The decoders substitute U+FFFD for bytes that they cannot map.
	hasSubstitution := conversion != encoding.Nop && strings.ContainsRune(converted, utf8.RuneError)
	if err != nil || hasSubstitution || !isConvertible(encodingName, converted) {
		return "", newDecodingError(encodingName)
	}
	return converted, nil
}

// FromUTF8 converts text to a server encoding. ASCII text converts to any encoding.
func FromUTF8(encodingName, text string) ([]byte, error) {
	conversion, err := findEncoding(encodingName, []byte(text))
	if err != nil {
		return nil, err
	}
	var converted []byte
	if table, isSingleByte := conversion.(*charmap.Charmap); isSingleByte {
		converted, err = encodeBytes(table, text)
	} else {
		converted, err = conversion.NewEncoder().Bytes([]byte(text))
	}
	if err != nil || !isConvertible(encodingName, text) || strings.HasPrefix(encodingName, "EUC_") && !isValidEUC(converted, encodingName) {
		return nil, fmt.Errorf("%w: text %q has no equivalent in encoding %s", ErrMalformed, text, encodingName)
	}
	return converted, nil
}

func findEncoding(name string, text []byte) (encoding.Encoding, error) {
	if isASCII(text) {
		return encoding.Nop, nil
	}
	if conversion, isFound := serverEncodings[name]; isFound {
		return conversion, nil
	}
	return nil, fmt.Errorf("conversion of text other than ASCII between UTF8 and server encoding %s is %w: "+
		"use ASCII here, or a database with encoding UTF8", name, ErrUnsupported)
}

func isConvertible(encodingName, text string) bool {
	return utf8.ValidString(text) && !strings.ContainsAny(text, disputedCharacters[encodingName])
}

func isASCII(text []byte) bool {
	for _, character := range text {
		if character >= utf8.RuneSelf {
			return false
		}
	}
	return true
}

// isValidEUC reports whether every multibyte character of text is in the range of EUC. The encoders
// implement supersets of it, and the Japanese one uses the rows from 0xf5 for vendor extensions.
func isValidEUC(text []byte, encodingName string) bool {
	const singleShift2, singleShift3, firstGraphic = 0x8e, 0x8f, 0xa1
	remaining := 0
	for _, character := range text {
		switch {
		case remaining > 0 && character >= firstGraphic:
			remaining--
		case remaining > 0 || character >= 0xf5 && encodingName == "EUC_JP":
			return false
		case character == singleShift3:
			remaining = 2
		case character == singleShift2 || character >= firstGraphic:
			remaining = 1
		case character >= utf8.RuneSelf:
			return false
		}
	}
	return remaining == 0
}
