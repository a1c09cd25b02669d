package rowfilter

import (
	"slices"

	"pgfanout/internal/format/datum"
	"pgfanout/internal/format/entry"
	"pgfanout/internal/format/schema"
	"pgfanout/internal/publication/nodetree"
)

// ValueRange is the set of values that one column has in a partition. Strings are ordered by their bytes.
type ValueRange struct {
	Column schema.Column
	// Lower is inclusive. Either limit is nil if there is none.
	Lower, Upper     entry.Value
	IsUpperInclusive bool
}

// MayMatch is false only if the filter tree provably rejects every row whose column is in values.
func MayMatch(tree string, database *schema.Database, values ValueRange) bool {
	node, err := nodetree.Parse(tree)
	if err != nil {
		return true
	}
	c := &compiler{database: database, resolveColumn: func(number int16) (int, *schema.Type, error) {
		if number != values.Column.Number {
			return 0, nil, ErrUnsupported
		}
		return 0, values.Column.Type, nil
	}}
	return c.mayMatch(node, values)
}

func (c *compiler) mayMatch(node *nodetree.Node, values ValueRange) bool {
	r := &nodetree.Reader{Node: node}
	switch node.Fields["boolop"].Token {
	case "and":
		return !slices.ContainsFunc(r.ReadNodes("args"), func(operand *nodetree.Node) bool { return !c.mayMatch(operand, values) })
	case "or":
		return slices.ContainsFunc(r.ReadNodes("args"), func(operand *nodetree.Node) bool { return c.mayMatch(operand, values) })
	}
	condition, err := c.compile(node)
	if err != nil {
		return true
	}
	// A function can distinguish equal values of these classes, such as 1.0 and 1.00.
	hasVariants := slices.Contains([]class{classNumeric, classFloat, classInterval, classBpchar}, scalarTypes[values.Column.Type.GetBaseType().OID].class)
	if values.Lower != nil && slices.Equal(values.Lower, values.Upper) && (!hasVariants || values.Lower.IsNull()) {
		result, err := condition.evaluate([]entry.Value{values.Lower})
		return err != nil || result.isTrue()
	}
	return c.mayMatchComparison(r, values)
}

// mayMatchComparison decides `column operator constant` and `column operator ANY (constants)`.
func (c *compiler) mayMatchComparison(r *nodetree.Reader, values ValueRange) bool {
	operands := r.Node.Fields["args"].List
	isAny := r.Node.Fields["useOr"].Token == "true"
	if len(operands) != 2 || r.Node.Type != "OPEXPR" && !isAny {
		return true
	}
	column, err := c.compile(operands[0].Node)
	list := c.compileConstants(operands[1].Node, isAny)
	if err != nil || !column.isColumn || list == nil || column.getClass() != scalarTypes[values.Column.Type.GetBaseType().OID].class {
		return true
	}
	site, _, err := c.resolveCall(r, "opfuncid", datum.BoolOID, []*expression{column, {typeOID: list.elementOID}})
	compare := comparators[[2]class{column.getClass(), scalarTypes[list.elementOID].class}]
	if err != nil || compare == nil {
		return true
	}
	outcomes, isComparison := comparisonOutcomes[site.name]
	return !isComparison || slices.ContainsFunc(list.constants, func(constant value) bool {
		if constant.isNull {
			return false
		}
		compareLimit := func(limit entry.Value, unlimitedOrder int) int {
			if limit == nil {
				return unlimitedOrder
			}
			decoded, err := column.evaluate([]entry.Value{limit})
			if err != nil {
				return unlimitedOrder
			}
			order, _ := compare(&decoded, &constant) // no member of comparators fails
			return order
		}
		lowerOrder, upperOrder := compareLimit(values.Lower, -1), compareLimit(values.Upper, 1)
		containsConstant := lowerOrder <= 0 && (upperOrder > 0 || upperOrder == 0 && values.IsUpperInclusive)
		return outcomes[0] && lowerOrder < 0 || outcomes[1] && containsConstant || outcomes[2] && upperOrder > 0
	})
}

// compileConstants returns the elements of a constant array, or one scalar constant as an array. Otherwise it returns nil.
func (c *compiler) compileConstants(node *nodetree.Node, isArray bool) *array {
	if isArray {
		if list, err := c.compileArray(node); err == nil && len(list.constants) > 0 {
			return list
		}
	} else if operand, err := c.compile(node); err == nil && operand.constant != nil {
		return &array{elementOID: operand.typeOID, constants: []value{*operand.constant}}
	}
	return nil
}
