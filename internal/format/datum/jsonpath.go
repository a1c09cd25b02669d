package datum

import (
	"math"
	"strconv"
)

const (
	jsonPathVersion = 1
	jsonPathIsLax   = 1 << 31
	// jsonPathPrimary is the precedence of everything but operators.
	jsonPathPrimary = 7
)

// pathOperand is what follows the kind and the successor offset of a jsonpath item.
type pathOperand uint8

const (
	operandNone       pathOperand = iota
	operandString                 // a length and bytes
	operandNumeric                // a varlena
	operandBool                   // one byte
	operandUnary                  // one offset, which is 0 for an omitted argument
	operandBinary                 // two such offsets
	operandSubscripts             // a count, and two offsets for each subscript
	operandLevels                 // the first and the last level of .**
	operandRegex                  // flags, an offset, a length and bytes
)

// pathSyntax tells how to print one kind of item: prefix, operands separated by infix, suffix.
type pathSyntax struct {
	operand               pathOperand
	prefix, infix, suffix string
	precedence            int  // of an operator, from 1; 0 for other items
	isEnclosed            bool // needs parentheses before an accessor although it is no operator
}

func newOperatorSyntax(operator string, precedence int) pathSyntax {
	return pathSyntax{operand: operandBinary, infix: " " + operator + " ", precedence: precedence}
}

func newMethodSyntax(name string, operand pathOperand) pathSyntax {
	return pathSyntax{operand: operand, prefix: "." + name + "(", infix: ",", suffix: ")"}
}

// pathSyntaxes is indexed by JsonPathItemType.
var pathSyntaxes = [...]pathSyntax{
	0: {prefix: "null"}, 1: {operand: operandString}, 2: {operand: operandNumeric, isEnclosed: true}, 3: {operand: operandBool},
	4: newOperatorSyntax("&&", 2), 5: newOperatorSyntax("||", 1),
	6: {operand: operandUnary, prefix: "!(", suffix: ")", isEnclosed: true},
	7: {operand: operandUnary, prefix: "(", suffix: ") is unknown", isEnclosed: true},
	8: newOperatorSyntax("==", 3), 9: newOperatorSyntax("!=", 3), 10: newOperatorSyntax("<", 3),
	11: newOperatorSyntax(">", 3), 12: newOperatorSyntax("<=", 3), 13: newOperatorSyntax(">=", 3),
	14: newOperatorSyntax("+", 4), 15: newOperatorSyntax("-", 4),
	16: newOperatorSyntax("*", 5), 17: newOperatorSyntax("/", 5), 18: newOperatorSyntax("%", 5),
	19: {operand: operandUnary, prefix: "+", precedence: 6}, 20: {operand: operandUnary, prefix: "-", precedence: 6},
	21: {prefix: "[*]"}, 22: {prefix: ".*"}, 23: {operand: operandSubscripts, prefix: "[", suffix: "]"},
	24: {operand: operandLevels, prefix: ".**"}, 25: {operand: operandString, prefix: "."},
	26: {prefix: "@"}, 27: {prefix: "$"}, 28: {operand: operandString, prefix: "$"},
	29: {operand: operandUnary, prefix: "?(", suffix: ")"},
	30: {operand: operandUnary, prefix: "exists (", suffix: ")", isEnclosed: true},
	31: newMethodSyntax("type", operandNone), 32: newMethodSyntax("size", operandNone), 33: newMethodSyntax("abs", operandNone),
	34: newMethodSyntax("floor", operandNone), 35: newMethodSyntax("ceiling", operandNone),
	36: newMethodSyntax("double", operandNone), 37: newMethodSyntax("datetime", operandUnary),
	38: newMethodSyntax("keyvalue", operandNone), 40: {prefix: "last"}, 41: newOperatorSyntax("starts with", 3),
	42: {operand: operandRegex, precedence: jsonPathPrimary},
	43: newMethodSyntax("bigint", operandNone), 44: newMethodSyntax("boolean", operandNone),
	45: newMethodSyntax("date", operandNone), 46: newMethodSyntax("decimal", operandBinary),
	47: newMethodSyntax("integer", operandNone), 48: newMethodSyntax("number", operandNone),
	49: newMethodSyntax("string", operandNone), 50: newMethodSyntax("time", operandUnary),
	51: newMethodSyntax("time_tz", operandUnary), 52: newMethodSyntax("timestamp", operandUnary),
	53: newMethodSyntax("timestamp_tz", operandUnary), 54: newMethodSyntax("replace", operandBinary),
	55: newMethodSyntax("lower", operandNone), 56: newMethodSyntax("upper", operandNone),
	57: newMethodSyntax("ltrim", operandUnary), 58: newMethodSyntax("rtrim", operandUnary),
	59: newMethodSyntax("btrim", operandUnary), 60: newMethodSyntax("initcap", operandNone),
	61: newMethodSyntax("split_part", operandBinary),
}

