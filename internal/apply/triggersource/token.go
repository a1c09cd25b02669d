package triggersource

import (
	"regexp"
	"strings"
)

// maxIdentifierLength is the length in bytes at which the server truncates an identifier.
const maxIdentifierLength = 63

type tokenKind int

// The first kinds are in the order of the groups of tokenPattern.
const (
	kindSpace tokenKind = iota
	kindWord
	kindQuotedName
	kindString
	kindNumber
	kindSymbol // punctuation, or one character of an operator
	kindEnd
)

// token has a word in lower case, and a quoted name without its quotes.
type token struct {
	kind tokenKind
	text string
}

// tokenPattern matches only what the server scans in the same way under all settings. It has no nested comment, backslash, dollar sign or
// name outside ASCII. The characters of an operator need not be joined, because no rule depends on which operator it is.
var tokenPattern = regexp.MustCompile(`^(?:([ \t\r\n]+|--[^\r\n]*|/\*(?:[^*/]|\*+[^*/]|/+[^*/])*\*+/)|([A-Za-z_]\w*)|"([ !#-~]+)"|('(?:[^'\\]|'')*')|` +
	`(\d+\.?\d*)|(::|:=|[-+*/<>=~!@#%^&|?(),;.\[\]]))`)

// nowPattern matches a string that the input function of a timestamp can read as the start of the transaction.
var nowPattern = regexp.MustCompile(`(?i)\bnow\b`)

// scanTokens reports false if source has anything that tokenPattern does not match.
func scanTokens(source string) (tokens []token, isSupported bool) {
	for source != "" {
		groups := tokenPattern.FindStringSubmatch(source)
		if groups == nil {
			return nil, false
		}
		var next token
		for groups[next.kind+1] == "" {
			next.kind++
		}
		if next.text = groups[next.kind+1]; next.kind == kindWord {
			next.text = strings.ToLower(next.text)
		}
		isUnmatchedComment := next.kind != kindSpace && strings.HasPrefix(source, "/*")
		source = source[len(groups[0]):]
		// A quote directly after a name continues that name, or makes it the prefix of a string, as does U&.
		hasSuffix := next.isName() && (strings.HasPrefix(source, `"`) || strings.HasPrefix(source, "'") || next.text == "u" && strings.HasPrefix(source, "&"))
		if isUnmatchedComment || hasSuffix || next.isName() && len(next.text) > maxIdentifierLength {
			return nil, false
		}
		if next.kind != kindSpace {
			tokens = append(tokens, next)
		}
	}
	return tokens, true
}

func (t token) isName() bool { return t.kind == kindWord || t.kind == kindQuotedName }
