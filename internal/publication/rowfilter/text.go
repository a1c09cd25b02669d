package rowfilter

import (
	"bytes"
	"errors"
	"math"
	"slices"
	"strings"
	"unicode/utf8"
)

// characterSet tells how the server encoding divides text into characters.
type characterSet struct{ isUTF8 bool }

func (c *call) getCharacterSet() (characterSet, error) {
	encoding := c.database.Encoding
	if strings.HasPrefix(encoding, "EUC_") || encoding == "MULE_INTERNAL" {
		return characterSet{}, newUnsupportedError(c.name+" in server encoding "+encoding, rewriteRemedy)
	}
	return characterSet{isUTF8: encoding == "UTF8"}, nil
}

// getOffset returns the size of the first count characters, or of all if there are fewer.
func (s characterSet) getOffset(text []byte, count int64) (offset int) {
	for ; count > 0 && offset < len(text); count-- {
		offset++
		for s.isUTF8 && offset < len(text) && !utf8.RuneStart(text[offset]) {
			offset++
		}
	}
	return offset
}

func (s characterSet) countCharacters(text []byte) int64 {
	if s.isUTF8 {
		return int64(utf8.RuneCount(text))
	}
	return int64(len(text))
}

// slice returns the characters from index start up to index end, clipped to the text.
func (s characterSet) slice(text []byte, start, end int64) value {
	text = text[:s.getOffset(text, end)]
	return value{data: text[s.getOffset(text, start):]}
}

// trimPadding removes the trailing spaces, which are insignificant in type character(n).
func trimPadding(text []byte) []byte { return bytes.TrimRight(text, " ") }

// maxTextSize limits the strings that a filter builds from a value of any size.
const maxTextSize = 64 << 20

var errTextTooLong = newUnsupportedError("building a string of more than 64 MiB", "filter on a prefix of the value")

func (r registry) addTextFunctions() {
	r.addFunction("text(bpchar)", func(arguments []value) (value, error) { return value{data: trimPadding(arguments[0].data)}, nil })
	r.addFunction("octet_length(text) octet_length(bpchar) octet_length(bytea) length(bytea)", func(arguments []value) (value, error) {
		return value{integer: int64(len(arguments[0].data))}, nil
	})
	r.add("starts_with(text,text)", func(c *call) (function, error) {
		return func(arguments []value) (value, error) {
			return newBool(bytes.HasPrefix(arguments[0].data, arguments[1].data)), nil
		}, c.checkCollation()
	})
	r.add("lower(text) upper(text)", func(c *call) (function, error) {
		mapCase, err := c.newCaseMapper(c.name == "upper")
		return func(arguments []value) (value, error) {
			text, err := mapCase(arguments[0].data)
			return value{data: text}, err
		}, err
	})
	r.add("||(text,text)", func(*call) (function, error) {
		var buffer []byte
		return func(arguments []value) (value, error) {
			if len(arguments[0].data)+len(arguments[1].data) > maxTextSize {
				return null, errTextTooLong
			}
			buffer = append(append(buffer[:0], arguments[0].data...), arguments[1].data...)
			return value{data: buffer}, nil
		}, nil
	})
	for signatures, apply := range map[string]func(*textCall, []value) (value, error){
		"length(text) char_length(text) character_length(text)":                                                     (*textCall).getLength,
		"length(bpchar) char_length(bpchar) character_length(bpchar)":                                               (*textCall).getUnpaddedLength,
		"substring(text,integer) substring(text,integer,integer) substr(text,integer) substr(text,integer,integer)": (*textCall).getSubstring,
		"left(text,integer)":                                           (*textCall).getPrefix,
		"right(text,integer)":                                          (*textCall).getSuffix,
		"strpos(text,text) position(text,text)":                        (*textCall).findPosition,
		"split_part(text,text,integer)":                                (*textCall).getField,
		"replace(text,text,text)":                                      (*textCall).replaceAll,
		"like_escape(text,text)":                                       (*textCall).convertEscapes,
		"varchar(text,integer,boolean) bpchar(bpchar,integer,boolean)": (*textCall).applyLengthModifier,
		"btrim(text) ltrim(text) rtrim(text) btrim(text,text) ltrim(text,text) rtrim(text,text)": (*textCall).trimCharacters,
	} {
		r.add(signatures, func(c *call) (function, error) {
			set, err := c.getCharacterSet()
			site := &textCall{characterSet: set, name: c.name}
			if err == nil && slices.Contains([]string{"strpos", "position", "split_part", "replace"}, c.name) {
				err = c.checkCollation()
			}
			return func(arguments []value) (value, error) { return apply(site, arguments) }, err
		})
	}
}

