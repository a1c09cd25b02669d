package rowfilter

import (
	"slices"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/datum"
	"pgfanout/internal/format/entry"
	"pgfanout/internal/publication/nodetree"
)

// array is the right operand of ANY or ALL.
type array struct {
	elementOID pg.OID
	evaluate   func(row []entry.Value) (elements []value, isNull bool, err error)
	constants  []value // the elements, if they are known without a row
}

// compileQuantified compiles `x op ANY (array)` and `x op ALL (array)`, which IN and NOT IN become.
func (c *compiler) compileQuantified(r *nodetree.Reader) (*expression, error) {
	nodes := r.ReadNodes("args")
	isAny := r.ReadBool("useOr")
	if len(nodes) != 2 {
		return nil, newMalformedError(r.Node, "other than two operands")
	}
	scalar, err := c.compile(nodes[0])
	if err != nil {
		return nil, err
	}
	list, err := c.compileArray(nodes[1])
	if err != nil {
		return nil, err
	}
	site, apply, err := c.resolveCall(r, "opfuncid", datum.BoolOID, []*expression{scalar, {typeOID: list.elementOID}})
	if err != nil {
		return nil, err
	}
	values := make([]value, 2)
	result := newBoolean(func(row []entry.Value) (_ value, err error) {
		values[0], err = scalar.evaluate(row)
		if err != nil {
			return null, err
		}
		elements, isNull, err := list.evaluate(row)
		if err != nil || isNull {
			return null, err
		}
		result := newBool(!isAny)
		for _, values[1] = range elements {
			if values[0].isNull || values[1].isNull {
				result = null
			} else if outcome, err := apply(values); err != nil || outcome.isTrue() == isAny {
				return outcome, err
			}
		}
		return result, nil
	})
	if len(list.constants) > 0 {
		tests := make([]*expression, len(list.constants))
		for index, constant := range list.constants {
			operand := newConstant(list.elementOID, constant)
			tests[index] = &expression{test: newComparisonTest(site.name, scalar, operand), keySet: newEqualityKeySet(site.name, scalar, operand)}
		}
		result.test = combineTests(tests, isAny)
		result.keySet = combineKeySets(tests, isAny)
	}
	return result, nil
}

func (c *compiler) compileArray(node *nodetree.Node) (*array, error) {
	compile := c.compileArrayValue
	if node.Type == "ARRAY" || node.Type == "ARRAYEXPR" {
		compile = c.compileArrayConstructor
	}
	result, isConstant, err := compile(node)
	if err != nil || !isConstant {
		return result, err
	}
	elements, isNull, err := result.evaluate(nil)
	result.constants = elements
	result.evaluate = func([]entry.Value) ([]value, bool, error) { return elements, isNull, nil }
	return result, err
}

func (c *compiler) compileArrayConstructor(node *nodetree.Node) (_ *array, isConstant bool, _ error) {
	r := &nodetree.Reader{Node: node}
	nodes := r.ReadNodes("elements")
	elementOID := readOID(r, "element_typeid")
	isMultidimensional := r.ReadBool("multidims")
	if r.Err != nil {
		return nil, false, r.Err
	}
	if isMultidimensional {
		return nil, false, newUnsupportedError("a nested ARRAY constructor", "list the elements in one dimension")
	}
	operands, err := c.compileList(nodes)
	if err == nil && len(operands) > 0 {
		err = checkTypes(operands, elementOID)
	}
	elements := make([]value, len(operands))
	return &array{elementOID: elementOID, evaluate: func(row []entry.Value) ([]value, bool, error) {
		_, err := evaluateAll(operands, row, elements)
		return elements, false, err
	}}, !slices.ContainsFunc(operands, func(e *expression) bool { return e.constant == nil }), err
}

// compileArrayValue compiles an expression whose result is an array in send format.
func (c *compiler) compileArrayValue(node *nodetree.Node) (_ *array, isConstant bool, _ error) {
	operand, err := c.compile(node)
	if err != nil {
		return nil, false, err
	}
	elementOID := findElementOID(operand.typeOID)
	decode := scalarTypes[elementOID].newDecoder()
	var elements []value
	return &array{elementOID: elementOID, evaluate: func(row []entry.Value) ([]value, bool, error) {
		encoded, err := operand.evaluate(row)
		if err != nil || encoded.isNull {
			return nil, true, err
		}
		elements, err = appendElements(elements[:0], encoded.data, decode)
		return elements, false, err
	}}, operand.constant != nil, nil
}

func appendElements(dst []value, data []byte, decode func([]byte) (value, error)) ([]value, error) {
	elements, err := datum.SplitArray(data)
	if err != nil {
		return dst, errMalformedValue
	}
	for _, encoded := range elements {
		element := null
		if encoded != nil {
			if element, err = decode(encoded); err != nil {
				return dst, err
			}
		}
		dst = append(dst, element)
	}
	return dst, nil
}
