package command

import (
	"regexp"
	"strings"

	"pgfanout/internal/base/sqlconn"
	"pgfanout/internal/relay/pgoutput/wire"
)

type tokenKind uint8

// The kinds of token, in the order of the groups of tokenPattern.
const (
	tokenEnd tokenKind = iota
	tokenLSN
	tokenNumber
	tokenWord
	tokenQuotedName
	tokenString
	tokenSymbol
)

var tokenPattern = regexp.MustCompile(`(?s)^\s*(?:([0-9A-Fa-f]+/[0-9A-Fa-f]+)|([0-9]+)|([A-Za-z_[:^ascii:]][\w$[:^ascii:]]*)|"((?:[^"]|"")+)"|'((?:[^']|'')*)'|(\S))`)

// scanner splits a command into tokens. After an error it is at the end of its input.
type scanner struct {
	kind tokenKind // of the current token
	text string    // of the current token, without its quotes
	rest string
	err  error
}

func newScanner(input string) *scanner {
	s := &scanner{rest: input}
	s.readToken()
	return s
}

// readToken returns the text of the current token, and advances to the next token.
func (s *scanner) readToken() string {
	text, groups := s.text, tokenPattern.FindStringSubmatchIndex(s.rest)
	s.kind, s.text = tokenEnd, ""
	for kind := tokenLSN; kind <= tokenSymbol && groups != nil; kind++ {
		if start, end := groups[2*kind], groups[2*kind+1]; start >= 0 {
			s.kind, s.text, s.rest = kind, s.rest[start:end], s.rest[groups[1]:]
		}
	}
	switch s.kind {
	case tokenQuotedName:
		s.text = strings.ReplaceAll(s.text, `""`, `"`)
	case tokenString:
		s.text = strings.ReplaceAll(s.text, `''`, `'`)
	default:
	}
	return text
}

// recordError keeps the first error.
func (s *scanner) recordError(code, format string, arguments ...any) {
	s.recordCause(wire.NewError(code, format, arguments...))
}

// recordCause is recordError for an error that may be nil.
func (s *scanner) recordCause(err error) {
	if s.err == nil && err != nil {
		*s = scanner{err: err}
	}
}

func (s *scanner) recordSyntaxError(expected string) {
	s.recordError(sqlconn.CodeSyntaxError, "syntax error: expected %s, actual %.63q", expected, s.text)
}

// acceptToken consumes a keyword, which is in upper case, or a symbol.
func (s *scanner) acceptToken(text string) bool {
	isPresent := s.text == text && (s.kind == tokenWord || s.kind == tokenSymbol)
	if isPresent {
		s.readToken()
	}
	return isPresent
}

func (s *scanner) requireToken(text string) {
	if !s.acceptToken(text) {
		s.recordSyntaxError(text)
	}
}

func (s *scanner) requireEnd() {
	if s.kind != tokenEnd {
		s.recordSyntaxError("the end of the input")
	}
}

// readName reads an identifier, and converts it to lower case unless it is quoted.
func (s *scanner) readName() string {
	switch s.kind {
	case tokenQuotedName:
		return s.readToken()
	case tokenWord:
		return lowerASCII(s.readToken())
	default:
		s.recordSyntaxError("a name")
		return ""
	}
}

// lowerASCII leaves all other bytes unchanged, because they may be in any encoding.
func lowerASCII(text string) string {
	lowered := []byte(text)
	for index, character := range lowered {
		if 'A' <= character && character <= 'Z' {
			lowered[index] += 'a' - 'A'
		}
	}
	return string(lowered)
}
