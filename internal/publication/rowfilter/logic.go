package rowfilter

import (
	"slices"

	"pgfanout/internal/format/datum"
	"pgfanout/internal/format/entry"
	"pgfanout/internal/publication/nodetree"
)

func (c *compiler) compileLogical(r *nodetree.Reader) (*expression, error) {
	operands, err := c.compileList(r.ReadNodes("args"))
	if err != nil {
		return nil, err
	}
	switch operator := r.Node.Fields["boolop"].Token; {
	case operator == "and" || operator == "or":
		return newJunction(operands, operator == "or")
	case operator == "not" && len(operands) == 1:
		return newBoolean(func(row []entry.Value) (value, error) {
			operand, err := operands[0].evaluate(row)
			operand.integer ^= 1
			return operand, err
		}), checkTypes(operands, datum.BoolOID)
	}
	return nil, newMalformedError(r.Node, "an unknown operator")
}

// newJunction returns the OR or the AND of the operands, evaluated from left to right.
func newJunction(operands []*expression, isOr bool) (*expression, error) {
	if err := checkTypes(operands, datum.BoolOID); err != nil {
		return nil, err
	}
	if len(operands) == 1 {
		return operands[0], nil
	}
	result := newBoolean(func(row []entry.Value) (value, error) {
		result := newBool(!isOr)
		for _, operand := range operands {
			next, err := operand.evaluate(row)
			if err != nil || (!next.isNull && next.isTrue() == isOr) {
				return next, err
			}
			result.isNull = result.isNull || next.isNull
		}
		return result, nil
	})
	result.test = combineTests(operands, isOr)
	result.keySet = combineKeySets(operands, isOr)
	return result, nil
}

// combineTests returns the test for a junction of tests of one column, or the zero value.
func combineTests(operands []*expression, isOr bool) columnTest {
	first := operands[0].test
	if slices.ContainsFunc(operands, func(e *expression) bool { return e.test.matches == nil || e.test.index != first.index }) {
		return columnTest{}
	}
	return columnTest{first.index, first.size, func(data []byte) bool {
		for _, operand := range operands {
			if operand.test.matches(data) == isOr {
				return isOr
			}
		}
		return !isOr
	}}
}

func (c *compiler) compileNullTest(r *nodetree.Reader) (*expression, error) {
	operand, err := c.compile(r.ReadNode("arg"))
	if err != nil {
		return nil, err
	}
	if r.ReadBool("argisrow") {
		return nil, newUnsupportedError("a NULL test of a row", "test each column")
	}
	expectsNull := r.ReadInteger("nulltesttype") == 0
	return newBoolean(func(row []entry.Value) (value, error) {
		if operand.isColumn { // an unchanged TOAST value is known not to be NULL
			return newBool(row[operand.index].IsNull() == expectsNull), nil
		}
		result, err := operand.evaluate(row)
		return newBool(result.isNull == expectsNull), err
	}), nil
}

// compileBooleanTest compiles BoolTestType: IS TRUE, IS FALSE and IS UNKNOWN, each followed by its
// negation.
func (c *compiler) compileBooleanTest(r *nodetree.Reader) (*expression, error) {
	operand, err := c.compile(r.ReadNode("arg"))
	if err != nil {
		return nil, err
	}
	testType := r.ReadInteger("booltesttype")
	if testType < 0 || testType > 5 {
		return nil, newMalformedError(r.Node, "an unknown test")
	}
	return newBoolean(func(row []entry.Value) (value, error) {
		result, err := operand.evaluate(row)
		outcomes := [...]bool{result.isTrue(), !result.isNull && !result.isTrue(), result.isNull}
		return newBool(outcomes[testType/2] == (testType%2 == 0)), err
	}), checkTypes([]*expression{operand}, datum.BoolOID)
}

func (c *compiler) compileCoalesce(r *nodetree.Reader) (*expression, error) {
	operands, err := c.compileList(r.ReadNodes("args"))
	if err != nil {
		return nil, err
	}
	typeOID := readOID(r, "coalescetype")
	return &expression{typeOID: typeOID, evaluate: func(row []entry.Value) (value, error) {
		for _, operand := range operands {
			if result, err := operand.evaluate(row); err != nil || !result.isNull {
				return result, err
			}
		}
		return null, nil
	}}, checkTypes(operands, typeOID)
}

func (c *compiler) compileCase(r *nodetree.Reader) (*expression, error) {
	outerOperand := c.caseOperand
	defer func() { c.caseOperand = outerOperand }()

	operand := newConstant(0, null)
	operandValue := null
	if node := r.Node.Fields["arg"].Node; node != nil {
		var err error
		if operand, err = c.compile(node); err != nil {
			return nil, err
		}
		c.caseOperand = &expression{typeOID: operand.typeOID, evaluate: func([]entry.Value) (value, error) { return operandValue, nil }}
	}
	var conditionNodes, resultNodes []*nodetree.Node
	for _, node := range r.ReadNodes("args") {
		branch := &nodetree.Reader{Node: node}
		conditionNodes = append(conditionNodes, branch.ReadNode("expr"))
		resultNodes = append(resultNodes, branch.ReadNode("result"))
		if branch.Err != nil {
			return nil, branch.Err
		}
	}
	conditions, err := c.compileList(conditionNodes)
	if err != nil {
		return nil, err
	}
	results, err := c.compileList(append(resultNodes, r.ReadNode("defresult")))
	if err != nil {
		return nil, err
	}
	typeOID := readOID(r, "casetype")
	if err := checkTypes(conditions, datum.BoolOID); err != nil {
		return nil, err
	}
	return &expression{typeOID: typeOID, evaluate: func(row []entry.Value) (_ value, err error) {
		if operandValue, err = operand.evaluate(row); err != nil {
			return null, err
		}
		for index, condition := range conditions {
			if outcome, err := condition.evaluate(row); err != nil {
				return null, err
			} else if outcome.isTrue() {
				return results[index].evaluate(row)
			}
		}
		return results[len(conditions)].evaluate(row)
	}}, checkTypes(results, typeOID)
}
