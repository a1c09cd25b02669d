package rowfilter

import "math"

func (r registry) addFloatFunctions() {
	addOperation := func(signatures string, operate func(c *call, a, b float64) (value, error)) {
		r.add(signatures, func(c *call) (function, error) {
			return func(arguments []value) (value, error) {
				return operate(c, arguments[0].float, arguments[len(arguments)-1].float)
			}, nil
		})
	}
	addOperation("+(float,float)", func(c *call, a, b float64) (value, error) {
		return c.newFloat(a+b, isInfinite(a) || isInfinite(b), true)
	})
	addOperation("-(float,float)", func(c *call, a, b float64) (value, error) {
		return c.newFloat(a-b, isInfinite(a) || isInfinite(b), true)
	})
	addOperation("*(float,float)", func(c *call, a, b float64) (value, error) {
		return c.newFloat(a*b, isInfinite(a) || isInfinite(b), a == 0 || b == 0)
	})
	addOperation("/(float,float)", func(c *call, a, b float64) (value, error) {
		if b == 0 && !math.IsNaN(a) {
			return null, errDivisionByZero
		}
		return c.newFloat(a/b, isInfinite(a), a == 0 || isInfinite(b))
	})
	addOperation("+(float) float4(float) float8(float)", func(c *call, a, _ float64) (value, error) { return c.newFloat(a, isInfinite(a), a == 0) })
	addOperation("int2(float) int4(float) int8(float)", func(c *call, a, _ float64) (value, error) {
		if rounded := math.RoundToEven(a); rounded >= math.MinInt64 && rounded < -math.MinInt64 {
			return c.newInteger(int64(rounded))
		}
		return null, errOutOfRange
	})
	for signatures, operate := range map[string]func(float64) float64{
		"-(float)": func(a float64) float64 { return -a }, "abs(float) @(float)": math.Abs, "round(float)": math.RoundToEven,
		"trunc(float)": math.Trunc, "floor(float)": math.Floor, "ceil(float) ceiling(float)": math.Ceil,
	} {
		r.addFunction(signatures, func(arguments []value) (value, error) { return value{float: operate(arguments[0].float)}, nil })
	}
	r.addFunction("float4(integer)", func(arguments []value) (value, error) {
		return value{float: float64(float32(arguments[0].integer))}, nil
	})
	r.addFunction("float8(integer)", func(arguments []value) (value, error) { return value{float: float64(arguments[0].integer)}, nil })
}

func isInfinite(number float64) bool { return math.IsInf(number, 0) }

// newFloat rounds a result to the call's result type. An infinity or a zero that the operands do not
// permit is an overflow or an underflow.
func (c *call) newFloat(result float64, permitsInfinity, permitsZero bool) (value, error) {
	if c.resultType.size == 4 {
		result = float64(float32(result))
	}
	if (isInfinite(result) && !permitsInfinity) || (result == 0 && !permitsZero) {
		return null, errOutOfRange
	}
	return value{float: result}, nil
}
