package rowfilter

import (
	"fmt"
	"slices"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/datum"
	"pgfanout/internal/format/entry"
	"pgfanout/internal/format/schema"
	"pgfanout/internal/publication/nodetree"
)

type evaluator func(row []entry.Value) (value, error)

// expression is a compiled node.
type expression struct {
	typeOID  pg.OID
	evaluate evaluator
	constant *value // set if the result is known without a row
	isColumn bool
	index    int        // of the column, if isColumn
	test     columnTest // an equivalent for values that are not NULL, if test.matches is set
	keySet   *KeySet    // may be nil
}

func (e *expression) getType() scalarType { return scalarTypes[e.typeOID] }
func (e *expression) getClass() class     { return e.getType().class }

func newConstant(typeOID pg.OID, constant value) *expression {
	return &expression{typeOID: typeOID, constant: &constant, evaluate: func([]entry.Value) (value, error) { return constant, nil }}
}

func newBoolean(evaluate evaluator) *expression {
	return &expression{typeOID: datum.BoolOID, evaluate: evaluate}
}

type compiler struct {
	database      *schema.Database
	resolveColumn ColumnResolver
	columnIndexes []int
	caseOperand   *expression // what CASETESTEXPR stands for
}

func newUnsupportedError(subject, remedy string) error {
	return fmt.Errorf("%s is %w: %s", subject, ErrUnsupported, remedy)
}

const rewriteRemedy = "rewrite the filter without it (see docs/compatibility.md), or filter on a stored generated column"

func newMalformedError(node *nodetree.Node, problem string) error {
	return fmt.Errorf("%w: %s has %s", nodetree.ErrMalformed, node.Type, problem)
}

func (c *compiler) compile(node *nodetree.Node) (*expression, error) {
	r := &nodetree.Reader{Node: node}
	result, err := c.compileByType(r)
	if r.Err != nil {
		return nil, r.Err
	}
	return result, err
}

func (c *compiler) compileByType(r *nodetree.Reader) (*expression, error) {
	switch r.Node.Type {
	case "VAR":
		return c.compileColumn(r)
	case "CONST":
		return compileConstant(r)
	case "RELABELTYPE":
		return c.compileRelabel(r)
	case "COLLATEEXPR": // the parser has stored the collation in the nodes that use it
		return c.compile(r.ReadNode("arg"))
	case "OPEXPR":
		return c.compileCall(r, "opfuncid", "opresulttype")
	case "FUNCEXPR":
		return c.compileCall(r, "funcid", "funcresulttype")
	case "SCALARARRAYOPEXPR":
		return c.compileQuantified(r)
	case "DISTINCTEXPR", "NULLIFEXPR":
		return c.compileEqualityTest(r)
	case "BOOLEXPR":
		return c.compileLogical(r)
	case "NULLTEST":
		return c.compileNullTest(r)
	case "BOOLEANTEST":
		return c.compileBooleanTest(r)
	case "COALESCE", "COALESCEEXPR": // the names lack EXPR before PostgreSQL 16
		return c.compileCoalesce(r)
	case "MINMAX", "MINMAXEXPR":
		return c.compileExtremum(r)
	case "CASE", "CASEEXPR":
		return c.compileCase(r)
	case "CASETESTEXPR":
		if c.caseOperand == nil {
			return nil, newMalformedError(r.Node, "no enclosing CASE")
		}
		return c.caseOperand, nil
	}
	return nil, newUnsupportedError("an expression of kind "+r.Node.Type, rewriteRemedy)
}

func (c *compiler) compileList(nodes []*nodetree.Node) (expressions []*expression, err error) {
	expressions = make([]*expression, len(nodes))
	for index, node := range nodes {
		expressions[index], err = c.compile(node)
		if err != nil {
			return nil, err
		}
	}
	return expressions, nil
}

func readOID(r *nodetree.Reader, name string) pg.OID { return pg.OID(r.ReadInteger(name)) }

