// Package nodetree parses pg_node_tree, the text in which PostgreSQL's catalogs store expressions:
//
//	node   {TYPE :field value :field value ...}
//	list   (value value ...)
//	datum  length [ byte byte ... ]
//	null   <>
//
// Any other value is a token that ends at white space or a bracket; a backslash escapes the next
// byte. Fields differ between major versions, so they are found by name.
package nodetree

import (
	"errors"
	"fmt"
	"strconv"
	"strings"
)

// ErrMalformed reports text that is not a node tree, or a node that lacks an expected field.
var ErrMalformed = errors.New("malformed node tree")

// maxDepth limits the nesting of nodes and lists.
const maxDepth = 2000

// Node is one node of a tree.
type Node struct {
	Type   string
	Fields map[string]Value
}

// Value is a field or a list item. At most one member is set, except that Token holds the length of
// a Datum. Null is the zero value.
type Value struct {
	Token string // with its escapes
	Node  *Node
	List  []Value
	Datum []byte
}

// Parse parses a tree whose root is a node.
func Parse(text string) (*Node, error) {
	p := parser{text: text}
	p.advance()
	value, err := p.parseValue(0)
	if err != nil {
		return nil, err
	}
	if value.Node == nil || p.token != "" {
		return nil, p.newError("exactly one node")
	}
	return value.Node, nil
}

type parser struct {
	text   string
	offset int    // of the end of token
	token  string // the next token; empty at the end of the text
}

const (
	whiteSpace = " \n\t"
	brackets   = "(){}"
)

func (p *parser) advance() {
	rest := strings.TrimLeft(p.text[p.offset:], whiteSpace)
	length := 0
	for length < len(rest) && strings.IndexByte(whiteSpace+brackets, rest[length]) < 0 {
		if rest[length] == '\\' {
			length++
		}
		length++
	}
	length = min(max(length, 1), len(rest))
	p.token = rest[:length]
	p.offset = len(p.text) - len(rest) + length
}

// accept consumes the next token if it equals expected.
func (p *parser) accept(expected string) bool {
	if p.token != expected {
		return false
	}
	p.advance()
	return true
}

func (p *parser) newError(expected string) error {
	return fmt.Errorf("%w: expected %s at offset %d, actual %.20q", ErrMalformed, expected, p.offset-len(p.token), p.token)
}

func (p *parser) parseValue(depth int) (value Value, err error) {
	switch {
	case depth > maxDepth:
		err = p.newError(fmt.Sprintf("a depth of at most %d", maxDepth))
	case p.accept("<>"):
	case p.accept("{"):
		value.Node, err = p.parseNode(depth)
	case p.accept("("):
		for err == nil && !p.accept(")") {
			var item Value
			item, err = p.parseValue(depth + 1)
			value.List = append(value.List, item)
		}
	default:
		value.Token, err = p.parseToken()
		if err == nil && p.accept("[") {
			value.Datum, err = p.parseDatum()
		}
	}
	return value, err
}

func (p *parser) parseToken() (string, error) {
	token := p.token
	if token == "" || strings.IndexByte(brackets, token[0]) >= 0 {
		return "", p.newError("a token")
	}
	p.advance()
	return token, nil
}

func (p *parser) parseNode(depth int) (*Node, error) {
	nodeType, err := p.parseToken()
	node := &Node{Type: nodeType, Fields: map[string]Value{}}
	for err == nil && !p.accept("}") {
		name, isField := strings.CutPrefix(p.token, ":")
		if !isField {
			return nil, p.newError("a field name")
		}
		p.advance()
		node.Fields[name], err = p.parseValue(depth + 1)
	}
	return node, err
}

// parseDatum parses bytes, which are signed or unsigned like the char type of the server's platform.
func (p *parser) parseDatum() ([]byte, error) {
	datum := []byte{}
	for !p.accept("]") {
		number, err := strconv.Atoi(p.token)
		if err != nil || number < -128 || number > 255 {
			return nil, p.newError("a byte")
		}
		datum = append(datum, byte(number))
		p.advance()
	}
	return datum, nil
}

// Reader reads typed fields. After the first missing or mistyped field, Err is set.
type Reader struct {
	Node *Node
	Err  error
}

func (r *Reader) fail(name, expected string) {
	if r.Err == nil {
		r.Err = fmt.Errorf("%w: field %s of %s is not %s", ErrMalformed, name, r.Node.Type, expected)
	}
}

// ReadInteger returns an integer field.
func (r *Reader) ReadInteger(name string) int64 {
	number, err := strconv.ParseInt(r.Node.Fields[name].Token, 10, 64)
	if err != nil {
		r.fail(name, "an integer")
	}
	return number
}

// ReadBool returns a boolean field.
func (r *Reader) ReadBool(name string) bool {
	token := r.Node.Fields[name].Token
	if token != "true" && token != "false" {
		r.fail(name, "a boolean")
	}
	return token == "true"
}

// ReadNode returns a field that is a node. After an error it returns a node without a type.
func (r *Reader) ReadNode(name string) *Node { return r.getNode(name, r.Node.Fields[name]) }

// ReadNodes returns a field that is a list of nodes or null.
func (r *Reader) ReadNodes(name string) []*Node {
	field, exists := r.Node.Fields[name]
	if !exists || field.Node != nil || field.Token != "" {
		r.fail(name, "a list")
	}
	nodes := make([]*Node, len(field.List))
	for index, item := range field.List {
		nodes[index] = r.getNode(name, item)
	}
	return nodes
}

func (r *Reader) getNode(name string, value Value) *Node {
	if value.Node == nil {
		r.fail(name, "a node")
		return &Node{}
	}
	return value.Node
}
