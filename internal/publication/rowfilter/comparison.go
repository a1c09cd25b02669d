package rowfilter

import (
	"bytes"
	"cmp"
	"fmt"
	"math"

	"pgfanout/internal/format/entry"
	"pgfanout/internal/publication/nodetree"
)

// comparator returns -1, 0 or 1 for two values that are not NULL.
type comparator func(a, b *value) (int, error)

// comparisonOutcomes has the result of each operator for the orders less, equal and greater.
var comparisonOutcomes = map[string][3]bool{
	"<": {true, false, false}, "<=": {true, true, false}, "=": {false, true, false},
	"<>": {true, false, true}, ">=": {false, true, true}, ">": {false, false, true},
}

func compareIntegers(a, b *value) (int, error) { return cmp.Compare(a.integer, b.integer), nil }
func compareBytes(a, b *value) (int, error)    { return bytes.Compare(a.data, b.data), nil }

// comparators has the order of each pair of classes. That of strings is for equality; see newComparator.
var comparators = map[[2]class]comparator{
	{classBoolean, classBoolean}:         compareIntegers,
	{classInteger, classInteger}:         compareIntegers,
	{classDate, classDate}:               compareIntegers,
	{classTime, classTime}:               compareIntegers,
	{classTimestamp, classTimestamp}:     compareIntegers,
	{classTimestamptz, classTimestamptz}: compareIntegers,
	{classText, classText}:               compareBytes,
	{classBytea, classBytea}:             compareBytes,
	{classUUID, classUUID}:               compareBytes,
	{classBpchar, classBpchar}: func(a, b *value) (int, error) {
		return bytes.Compare(trimPadding(a.data), trimPadding(b.data)), nil
	},
	// PostgreSQL sorts NaN after all other values, and cmp.Compare before them.
	{classFloat, classFloat}:       func(a, b *value) (int, error) { return cmp.Compare(-b.float, -a.float), nil },
	{classNumeric, classNumeric}:   func(a, b *value) (int, error) { return compareNumerics(a.data, b.data), nil },
	{classInterval, classInterval}: func(a, b *value) (int, error) { return compareIntervals(a.data, b.data), nil },
	{classDate, classTimestamp}:    func(a, b *value) (int, error) { return compareDateWithTimestamp(a.integer, b.integer), nil },
	{classTimestamp, classDate}:    func(a, b *value) (int, error) { return -compareDateWithTimestamp(b.integer, a.integer), nil },
}

func (r registry) addComparisons() {
	for classes := range comparators {
		for name := range comparisonOutcomes {
			r.add(fmt.Sprintf("%s(%s,%s)", name, classes[0], classes[1]), buildComparison)
		}
	}
}

func buildComparison(c *call) (function, error) {
	outcomes := comparisonOutcomes[c.name]
	compare, err := c.newComparator([2]class{c.arguments[0].getClass(), c.arguments[1].getClass()}, outcomes[0] != outcomes[2])
	return func(arguments []value) (value, error) {
		order, err := compare(&arguments[0], &arguments[1])
		return newBool(outcomes[order+1]), err
	}, err
}

// newComparator returns the comparator of two classes under the call's collation. Unless needsOrder
// is set, only whether its result is 0 is meaningful.
func (c *call) newComparator(classes [2]class, needsOrder bool) (comparator, error) {
	compare := comparators[classes]
	switch {
	case compare == nil:
		return nil, newUnsupportedError("a comparison of this type", rewriteRemedy)
	case !classes[0].isString():
		return compare, nil
	case needsOrder:
		return c.restrictToCollation(compare)
	}
	return compare, c.checkCollation()
}

// newComparisonTest returns the test for a comparison of a column with a constant, if the column's
// bytes decide it. Otherwise it returns the zero value.
func newComparisonTest(name string, column, operand *expression) columnTest {
	outcomes, isComparison := comparisonOutcomes[name]
	if operand.isColumn {
		column, operand, outcomes[0], outcomes[2] = operand, column, outcomes[2], outcomes[0]
	}
	if !isComparison || !column.isColumn || operand.constant == nil || operand.constant.isNull || column.getClass() != operand.getClass() {
		return columnTest{}
	}
	test := columnTest{index: column.index, size: column.getType().size}
	constant := *operand.constant
	switch class := column.getClass(); {
	case class.isStoredAsInteger():
		test.matches = newIntegerTest(outcomes, constant.integer)
	case (class == classText || class == classUUID) && outcomes[0] == outcomes[2]:
		test.matches = func(data []byte) bool { return bytes.Equal(data, constant.data) == outcomes[1] }
	}
	return test
}

// newIntegerTest expresses a comparison as membership in a range or its complement, which needs no
// branch that depends on the data.
func newIntegerTest(outcomes [3]bool, constant int64) func(data []byte) bool {
	low := constant
	high := constant
	isInside := outcomes[1]
	if outcomes[0] == isInside {
		low = math.MinInt64
	}
	if outcomes[2] == isInside {
		high = math.MaxInt64
	}
	width := uint64(high - low)
	return func(data []byte) bool { return (uint64(decodeInteger(data)-low) <= width) == isInside }
}

// compileExtremum compiles GREATEST and LEAST, which ignore NULL.
func (c *compiler) compileExtremum(r *nodetree.Reader) (*expression, error) {
	operands, err := c.compileList(r.ReadNodes("args"))
	if err != nil {
		return nil, err
	}
	result := &expression{typeOID: readOID(r, "minmaxtype")}
	site := &call{collation: readOID(r, "inputcollid"), database: c.database}
	compare, err := site.newComparator([2]class{result.getClass(), result.getClass()}, true)
	if err != nil {
		return nil, err
	}
	expectedOrder := 1
	if r.ReadInteger("op") != 0 { // MinMaxOp: IS_GREATEST, IS_LEAST
		expectedOrder = -1
	}
	values := make([]value, len(operands))
	result.evaluate = func(row []entry.Value) (value, error) {
		if _, err := evaluateAll(operands, row, values); err != nil {
			return null, err
		}
		extremum := &values[0]
		for index := 1; index < len(values); index++ {
			if next := &values[index]; extremum.isNull {
				extremum = next
			} else if !next.isNull {
				order, err := compare(next, extremum)
				if err != nil {
					return null, err
				}
				if order == expectedOrder {
					extremum = next
				}
			}
		}
		return *extremum, nil
	}
	return result, checkTypes(operands, result.typeOID)
}
