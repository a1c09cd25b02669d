package rowfilter

import (
	_ "embed"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/datum"
	"pgfanout/internal/format/entry"
	"pgfanout/internal/format/schema"
	"pgfanout/internal/publication/nodetree"
)

// function is a strict function: it is not called if an argument is NULL. It may reuse the buffer
// of its result.
type function func(arguments []value) (value, error)

// call is one use of a function.
type call struct {
	name       string // the operator or function name of the signature
	arguments  []*expression
	resultType scalarType
	collation  pg.OID
	database   *schema.Database
}

// builder returns the function for one call, or the reason why it cannot be evaluated.
type builder func(c *call) (function, error)

// registry maps signatures to builders.
type registry map[string]builder

// add registers a builder under space-separated signatures.
func (r registry) add(signatures string, build builder) {
	for signature := range strings.FieldsSeq(signatures) {
		r[signature] = build
	}
}

// addFunction registers a function that is the same for every call and has no buffer.
func (r registry) addFunction(signatures string, apply function) {
	r.add(signatures, func(*call) (function, error) { return apply, nil })
}

var getRegistry = sync.OnceValue(func() registry {
	r := registry{}
	r.addComparisons()
	r.addIntegerFunctions()
	r.addFloatFunctions()
	r.addNumericFunctions()
	r.addTextFunctions()
	r.addPatternFunctions()
	r.addDateTimeFunctions()
	r.addJSONBFunctions()
	return r
})

// functionTable has a line "OID result-type-OID signature" for each supported function.
// TestFunctionTable compares it with pg_proc of every supported version, and rewrites it with -update.
//
//go:embed functions.txt
var functionTable string

type functionEntry struct {
	resultOID pg.OID
	signature string
}

var getFunctionEntries = sync.OnceValue(func() map[string]functionEntry {
	entries := map[string]functionEntry{}
	for line := range strings.Lines(functionTable) {
		fields := strings.Fields(line)
		resultOID, _ := strconv.Atoi(fields[1])
		entries[fields[0]] = functionEntry{pg.OID(resultOID), fields[2]}
	}
	return entries
})

func formatSignature(name string, argumentOIDs []pg.OID) string {
	classes := make([]string, len(argumentOIDs))
	for index, oid := range argumentOIDs {
		classes[index] = string(scalarTypes[oid].class)
	}
	return name + "(" + strings.Join(classes, ",") + ")"
}

// resolveCall finds the function whose OID is in the named field of a node.
func (c *compiler) resolveCall(r *nodetree.Reader, field string, resultOID pg.OID, arguments []*expression) (*call, function, error) {
	oid := r.Node.Fields[field].Token
	found, exists := getFunctionEntries()[oid]
	if !exists {
		subject := fmt.Sprintf("the function that SELECT %s::regprocedure names", oid)
		if operator := r.Node.Fields["opno"].Token; operator != "" {
			subject = fmt.Sprintf("the operator that SELECT %s::regoperator names", operator)
		}
		return nil, nil, newUnsupportedError(subject, rewriteRemedy)
	}
	argumentOIDs := make([]pg.OID, len(arguments))
	for index, argument := range arguments {
		argumentOIDs[index] = argument.typeOID
	}
	name, _, _ := strings.Cut(found.signature, "(")
	isBpcharToVarchar := found.resultOID == datum.TextOID && resultOID == datum.VarcharOID
	if formatSignature(name, argumentOIDs) != found.signature || (resultOID != found.resultOID && !isBpcharToVarchar) {
		return nil, nil, newMalformedError(r.Node, "types that differ from those of "+found.signature)
	}
	site := &call{
		name: name, arguments: arguments, resultType: scalarTypes[resultOID],
		collation: readOID(r, "inputcollid"), database: c.database,
	}
	apply, err := getRegistry()[found.signature](site)
	return site, apply, err
}

func (c *compiler) compileCall(r *nodetree.Reader, functionField, resultField string) (*expression, error) {
	arguments, err := c.compileList(r.ReadNodes("args"))
	if err != nil {
		return nil, err
	}
	result := &expression{typeOID: readOID(r, resultField)}
	site, apply, err := c.resolveCall(r, functionField, result.typeOID, arguments)
	if err != nil {
		return nil, err
	}
	values := make([]value, len(arguments))
	result.evaluate = func(row []entry.Value) (value, error) {
		if nullCount, err := evaluateAll(arguments, row, values); nullCount > 0 || err != nil {
			return null, err
		}
		return apply(values)
	}
	if !slices.ContainsFunc(arguments, func(e *expression) bool { return e.constant == nil }) {
		if constant, err := result.evaluate(nil); err == nil {
			return newConstant(result.typeOID, constant), nil
		}
	}
	if len(arguments) == 2 {
		result.test = newComparisonTest(site.name, arguments[0], arguments[1])
		result.keySet = newEqualityKeySet(site.name, arguments[0], arguments[1])
	}
	return result, nil
}

// evaluateAll stores the result of every expression in values. Like PostgreSQL, it continues after a
// NULL, so that both raise the same errors.
func evaluateAll(expressions []*expression, row []entry.Value, values []value) (nullCount int, err error) {
	for index, operand := range expressions {
		values[index], err = operand.evaluate(row)
		if err != nil {
			return 0, err
		}
		if values[index].isNull {
			nullCount++
		}
	}
	return nullCount, nil
}

// compileEqualityTest compiles IS DISTINCT FROM and NULLIF.
func (c *compiler) compileEqualityTest(r *nodetree.Reader) (*expression, error) {
	arguments, err := c.compileList(r.ReadNodes("args"))
	if err != nil {
		return nil, err
	}
	if len(arguments) != 2 {
		return nil, newMalformedError(r.Node, "other than two operands")
	}
	_, areEqual, err := c.resolveCall(r, "opfuncid", datum.BoolOID, arguments)
	if err != nil {
		return nil, err
	}
	values := make([]value, 2)
	isNullIf := r.Node.Type == "NULLIFEXPR"
	result := newBoolean(func(row []entry.Value) (value, error) {
		nullCount, err := evaluateAll(arguments, row, values)
		equality := newBool(nullCount == 2)
		if nullCount == 0 && err == nil {
			equality, err = areEqual(values)
		}
		switch {
		case !isNullIf:
			return newBool(!equality.isTrue()), err
		case equality.isTrue():
			return null, err
		}
		return values[0], err
	})
	if isNullIf {
		result.typeOID = arguments[0].typeOID
	}
	return result, nil
}
