package rowfilter

import (
	"bytes"
	"encoding/hex"
	"strings"
)

// The send format of jsonb is the version byte and the canonical text, in which ", " and ": " are the
// only white space outside strings and keys are unique.
const jsonbVersion = 1

func (r registry) addJSONBFunctions() {
	r.add("->(jsonb,text) ->>(jsonb,text)", func(c *call) (function, error) {
		var buffer []byte
		return func(arguments []value) (value, error) {
			member := findMember(arguments[0].data, arguments[1].data, &buffer)
			switch {
			case len(member) == 0:
				return null, nil
			case c.name == "->":
				buffer = append(append(buffer[:0], jsonbVersion), member...)
			case member[0] == '"':
				buffer = appendUnquoted(buffer[:0], member)
			default:
				return value{data: member, isNull: string(member) == "null"}, nil
			}
			return value{data: buffer}, nil
		}, nil
	})
}

// findMember returns the text of an object's member, or nil. It overwrites buffer.
func findMember(document, key []byte, buffer *[]byte) []byte {
	rest, isObject := bytes.CutPrefix(document, []byte{jsonbVersion, '{'})
	for isObject && len(rest) > 1 {
		var name, member []byte
		name, rest = cutElement(rest)
		member, rest = cutElement(rest)
		*buffer = appendUnquoted((*buffer)[:0], name)
		if bytes.Equal(*buffer, key) {
			return member
		}
	}
	return nil
}

// cutElement returns the first key or value of an object's text, and what follows its separator.
func cutElement(text []byte) (element, rest []byte) {
	depth := 0
	isInString := false
	for index := 0; index < len(text); index++ {
		switch character := text[index]; {
		case character == '\\':
			index++
		case character == '"':
			isInString = !isInString
		case isInString:
		case character == '{' || character == '[':
			depth++
		case depth == 0 && (character == ',' || character == ':' || character == '}'):
			return text[:index], text[min(index+2, len(text)):]
		case character == '}' || character == ']':
			depth--
		}
	}
	return text, nil
}

// appendUnquoted appends the contents of a JSON string in which \u encodes only control characters.
func appendUnquoted(dst, quoted []byte) []byte {
	const letters, controls = "bfnrt", "\b\f\n\r\t"
	for index := 1; index < len(quoted)-1; index++ {
		if quoted[index] != '\\' {
			dst = append(dst, quoted[index])
			continue
		}
		index++
		if control := strings.IndexByte(letters, quoted[index]); control >= 0 {
			dst = append(dst, controls[control])
		} else if quoted[index] == 'u' && index+4 < len(quoted) {
			dst, _ = hex.AppendDecode(dst, quoted[index+3:index+5])
			index += 4
		} else {
			dst = append(dst, quoted[index])
		}
	}
	return dst
}
