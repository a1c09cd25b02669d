package schemadiff

import (
	"regexp"
	"strings"
)

// tokenPattern matches a literal, a quoted name, a word, or any other character.
var tokenPattern = regexp.MustCompile(`'(?:[^']|'')*'|"(?:[^"]|"")*"|::text(?:\[\])?|\w+|\S`)

// isSameExpression compares two definitions that a server has printed. Parsing and printing one again can change
// it: a cast of an array to text[] moves to its elements, and nested ANDs or ORs become one list.
func isSameExpression(left, right string) bool {
	return left == right || normalizeExpression(left) == normalizeExpression(right)
}

// group is a token, or the normalized text between parentheses.
type group struct {
	text       string
	connective string // AND or OR, if it has one outside inner parentheses
}

// normalizeExpression removes the casts to text, and the parentheses that those or an associative connective need.
func normalizeExpression(text string) string {
	tokens := tokenPattern.FindAllString(text, -1)
	stack := [][]group{nil}
	for position, token := range tokens {
		next := group{text: token}
		switch {
		case strings.HasPrefix(token, "::text"):
			continue
		case token == "(":
			stack = append(stack, nil)
			continue
		case token == ")" && len(stack) > 1:
			next = joinGroups(stack[len(stack)-1])
			stack = stack[:len(stack)-1]
			if position+1 == len(tokens) || !strings.HasPrefix(tokens[position+1], "::text") {
				next.text = "(" + next.text + ")"
			} else {
				next.connective = ""
			}
		}
		stack[len(stack)-1] = append(stack[len(stack)-1], next)
	}
	return joinGroups(stack[0]).text
}

func joinGroups(parts []group) (joined group) {
	for _, part := range parts {
		if part.text == "AND" || part.text == "OR" {
			joined.connective = part.text
		}
	}
	texts := make([]string, len(parts))
	for position, part := range parts {
		if texts[position] = part.text; part.connective != "" && part.connective == joined.connective {
			texts[position] = part.text[1 : len(part.text)-1]
		}
	}
	joined.text = strings.Join(texts, " ")
	return joined
}
