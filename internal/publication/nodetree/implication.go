package nodetree

import (
	"cmp"
	"encoding/binary"
	"maps"
	"slices"
)

// boundDirections has the OIDs of the operators <, <=, > and >= for integers, dates and timestamps. The
// value is 1 if a larger right operand admits more rows, and -1 if a smaller one does.
var boundDirections = map[string]int{
	"97": 1, "523": 1, "521": -1, "525": -1, // integer
	"412": 1, "414": 1, "413": -1, "415": -1, // bigint
	"418": 1, "420": 1, "419": -1, "430": -1, // bigint with integer
	"534": 1, "540": 1, "536": -1, "542": -1, // smallint with integer
	"1095": 1, "1096": 1, "1097": -1, "1098": -1, // date
	"1322": 1, "1323": 1, "1324": -1, "1325": -1, // timestamptz
	"2062": 1, "2063": 1, "2064": -1, "2065": -1, // timestamp
}

// maxImplicationSteps bounds the search of Implies, which is exponential in the depth of two conditions.
const maxImplicationSteps = 1_000_000

// Implies reports whether the condition outer is true for every row for which inner is. It knows AND, OR, IN
// and the operators of boundDirections, and returns false if it finds no proof.
func Implies(inner, outer *Node) bool {
	return (&prover{remainingSteps: maxImplicationSteps}).implies(newCondition(inner), newCondition(outer))
}

// condition is a conjunction, a disjunction or a single node.
type condition struct {
	conjuncts, disjuncts []*condition
	node                 *Node
}

func newCondition(node *Node) *condition {
	arguments := node.Fields["args"].List
	result := &condition{}
	switch operator := node.Fields["boolop"].Token; {
	case operator == "and":
		for _, argument := range arguments {
			result.conjuncts = append(result.conjuncts, newCondition(argument.Node))
		}
	case operator == "or":
		for _, argument := range arguments {
			result.disjuncts = append(result.disjuncts, newCondition(argument.Node))
		}
	case node.Fields["useOr"].Token == "true" && arguments[1].Node.Fields["multidims"].Token == "false":
		for _, element := range arguments[1].Node.Fields["elements"].List {
			result.disjuncts = append(result.disjuncts, &condition{node: newComparison(node, []Value{arguments[0], element})})
		}
	case node.Type == "OPEXPR":
		result.node = newComparison(node, arguments)
	default:
		result.node = node
	}
	return result
}

// newComparison returns the same node for an operator expression and for one element of an IN list.
func newComparison(source *Node, arguments []Value) *Node {
	return &Node{Type: "OPEXPR", Fields: map[string]Value{"opno": source.Fields["opno"], "inputcollid": source.Fields["inputcollid"], "args": {List: arguments}}}
}

type prover struct{ remainingSteps int }

func (p *prover) implies(inner, outer *condition) bool {
	p.remainingSteps--
	switch {
	case p.remainingSteps < 0:
		return false
	case inner.disjuncts != nil:
		return !slices.ContainsFunc(inner.disjuncts, func(part *condition) bool { return !p.implies(part, outer) })
	case outer.conjuncts != nil:
		return !slices.ContainsFunc(outer.conjuncts, func(part *condition) bool { return !p.implies(inner, part) })
	case inner.node != nil && outer.node != nil:
		return areNodesEqual(inner.node, outer.node) || hasLooserBound(inner.node, outer.node)
	default:
		return slices.ContainsFunc(outer.disjuncts, func(part *condition) bool { return p.implies(inner, part) }) ||
			slices.ContainsFunc(inner.conjuncts, func(part *condition) bool { return p.implies(part, outer) })
	}
}

// areNodesEqual ignores the offsets into the SQL statement.
func areNodesEqual(left, right *Node) bool {
	if left == nil || right == nil {
		return left == right
	}
	if left.Type != right.Type || len(left.Fields) != len(right.Fields) {
		return false
	}
	for name := range maps.Keys(left.Fields) {
		if name != "location" && !areValuesEqual(left.Fields[name], right.Fields[name]) {
			return false
		}
	}
	return true
}

func areValuesEqual(left, right Value) bool {
	return left.Token == right.Token && slices.Equal(left.Datum, right.Datum) && areNodesEqual(left.Node, right.Node) &&
		slices.EqualFunc(left.List, right.List, areValuesEqual)
}

// hasLooserBound reports whether two comparisons differ only in a constant, of which outer's admits more rows.
func hasLooserBound(inner, outer *Node) bool {
	operator := inner.Fields["opno"].Token
	if inner.Type != "OPEXPR" || outer.Type != "OPEXPR" || boundDirections[operator] == 0 || operator != outer.Fields["opno"].Token {
		return false
	}
	innerArguments := inner.Fields["args"].List
	outerArguments := outer.Fields["args"].List
	innerBound, isInnerConstant := parseInteger(innerArguments[1].Node)
	outerBound, isOuterConstant := parseInteger(outerArguments[1].Node)
	return isInnerConstant && isOuterConstant && areValuesEqual(innerArguments[0], outerArguments[0]) &&
		cmp.Compare(outerBound, innerBound) == boundDirections[operator]
}

// parseInteger returns the value of a constant of 4 or 8 bytes. Either is printed as a whole Datum.
func parseInteger(node *Node) (value int64, isConstant bool) {
	data := node.Fields["constvalue"].Datum
	if len(data) != 8 {
		return 0, false
	}
	if node.Fields["constlen"].Token == "4" {
		return int64(int32(binary.LittleEndian.Uint32(data))), true
	}
	return int64(binary.LittleEndian.Uint64(data)), true
}
