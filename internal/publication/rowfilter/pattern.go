package rowfilter

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"strings"
)

const escape = '\\'

// addPatternFunctions registers LIKE (~~), ILIKE (~~*) and their negations.
func (r registry) addPatternFunctions() {
	for _, name := range []string{"~~", "!~~", "~~*", "!~~*"} {
		r.add(fmt.Sprintf("%s(text,text) %[1]s(bpchar,text)", name), buildLike)
	}
}

func buildLike(c *call) (function, error) {
	set, err := c.getCharacterSet()
	if err = cmp.Or(err, c.checkCollation()); err != nil {
		return nil, err
	}
	var foldCase []func([]byte) ([]byte, error) // for each argument, if case is ignored
	for strings.HasSuffix(c.name, "*") && len(foldCase) < 2 {
		toLower, err := c.newCaseMapper(false)
		if err != nil {
			return nil, err
		}
		foldCase = append(foldCase, toLower)
	}
	isNegated := strings.HasPrefix(c.name, "!")
	return func(arguments []value) (_ value, err error) {
		operands := [2][]byte{arguments[0].data, arguments[1].data}
		for index, toLower := range foldCase {
			operands[index], err = toLower(operands[index])
			if err != nil {
				return null, err
			}
		}
		// PostgreSQL raises an error only if its matcher reaches the final escape character.
		if escapeCount := len(operands[1]) - len(bytes.TrimRight(operands[1], `\`)); escapeCount%2 == 1 {
			return null, newUnsupportedError("a LIKE pattern that ends with the escape character", "double that character")
		}
		return newBool(set.matchPattern(operands[0], operands[1]) != isNegated), nil
	}, nil
}

// matchPattern reports whether text matches a LIKE pattern that has no incomplete escape. After a
// mismatch, only the latest % takes one more character, so the time is at most the product of the lengths.
func (s characterSet) matchPattern(text, pattern []byte) bool {
	var retryText, retryPattern []byte
	hasWildcard := false
	for len(text) > 0 {
		switch {
		case len(pattern) > 0 && pattern[0] == '%':
			pattern = pattern[1:]
			retryText = text
			retryPattern = pattern
			hasWildcard = true
		case len(pattern) > 0 && pattern[0] == '_':
			text = text[s.getOffset(text, 1):]
			pattern = pattern[1:]
		case len(pattern) > 1 && pattern[0] == escape && pattern[1] == text[0]:
			text = text[1:]
			pattern = pattern[2:]
		case len(pattern) > 0 && pattern[0] != escape && pattern[0] == text[0]:
			text = text[1:]
			pattern = pattern[1:]
		case hasWildcard:
			retryText = retryText[s.getOffset(retryText, 1):]
			text = retryText
			pattern = retryPattern
		default:
			return false
		}
	}
	return len(bytes.TrimLeft(pattern, "%")) == 0
}

// convertEscapes rewrites the pattern of LIKE ... ESCAPE to use the backslash.
func (c *textCall) convertEscapes(arguments []value) (value, error) {
	pattern := arguments[0].data
	customEscape := arguments[1].data
	if c.countCharacters(customEscape) > 1 {
		return null, errors.New("escape string of LIKE has more than one character")
	}
	c.buffer = c.buffer[:0]
	for isEscaped := false; len(pattern) > 0; {
		character := pattern[:c.getOffset(pattern, 1)]
		startsEscape := !isEscaped && bytes.Equal(character, customEscape)
		if startsEscape || (!isEscaped && character[0] == escape) {
			c.buffer = append(c.buffer, escape)
		}
		if !startsEscape {
			c.buffer = append(c.buffer, character...)
		}
		pattern = pattern[len(character):]
		isEscaped = startsEscape
	}
	return value{data: c.buffer}, nil
}
