package rowfilter

import (
	"errors"
	"math"
)

var (
	errOutOfRange     = errors.New("value out of range")
	errDivisionByZero = errors.New("division by zero")
)

func (r registry) addIntegerFunctions() {
	addOperation := func(signatures string, operate func(a, b int64) (int64, error)) {
		r.add(signatures, func(c *call) (function, error) {
			return func(arguments []value) (value, error) {
				result, err := operate(arguments[0].integer, arguments[len(arguments)-1].integer)
				if err != nil {
					return null, err
				}
				return c.newInteger(result)
			}, nil
		})
	}
	addOperation("+(integer,integer)", addIntegers)
	addOperation("-(integer,integer)", subtractIntegers)
	addOperation("*(integer,integer)", multiplyIntegers)
	addOperation("/(integer,integer)", divideIntegers)
	addOperation("%(integer,integer) mod(integer,integer)", func(a, b int64) (int64, error) {
		if b == 0 {
			return 0, errDivisionByZero
		}
		return a % b, nil
	})
	addOperation("&(integer,integer)", func(a, b int64) (int64, error) { return a & b, nil })
	addOperation("|(integer,integer)", func(a, b int64) (int64, error) { return a | b, nil })
	addOperation("#(integer,integer)", func(a, b int64) (int64, error) { return a ^ b, nil })
	addOperation("-(integer)", func(a, _ int64) (int64, error) { return subtractIntegers(0, a) })
	addOperation("abs(integer) @(integer)", func(a, _ int64) (int64, error) { return subtractIntegers(max(a, 0), min(a, 0)) })
	addOperation("+(integer) int2(integer) int4(integer) int8(integer) int4(boolean)", func(a, _ int64) (int64, error) { return a, nil })
	r.addFunction("bool(integer)", func(arguments []value) (value, error) { return newBool(arguments[0].integer != 0), nil })
}

// newInteger returns a value of the call's result type, or an error if it does not fit.
func (c *call) newInteger(integer int64) (value, error) {
	if unusedBits := 64 - 8*c.resultType.size; integer<<unusedBits>>unusedBits != integer {
		return null, errOutOfRange
	}
	return value{integer: integer}, nil
}

func addIntegers(a, b int64) (int64, error) {
	if sum := a + b; (sum < a) == (b < 0) {
		return sum, nil
	}
	return 0, errOutOfRange
}

func subtractIntegers(a, b int64) (int64, error) {
	if difference := a - b; (difference > a) == (b < 0) {
		return difference, nil
	}
	return 0, errOutOfRange
}

func multiplyIntegers(a, b int64) (int64, error) {
	if b == 0 {
		return 0, nil
	}
	if quotient, err := divideIntegers(a*b, b); err != nil || quotient != a {
		return 0, errOutOfRange
	}
	return a * b, nil
}

func divideIntegers(a, b int64) (int64, error) {
	switch {
	case b == 0:
		return 0, errDivisionByZero
	case a == math.MinInt64 && b == -1:
		return 0, errOutOfRange
	}
	return a / b, nil
}
