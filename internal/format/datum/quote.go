package datum

import (
	"bytes"
	"encoding/hex"
	"slices"
	"strings"
)

const whitespace = " \t\n\r\v\f"

// appendSeparator appends separator before every item of a list but the one at index 0.
func appendSeparator(dst []byte, index int, separator string) []byte {
	if index == 0 {
		return dst
	}
	return append(dst, separator...)
}

// quoteTail encloses dst[start:] in quote characters. A backslash in it is doubled, and a quote
// character is preceded by quoteEscape.
func quoteTail(dst []byte, start int, quote, quoteEscape byte) []byte {
	end := len(dst)
	growth := 2 + bytes.Count(dst[start:], []byte{quote}) + bytes.Count(dst[start:], []byte{'\\'})
	dst = slices.Grow(dst, growth)[:end+growth]
	target := len(dst) - 1
	dst[target] = quote
	for source := end - 1; source >= start; source-- {
		character := dst[source]
		target--
		dst[target] = character
		switch character {
		case quote:
			target--
			dst[target] = quoteEscape
		case '\\':
			target--
			dst[target] = '\\'
		}
	}
	dst[start] = quote
	return dst
}

// appendQuoted appends text as quoteTail encloses it.
func appendQuoted(dst, text []byte, quote, quoteEscape byte) []byte {
	return quoteTail(append(dst, text...), len(dst), quote, quoteEscape)
}

// appendJSONString appends text as a JSON string, with the escapes that the server chooses.
func appendJSONString(dst, text []byte) []byte {
	const escaped, escapes = "\"\\\b\f\n\r\t", `"\bfnrt`
	dst = append(dst, '"')
	start := 0
	for index, character := range text {
		if character >= ' ' && character != '"' && character != '\\' {
			continue
		}
		dst = append(dst, text[start:index]...)
		start = index + 1
		if position := strings.IndexByte(escaped, character); position >= 0 {
			dst = append(dst, '\\', escapes[position])
		} else {
			dst = hex.AppendEncode(append(dst, `\u00`...), text[index:start])
		}
	}
	return append(append(dst, text[start:]...), '"')
}