// textCall is a call of a function that depends on character boundaries.
type textCall struct {
	characterSet
	name   string
	buffer []byte
}

func (c *textCall) getLength(arguments []value) (value, error) {
	return value{integer: c.countCharacters(arguments[0].data)}, nil
}

func (c *textCall) getUnpaddedLength(arguments []value) (value, error) {
	return value{integer: c.countCharacters(trimPadding(arguments[0].data))}, nil
}

func (c *textCall) getSubstring(arguments []value) (value, error) {
	start := arguments[1].integer - 1
	end := int64(math.MaxInt64)
	if len(arguments) > 2 {
		if end = start + arguments[2].integer; end < start {
			return null, errors.New("negative substring length")
		}
	}
	return c.slice(arguments[0].data, start, end), nil
}

func (c *textCall) getPrefix(arguments []value) (value, error) {
	text := arguments[0].data
	end := arguments[1].integer
	if end < 0 {
		end += c.countCharacters(text)
	}
	return c.slice(text, 0, end), nil
}

func (c *textCall) getSuffix(arguments []value) (value, error) {
	text := arguments[0].data
	start := -arguments[1].integer
	if start > math.MaxInt32 { // PostgreSQL negates the count without a check for overflow
		return null, newUnsupportedError("right with the smallest integer", "limit the count")
	}
	if start <= 0 {
		start += c.countCharacters(text)
	}
	return c.slice(text, start, math.MaxInt64), nil
}

func (c *textCall) findPosition(arguments []value) (value, error) {
	prefix, _, isFound := bytes.Cut(arguments[0].data, arguments[1].data)
	if !isFound {
		return value{}, nil
	}
	return value{integer: c.countCharacters(prefix) + 1}, nil
}

func (c *textCall) getField(arguments []value) (value, error) {
	text := arguments[0].data
	separator := arguments[1].data
	number := arguments[2].integer
	fieldCount := int64(1)
	if len(separator) > 0 {
		fieldCount += int64(bytes.Count(text, separator))
	}
	switch {
	case number == 0:
		return null, errors.New("field position of split_part is zero")
	case number > fieldCount || number < -fieldCount:
		return value{}, nil
	case fieldCount == 1:
		return arguments[0], nil
	case number < 0:
		number += fieldCount + 1
	}
	var field []byte
	for range number {
		field, text, _ = bytes.Cut(text, separator)
	}
	return value{data: field}, nil
}

func (c *textCall) replaceAll(arguments []value) (value, error) {
	text := arguments[0].data
	old := arguments[1].data
	for c.buffer = c.buffer[:0]; len(c.buffer) <= maxTextSize; {
		prefix, rest, isFound := bytes.Cut(text, old)
		if !isFound || len(old) == 0 {
			c.buffer = append(c.buffer, text...)
			return value{data: c.buffer}, nil
		}
		c.buffer = append(append(c.buffer, prefix...), arguments[2].data...)
		text = rest
	}
	return null, errTextTooLong
}

var space = []byte{' '}

func (c *textCall) trimCharacters(arguments []value) (value, error) {
	text := arguments[0].data
	characters := space
	if len(arguments) > 1 {
		characters = arguments[1].data
	}
	start := len(text)
	end := 0 // of the characters to keep
	for offset := 0; offset < len(text); {
		next := offset + c.getOffset(text[offset:], 1)
		if !bytes.Contains(characters, text[offset:next]) {
			start = min(start, offset)
			end = next
		}
		offset = next
	}
	switch c.name {
	case "ltrim":
		end = len(text)
	case "rtrim":
		start = 0
	}
	return value{data: text[min(start, end):end]}, nil
}

// applyLengthModifier casts to varchar(n) or character(n). The modifier is n + 4.
func (c *textCall) applyLengthModifier(arguments []value) (value, error) {
	text := arguments[0].data
	length := arguments[1].integer - 4
	isExplicit := arguments[2].isTrue()
	if length < 0 {
		return arguments[0], nil
	}
	end := c.getOffset(text, length)
	switch {
	case !isExplicit && len(trimPadding(text)) > end:
		return null, errors.New("value too long for its type")
	case c.name == "varchar":
		return value{data: text[:end]}, nil
	case length > maxTextSize:
		return null, errTextTooLong
	}
	c.buffer = append(c.buffer[:0], text[:end]...)
	for range length - c.countCharacters(c.buffer) {
		c.buffer = append(c.buffer, ' ')
	}
	return value{data: c.buffer}, nil
}
