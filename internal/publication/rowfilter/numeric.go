package rowfilter

import (
	"math"
	"math/big"
	"strconv"
	"strings"
)

func (r registry) addNumericFunctions() {
	// Signums decide the result if an operand is NaN or infinite.
	addOperation := func(signatures string, operate func(a, b numeric) decimal, operateOnSignums func(a, b float64) float64) {
		r.addFunction(signatures, func(arguments []value) (value, error) {
			a := numeric(arguments[0].data)
			b := numeric(arguments[len(arguments)-1].data)
			if a.isFinite() && b.isFinite() {
				return operate(a, b).toValue()
			}
			return newSpecialNumeric(operateOnSignums(a.getSignum(), b.getSignum())), nil
		})
	}
	addOperation("+(numeric,numeric)", newAlignedOperation((*big.Int).Add), func(a, b float64) float64 { return a + b })
	addOperation("-(numeric,numeric)", newAlignedOperation((*big.Int).Sub), func(a, b float64) float64 { return a - b })
	addOperation("*(numeric,numeric)", multiplyNumerics, func(a, b float64) float64 { return a * b })
	addOperation("-(numeric)", newAlignedOperation(func(z, a, _ *big.Int) *big.Int { return z.Neg(a) }), func(a, _ float64) float64 { return -a })
	addOperation("abs(numeric) @(numeric)", newAlignedOperation(func(z, a, _ *big.Int) *big.Int { return z.Abs(a) }),
		func(a, _ float64) float64 { return math.Abs(a) })
	r.addFunction("/(numeric,numeric)", divideNumerics)
	r.addFunction("%(numeric,numeric) mod(numeric,numeric)", computeRemainder)
	r.addFunction("round(numeric) round(numeric,integer)", newRounding(roundHalfAway))
	r.addFunction("trunc(numeric) trunc(numeric,integer)", newRounding(roundTowardZero))
	r.addFunction("floor(numeric)", newRounding(roundDown))
	r.addFunction("ceil(numeric) ceiling(numeric)", newRounding(roundUp))
	r.addFunction("numeric(numeric,integer)", applyNumericModifier)
	r.addFunction("numeric(integer)", func(arguments []value) (value, error) { return newDecimal(arguments[0].integer).toValue() })
	r.add("numeric(float)", buildFloatToNumeric)
	r.add("float4(numeric) float8(numeric)", buildNumericToFloat)
	r.add("int2(numeric) int4(numeric) int8(numeric)", buildNumericToInteger)
}

// newAlignedOperation returns an operation on the coefficients of two numbers at the larger scale.
func newAlignedOperation(operate func(result, a, b *big.Int) *big.Int) func(a, b numeric) decimal {
	return func(a, b numeric) decimal {
		scale := max(a.getScale(), b.getScale())
		x := a.toDecimal().rescale(scale, roundTowardZero)
		y := b.toDecimal().rescale(scale, roundTowardZero)
		return decimal{operate(new(big.Int), x.coefficient, y.coefficient), scale}
	}
}

func multiplyNumerics(a, b numeric) decimal {
	x := a.toDecimal()
	y := b.toDecimal()
	return decimal{x.coefficient.Mul(x.coefficient, y.coefficient), x.scale + y.scale}
}

func isDivisionByZero(a, b numeric) bool { return b.getSignum() == 0 && !math.IsNaN(a.getSignum()) }

// divideNumerics rounds to PostgreSQL's scale for a quotient: enough for 16 significant decimals by an
// estimate from the leading base-10000 digits, at least the scale of each operand, and at most 1000.
func divideNumerics(arguments []value) (value, error) {
	a := numeric(arguments[0].data)
	b := numeric(arguments[1].data)
	if isDivisionByZero(a, b) {
		return null, errDivisionByZero
	}
	if !a.isFinite() || !b.isFinite() {
		return newSpecialNumeric(a.getSignum() / b.getSignum()), nil
	}
	weight := -b.getWeight()
	if a.getDigitCount() > 0 {
		weight += a.getWeight()
	}
	if a.getDigit(0) <= b.getDigit(0) {
		weight--
	}
	scale := min(max(16-weight*decimalsPerDigit, a.getScale(), b.getScale()), 1000)
	x := a.toDecimal()
	y := b.toDecimal()
	dividend := x.coefficient.Mul(x.coefficient, getPowerOfTen(scale+y.scale))
	divisor := y.coefficient.Mul(y.coefficient, getPowerOfTen(x.scale))
	return decimal{divideRounding(dividend, divisor, roundHalfAway), scale}.toValue()
}

