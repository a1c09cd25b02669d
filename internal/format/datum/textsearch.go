package datum

import "strconv"

// The kinds of tsquery item, and the operators.
const (
	queryOperand  = 1
	queryOperator = 2

	operatorNot    = 1
	operatorAnd    = 2
	operatorOr     = 3
	operatorPhrase = 4
)

const (
	queryItemSize = 12
	weightLetters = "DCBA" // indexed by a position's weight, or by the bit of an operand's weight mask
)

// operatorPrecedences is indexed by operator.
var operatorPrecedences = [...]int{operatorOr: 1, operatorAnd: 2, operatorPhrase: 3, operatorNot: 4}

// convertTsvector converts a TSVectorData: a count, a WordEntry for each lexeme (1 bit: has
// positions; 11 bits: length; 20 bits: offset), and the lexemes, each followed by its 2-byte aligned
// position count and positions.
func convertTsvector(dst, data []byte, maxSize int) ([]byte, error) {
	c := cursor{rest: data}
	count := c.readStored(4)
	entries := cursor{rest: c.readBytes(4 * count)}
	area := c.rest
	areaSize := len(area)
	dst = sendOrder.AppendUint32(dst, uint32(count))
	for len(entries.rest) > 0 && !c.hasFailed {
		entry := entries.readStored(4)
		c.rest = area // tsvectorrecv sorts the entries, but not the lexemes
		c.readBytes(entry >> 12)
		dst = append(append(dst, c.readBytes(entry>>1&0x7ff)...), 0)
		positionCount := 0
		if entry&1 != 0 {
			c.readBytes((areaSize - len(c.rest)) % 2)
			positionCount = c.readStored(2)
		}
		dst = appendSwapped(sendOrder.AppendUint16(dst, uint16(positionCount)), c.readBytes(2*positionCount), 2)
		if err := checkSize(len(dst), maxSize); err != nil {
			return nil, err
		}
	}
	c.readBytes(len(c.rest)) // the server may leave unused space
	return c.finish(dst, "tsvector")
}

func appendTsvectorText(dst, data []byte) ([]byte, error) {
	c := cursor{rest: data}
	for index, count := 0, c.readSent(4); index < count && !c.hasFailed; index++ {
		dst = appendQuoted(appendSeparator(dst, index, " "), c.readCString(), '\'', '\'')
		positions := cursor{rest: c.readBytes(2 * c.readSent(2))}
		for separator := byte(':'); len(positions.rest) > 0; separator = ',' {
			position := positions.readSent(2)
			dst = strconv.AppendInt(append(dst, separator), int64(position&0x3fff), 10)
			if weight := position >> 14; weight != 0 {
				dst = append(dst, weightLetters[weight])
			}
		}
	}
	return c.finish(dst, "tsvector")
}

// convertTsquery converts a TSQueryData: a count, the QueryItems, and the operands' strings. An
// operator precedes its right operand, which precedes its left one.
func convertTsquery(dst, data []byte, maxSize int) ([]byte, error) {
	c := cursor{rest: data}
	count := c.readStored(4)
	items := c.readBytes(queryItemSize * count)
	lexemes := c.readBytes(len(c.rest))
	dst = sendOrder.AppendUint32(dst, uint32(count))
	for ; len(items) > 0 && !c.hasFailed; items = items[queryItemSize:] {
		switch {
		case items[0] == queryOperand: // weight mask, prefix flag, and at 8 a 12-bit length and a 20-bit offset
			word := int(diskOrder.Uint32(items[8:]))
			lexeme := cursor{rest: lexemes}
			lexeme.readBytes(word >> 12)
			dst = append(append(append(dst, items[:3]...), lexeme.readBytes(word&0xfff)...), 0)
			c.hasFailed = lexeme.hasFailed
			if len(dst) > maxSize {
				return nil, ErrTooLarge
			}
		case items[0] != queryOperator:
			c.fail()
		case items[1] == operatorPhrase: // followed by the distance
			dst = appendSwapped(append(dst, items[:2]...), items[2:4], 2)
		default:
			dst = append(dst, items[:2]...)
		}
	}
	return c.finish(dst, "tsquery")
}

// queryNode is a node of a tsquery.
type queryNode struct {
	operator    int // 0 for an operand
	distance    int
	left, right *queryNode // NOT has only right
	weightMask  int
	isPrefix    bool
	lexeme      []byte
}

func appendTsqueryText(dst, data []byte) ([]byte, error) {
	c := cursor{rest: data}
	if c.readSent(4) > 0 {
		if root := readQueryNode(&c, 0); !c.hasFailed {
			dst = root.appendText(dst, 0)
		}
	}
	return c.finish(dst, "tsquery")
}

// readQueryNode reads a subtree in send format. The result is valid only if c has not failed.
func readQueryNode(c *cursor, depth int) *queryNode {
	kind := c.readSent(1)
	if kind == queryOperand {
		return &queryNode{weightMask: c.readSent(1), isPrefix: c.readSent(1) != 0, lexeme: c.readCString()}
	}
	node := &queryNode{operator: c.readSent(1)}
	if kind != queryOperator || node.operator < operatorNot || node.operator > operatorPhrase || depth > maxValueDepth {
		c.fail()
		return nil
	}
	if node.operator == operatorPhrase {
		node.distance = c.readSent(2)
	}
	node.right = readQueryNode(c, depth+1)
	if node.operator != operatorNot {
		node.left = readQueryNode(c, depth+1)
	}
	return node
}

// appendText puts an operator below minPrecedence in parentheses. Unlike the server, it keeps those
// of a & (b & c), which does not equal a & b & c.
func (n *queryNode) appendText(dst []byte, minPrecedence int) []byte {
	precedence := operatorPrecedences[n.operator]
	switch {
	case n.operator == 0:
		return n.appendOperandText(dst)
	case precedence < minPrecedence:
		return append(n.appendText(append(dst, "( "...), 0), " )"...)
	case n.operator == operatorNot:
		return n.right.appendText(append(dst, '!'), precedence)
	}
	dst = n.left.appendText(dst, precedence)
	switch {
	case n.operator == operatorAnd:
		dst = append(dst, " & "...)
	case n.operator == operatorOr:
		dst = append(dst, " | "...)
	case n.distance == 1:
		dst = append(dst, " <-> "...)
	default:
		dst = append(strconv.AppendInt(append(dst, " <"...), int64(n.distance), 10), "> "...)
	}
	return n.right.appendText(dst, precedence+1)
}

func (n *queryNode) appendOperandText(dst []byte) []byte {
	dst = appendQuoted(dst, n.lexeme, '\'', '\'')
	if n.isPrefix || n.weightMask != 0 {
		dst = append(dst, ':')
	}
	if n.isPrefix {
		dst = append(dst, '*')
	}
	for bit := len(weightLetters) - 1; bit >= 0; bit-- {
		if n.weightMask>>bit&1 != 0 {
			dst = append(dst, weightLetters[bit])
		}
	}
	return dst
}
