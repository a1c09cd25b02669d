package rowfilter

import (
	"encoding/binary"
	"slices"

	"pgfanout/internal/format/datum"
	"pgfanout/internal/format/schema"
	"pgfanout/internal/publication/nodetree"
)

// maxRejectedBoundCount limits the result of ListRejectedBounds, which can be exponential in the size of the filters.
const maxRejectedBoundCount = 256

// ListRejectedBounds returns conditions that together select exactly the rows of table which none of the filter trees passes, on any server.
// It returns nil unless the filters consist of AND, OR, tests for NULL, and comparisons of a column with constants that need no collation.
func ListRejectedBounds(trees []string, database *schema.Database, table *schema.Table) []schema.Bound {
	c := rejectionCompiler{table: table, compiler: &compiler{database: database, resolveColumn: func(number int16) (int, *schema.Type, error) {
		index := table.FindColumnByNumber(number)
		if index < 0 {
			return 0, nil, ErrUnsupported
		}
		return index, table.Columns[index].Type, nil
	}}}
	nodes := make([]*nodetree.Node, len(trees))
	for index, tree := range trees {
		var err error
		if nodes[index], err = nodetree.Parse(tree); err != nil {
			return nil
		}
	}
	return c.rejectAll(nodes)
}

// The methods of rejectionCompiler return the conditions under which an expression is false or NULL, or nil if they cannot.
type rejectionCompiler struct {
	*compiler
	table *schema.Table
}

// rejectAll takes the operands of OR.
func (c rejectionCompiler) rejectAll(nodes []*nodetree.Node) []schema.Bound {
	bounds := []schema.Bound{{}}
	for _, node := range nodes {
		var product []schema.Bound
		for _, right := range c.reject(node) {
			for _, left := range bounds {
				product = append(product, schema.Bound{Terms: slices.Concat(left.Terms, right.Terms)})
			}
		}
		if bounds = product; len(bounds) > maxRejectedBoundCount {
			return nil
		}
	}
	return bounds
}

func (c rejectionCompiler) reject(node *nodetree.Node) (bounds []schema.Bound) {
	r := &nodetree.Reader{Node: node}
	switch operator := node.Fields["boolop"].Token; {
	case operator == "or":
		return c.rejectAll(r.ReadNodes("args"))
	case operator == "and":
		for _, operand := range r.ReadNodes("args") {
			rejected := c.reject(operand)
			if bounds = append(bounds, rejected...); rejected == nil || len(bounds) > maxRejectedBoundCount {
				return nil
			}
		}
		return bounds
	case operator == "not":
		return c.rejectValues(node.Fields["args"].List[0].Node, "=", &array{elementOID: datum.BoolOID, constants: []value{newBool(false)}})
	case node.Type == "VAR":
		return c.rejectValues(node, "=", &array{elementOID: datum.BoolOID, constants: []value{newBool(true)}})
	case node.Type == "NULLTEST":
		if column, _ := c.findColumn(r.ReadNode("arg")); column != nil {
			return []schema.Bound{c.newListBound(column, []schema.BoundValue{nullValue}, r.ReadInteger("nulltesttype") == 0)}
		}
	case node.Type == "OPEXPR" || node.Type == "SCALARARRAYOPEXPR":
		return c.rejectComparison(r)
	}
	return nil
}

// rejectComparison takes `column operator constant`, IN or NOT IN.
func (c rejectionCompiler) rejectComparison(r *nodetree.Reader) []schema.Bound {
	operands, isList := r.ReadNodes("args"), r.Node.Type == "SCALARARRAYOPEXPR"
	if len(operands) != 2 {
		return nil
	}
	_, column := c.findColumn(operands[0])
	list := c.compileConstants(operands[1], isList)
	if column == nil || list == nil {
		return nil
	}
	site, _, err := c.resolveCall(r, "opfuncid", datum.BoolOID, []*expression{column, {typeOID: list.elementOID}})
	if err != nil || isList && site.name != map[bool]string{true: "=", false: "<>"}[r.ReadBool("useOr")] {
		return nil
	}
	return c.rejectValues(operands[0], site.name, list)
}

// findColumn returns nil unless node is a column whose type every server compares in the same way.
func (c rejectionCompiler) findColumn(node *nodetree.Node) (*schema.Column, *expression) {
	compiled, err := c.compile(node)
	if err != nil || !compiled.isColumn {
		return nil, nil
	}
	column, class := &c.table.Columns[compiled.index], compiled.getClass()
	if class != scalarTypes[column.Type.OID].class || !class.isStoredAsInteger() && !class.isString() && class != classUUID && class != classNumeric {
		return nil, nil
	}
	return column, compiled
}

var nullValue = schema.BoundValue{Kind: schema.BoundNull}

func (c rejectionCompiler) rejectValues(node *nodetree.Node, operator string, list *array) []schema.Bound {
	column, compiled := c.findColumn(node)
	if column == nil || compiled.getClass() != scalarTypes[list.elementOID].class {
		return nil
	}
	values := formatConstants(column.Type, list.constants)
	switch {
	case values == nil:
		return nil
	case operator == "=":
		return []schema.Bound{c.newListBound(column, values, true)}
	case operator == "<>":
		return []schema.Bound{c.newListBound(column, append(values, nullValue), false)}
	case compiled.getClass().isString():
		return nil
	}
	// A range includes its lower limit and excludes its upper one. MAXVALUE in a second column reverses that.
	term := schema.BoundTerm{Columns: []schema.BoundColumn{c.describeColumn(column)}, Values: schema.PartitionValues{Strategy: schema.PartitionByRange}}
	if operator == "<=" || operator == ">" {
		term.Columns, values = append(term.Columns, term.Columns[0]), append(values, schema.BoundValue{Kind: schema.BoundMaximum})
	}
	switch operator {
	case "<", "<=":
		term.Values.Lower = values
	case ">", ">=":
		term.Values.Upper = values
	default:
		return nil
	}
	bounds := []schema.Bound{{Terms: []schema.BoundTerm{term}}}
	if c.table.Identity != schema.IdentityKey || !column.IsKey { // a test for NULL can prevent an index scan
		bounds = append(bounds, c.newListBound(column, []schema.BoundValue{nullValue}, false))
	}
	return bounds
}

// formatConstants returns nil if one is NULL or outside the range of columnType.
func formatConstants(columnType *schema.Type, constants []value) (values []schema.BoundValue) {
	scalar := scalarTypes[columnType.OID]
	for _, constant := range constants {
		data := constant.data
		if scalar.class.isStoredAsInteger() {
			if data = binary.BigEndian.AppendUint64(nil, uint64(constant.integer))[8-scalar.size:]; decodeInteger(data) != constant.integer {
				return nil
			}
		}
		text, err := datum.AppendText(nil, columnType, data)
		if constant.isNull || err != nil {
			return nil
		}
		values = append(values, schema.BoundValue{Text: string(text)})
	}
	return values
}

func (c rejectionCompiler) describeColumn(column *schema.Column) schema.BoundColumn {
	described := schema.BoundColumn{Name: column.Name, TypeName: column.Type.Name}
	if scalarTypes[column.Type.OID].class.isString() {
		described.Encoding = c.database.Encoding
	}
	return described
}

func (c rejectionCompiler) newListBound(column *schema.Column, values []schema.BoundValue, isNegated bool) schema.Bound {
	return schema.Bound{Terms: []schema.BoundTerm{{
		Columns: []schema.BoundColumn{c.describeColumn(column)}, Values: schema.PartitionValues{Strategy: schema.PartitionByList, List: values}, IsNegated: isNegated,
	}}}
}