// pathPrinter prints a JsonPath. Items refer to their operands and their successor by relative
// offsets, and are stored in the order of their text.
type pathPrinter struct {
	dst       []byte
	maxSize   int // of dst
	items     []byte
	minOffset int // below which all bytes belong to items that were visited
	hasFailed bool
}

func convertJSONPath(dst, data []byte, maxSize int) ([]byte, error) {
	c := cursor{rest: data}
	header := c.readStored(4)
	printer := pathPrinter{dst: append(dst, textVersion), maxSize: maxSize, items: c.rest}
	if header&jsonPathIsLax == 0 {
		printer.dst = append(printer.dst, "strict "...)
	}
	printer.printChain(0, jsonPathPrimary, 0)
	if len(printer.dst) > maxSize {
		return nil, ErrTooLarge
	}
	if printer.hasFailed || header&^jsonPathIsLax != jsonPathVersion {
		return nil, newMalformedError("jsonpath", data)
	}
	return printer.dst, nil
}

// printChain prints the item at offset and its successors. An operator is put in parentheses unless
// it binds more tightly than outerPrecedence and has no successor.
func (p *pathPrinter) printChain(offset, outerPrecedence, depth int) {
	for !p.hasFailed {
		if offset < p.minOffset || offset >= len(p.items) || int(p.items[offset]) >= len(pathSyntaxes) || depth > maxValueDepth {
			p.hasFailed = true
			return
		}
		syntax := &pathSyntaxes[p.items[offset]]
		c := cursor{rest: p.items[offset:]}
		c.readBytes(alignOffset(offset+1, 4) - offset)
		successor := c.readStored(4)
		p.minOffset = len(p.items) - len(c.rest)
		opening := ""
		closing := ""
		isOperator := syntax.precedence > 0
		if successor != 0 && (isOperator || syntax.isEnclosed) || isOperator && syntax.precedence <= outerPrecedence {
			opening = "("
			closing = ")"
		}
		p.dst = append(append(p.dst, opening...), syntax.prefix...)
		p.printOperands(syntax, offset, &c, depth+1)
		p.dst = append(append(p.dst, syntax.suffix...), closing...)
		p.hasFailed = p.hasFailed || c.hasFailed || *syntax == pathSyntax{} || len(p.dst) > p.maxSize
		if successor == 0 {
			return
		}
		offset += successor
	}
}

func (p *pathPrinter) printOperands(syntax *pathSyntax, offset int, c *cursor, depth int) {
	printOperand := func(prefix string, relativeOffset int) {
		if relativeOffset != 0 {
			p.dst = append(p.dst, prefix...)
			p.printChain(offset+relativeOffset, syntax.precedence, depth)
		}
	}
	switch syntax.operand {
	case operandNone:
	case operandString:
		p.dst = appendJSONString(p.dst, c.readBytes(c.readStored(4)))
	case operandNumeric:
		var err error
		p.dst, err = appendStoredNumericText(p.dst, c.rest)
		if err != nil {
			c.fail()
		}
	case operandBool:
		p.dst = strconv.AppendBool(p.dst, c.readStored(1) != 0)
	case operandUnary:
		printOperand("", c.readStored(4))
	case operandBinary:
		printOperand("", c.readStored(4))
		printOperand(syntax.infix, c.readStored(4))
	case operandSubscripts:
		for index, count := 0, c.readStored(4); index < count && !c.hasFailed && !p.hasFailed; index++ {
			p.dst = appendSeparator(p.dst, index, ",")
			printOperand("", c.readStored(4))
			printOperand(" to ", c.readStored(4))
		}
	case operandLevels:
		p.dst = appendPathLevels(p.dst, c.readStored(4), c.readStored(4))
	case operandRegex:
		flags := c.readStored(4)
		printOperand("", c.readStored(4))
		p.dst = appendRegexFlags(appendJSONString(append(p.dst, " like_regex "...), c.readBytes(c.readStored(4))), flags)
	}
	p.minOffset = max(p.minOffset, len(p.items)-len(c.rest))
}

func appendPathLevels(dst []byte, first, last int) []byte {
	if first == 0 && last == math.MaxUint32 {
		return dst
	}
	appendLevel := func(dst []byte, level int) []byte {
		if level == math.MaxUint32 {
			return append(dst, "last"...)
		}
		return strconv.AppendInt(dst, int64(level), 10)
	}
	dst = appendLevel(append(dst, '{'), first)
	if last != first {
		dst = appendLevel(append(dst, " to "...), last)
	}
	return append(dst, '}')
}

func appendRegexFlags(dst []byte, flags int) []byte {
	if flags == 0 {
		return dst
	}
	dst = append(dst, ` flag "`...)
	for bit, letter := range []byte("ismxq") {
		if flags>>bit&1 != 0 {
			dst = append(dst, letter)
		}
	}
	return append(dst, '"')
}