func computeRemainder(arguments []value) (value, error) {
	a := numeric(arguments[0].data)
	b := numeric(arguments[1].data)
	switch {
	case isDivisionByZero(a, b):
		return null, errDivisionByZero
	case !a.isFinite() || math.IsNaN(b.getSignum()):
		return newSpecialNumeric(math.NaN()), nil
	case !b.isFinite():
		return arguments[0], nil
	default:
		return newAlignedOperation((*big.Int).Rem)(a, b).toValue()
	}
}

// maxRoundingScale is the limit beyond which minor releases of PostgreSQL round differently.
const maxRoundingScale = 2000

func newRounding(mode roundingMode) function {
	return func(arguments []value) (value, error) {
		number := numeric(arguments[0].data)
		scale := int64(0)
		if len(arguments) > 1 {
			scale = arguments[1].integer
		}
		switch {
		case !number.isFinite():
			return arguments[0], nil
		case scale > maxRoundingScale || scale < -maxRoundingScale:
			return null, newUnsupportedError("rounding to more than 2000 decimals", "use a smaller scale")
		}
		return number.toDecimal().rescale(int(scale), mode).toValue()
	}
}

// applyNumericModifier casts to numeric(precision, scale). The modifier minus 4 has the precision in
// its high 16 bits and the signed scale in its low 11 bits.
func applyNumericModifier(arguments []value) (value, error) {
	number := numeric(arguments[0].data)
	modifier := int32(arguments[1].integer)
	switch {
	case modifier < 4 || math.IsNaN(number.getSignum()):
		return arguments[0], nil
	case !number.isFinite():
		return null, errOutOfRange
	}
	precision := int((modifier - 4) >> 16)
	scale := int((modifier - 4) << 21 >> 21)
	rounded := number.toDecimal().rescale(scale, roundHalfAway)
	if rounded.coefficient.CmpAbs(getPowerOfTen(precision)) >= 0 {
		return null, errOutOfRange
	}
	return rounded.toValue()
}

// buildFloatToNumeric keeps 6 significant decimals of a float4 and 15 of a float8, like PostgreSQL.
func buildFloatToNumeric(c *call) (function, error) {
	precision := 15
	if c.arguments[0].getType().size == 4 {
		precision = 6
	}
	return func(arguments []value) (value, error) {
		number := arguments[0].float
		if number == 0 || math.IsNaN(number) || isInfinite(number) {
			return newSpecialNumeric(number), nil
		}
		mantissa, exponentText, _ := strings.Cut(strconv.FormatFloat(number, 'e', precision-1, 64), "e")
		whole, fraction, _ := strings.Cut(strings.TrimRight(mantissa, "0"), ".")
		coefficient, _ := new(big.Int).SetString(whole+fraction, 10)
		exponent, _ := strconv.Atoi(exponentText)
		return decimal{coefficient, len(fraction) - exponent}.toValue()
	}, nil
}

func buildNumericToFloat(c *call) (function, error) {
	return func(arguments []value) (value, error) {
		number := numeric(arguments[0].data)
		if !number.isFinite() {
			return value{float: number.getSignum()}, nil
		}
		result, _ := strconv.ParseFloat(number.toDecimal().String(), 8*c.resultType.size) // infinite if out of range
		return c.newFloat(result, false, number.getSignum() == 0)
	}, nil
}

func buildNumericToInteger(c *call) (function, error) {
	return func(arguments []value) (value, error) {
		if number := numeric(arguments[0].data); number.isFinite() {
			if rounded := number.toDecimal().rescale(0, roundHalfAway).coefficient; rounded.IsInt64() {
				return c.newInteger(rounded.Int64())
			}
		}
		return null, errOutOfRange
	}, nil
}