func (c *compiler) compileColumn(r *nodetree.Reader) (*expression, error) {
	number := int16(r.ReadInteger("varattno"))
	typeOID := readOID(r, "vartype")
	if number == 0 {
		return nil, newUnsupportedError("a reference to the whole row", "name the columns")
	}
	index, columnType, err := c.resolveColumn(number)
	if err != nil {
		return nil, err
	}
	if columnType.OID != typeOID {
		return nil, fmt.Errorf("column number %d has type OID %d in the row and %d in the filter", number, columnType.OID, typeOID)
	}
	c.columnIndexes = append(c.columnIndexes, index)
	column := &expression{typeOID: columnType.GetBaseType().OID, isColumn: true, index: index}
	decode := column.getType().newDecoder()
	column.evaluate = func(row []entry.Value) (value, error) {
		switch encoded := row[index]; {
		case encoded.IsNull():
			return null, nil
		case encoded.IsUnchanged():
			return null, ErrUnchangedValue
		default:
			return decode(encoded.GetData())
		}
	}
	if column.typeOID == datum.BoolOID {
		column.test = columnTest{index, 1, func(data []byte) bool { return data[0] != 0 }}
	}
	return column, nil
}

// compileConstant converts the in-memory datum of a CONST like a value of a tuple.
func compileConstant(r *nodetree.Reader) (*expression, error) {
	typeOID := readOID(r, "consttype")
	if r.ReadBool("constisnull") {
		return newConstant(typeOID, null), nil
	}
	constantType := DescribeType(typeOID)
	if constantType == nil {
		return nil, newUnsupportedError(fmt.Sprintf("a constant of the type that SELECT %d::regtype names", typeOID), rewriteRemedy)
	}
	data, err := nodetree.ConvertConstant(r.Node, constantType)
	if err != nil {
		return nil, newMalformedError(r.Node, "an invalid datum: "+err.Error())
	}
	constant, err := scalarTypes[typeOID].newDecoder()(data)
	if err != nil {
		return nil, newMalformedError(r.Node, "a datum of the wrong size")
	}
	return newConstant(typeOID, constant), nil
}

// DescribeType returns the descriptor of a scalar type or an array of one, or nil.
func DescribeType(oid pg.OID) *schema.Type {
	result := &schema.Type{OID: oid, Namespace: "pg_catalog", Kind: schema.KindBase, Storage: schema.Storage{Length: -1, Alignment: 4}}
	if elementOID := findElementOID(oid); elementOID != 0 {
		result.Kind = schema.KindArray
		result.Element = DescribeType(elementOID)
		return result
	}
	scalar, exists := scalarTypes[oid]
	switch {
	case !exists:
		return nil
	case scalar.class == classUUID:
		result.Storage = schema.Storage{Length: 16, Alignment: 1}
	case scalar.size > 0:
		result.Storage = schema.Storage{Length: int16(scalar.size), Alignment: uint8(min(scalar.size, 8))}
	}
	return result
}

// compileRelabel compiles a cast that leaves the bytes unchanged.
func (c *compiler) compileRelabel(r *nodetree.Reader) (*expression, error) {
	operand, err := c.compile(r.ReadNode("arg"))
	if err != nil {
		return nil, err
	}
	result := *operand
	result.typeOID = readOID(r, "resulttype")
	if result.typeOID != operand.typeOID && (!result.getClass().isString() || !operand.getClass().isString()) {
		return nil, newUnsupportedError(fmt.Sprintf("the cast from the type that SELECT %d::regtype names to the type that SELECT %d::regtype names",
			operand.typeOID, result.typeOID), rewriteRemedy)
	}
	return &result, nil
}

// checkTypes verifies what the parser guarantees, so that a damaged tree cannot confuse types.
func checkTypes(expressions []*expression, typeOID pg.OID) error {
	if len(expressions) == 0 || slices.ContainsFunc(expressions, func(e *expression) bool { return e.typeOID != typeOID }) {
		return fmt.Errorf("%w: expected one or more operands of type OID %d", nodetree.ErrMalformed, typeOID)
	}
	return nil
}
