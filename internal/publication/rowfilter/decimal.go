package rowfilter

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"math"
	"math/big"
	"strconv"
	"strings"

	"pgfanout/internal/format/datum"
)

// numeric is a value of type numeric in send format, with big-endian fields:
//
//	digit count u16 | weight i16 | sign u16 | display scale u16 | base-10000 digits u16 ...
//
// The first digit is multiplied by 10000^weight. There is no leading zero digit.
type numeric []byte

const (
	numericHeaderSize = 8
	maxNumericScale   = 16383
	decimalsPerDigit  = 4
)

func (n numeric) getDigitCount() int { return int(binary.BigEndian.Uint16(n)) }
func (n numeric) getWeight() int     { return int(int16(binary.BigEndian.Uint16(n[2:]))) }
func (n numeric) getSign() uint16    { return binary.BigEndian.Uint16(n[4:]) }
func (n numeric) getScale() int      { return int(binary.BigEndian.Uint16(n[6:]) & maxNumericScale) }
func (n numeric) isFinite() bool {
	return n.getSign() == datum.NumericPositive || n.getSign() == datum.NumericNegative
}

func (n numeric) isValid() bool {
	if len(n) < numericHeaderSize || len(n) != numericHeaderSize+2*n.getDigitCount() {
		return false
	}
	// A number with digits is not zero at its display scale, so it is a valid divisor.
	exponent := n.getScale() + decimalsPerDigit*n.getWeight()
	return n.getDigitCount() == 0 || float64(n.getDigit(0)) >= math.Pow10(max(-exponent, 0))
}

// getDigit returns 0 beyond the last digit.
func (n numeric) getDigit(index int) int {
	if index >= n.getDigitCount() {
		return 0
	}
	return int(binary.BigEndian.Uint16(n[numericHeaderSize+2*index:]))
}

// getSignum returns NaN or an infinity as such, and otherwise -1, 0 or 1.
func (n numeric) getSignum() float64 {
	switch sign := n.getSign(); {
	case sign == datum.NumericPositiveInfinity:
		return math.Inf(1)
	case sign == datum.NumericNegativeInfinity:
		return math.Inf(-1)
	case !n.isFinite():
		return math.NaN()
	case n.getDigitCount() == 0:
		return 0
	case sign == datum.NumericNegative:
		return -1
	}
	return 1
}

func compareNumerics(a, b numeric) int {
	signum := a.getSignum()
	if order := cmp.Compare(-b.getSignum(), -signum); order != 0 || math.Abs(signum) != 1 {
		return order
	}
	order := cmp.Compare(a.getWeight(), b.getWeight())
	for index := 0; order == 0 && index < max(a.getDigitCount(), b.getDigitCount()); index++ {
		order = cmp.Compare(a.getDigit(index), b.getDigit(index))
	}
	return order * int(signum)
}

// newSpecialNumeric returns NaN or an infinity as a numeric, and 0 for any other number.
func newSpecialNumeric(number float64) value {
	data := make([]byte, numericHeaderSize)
	switch {
	case math.IsNaN(number):
		binary.BigEndian.PutUint16(data[4:], datum.NumericNaN)
	case math.IsInf(number, 1):
		binary.BigEndian.PutUint16(data[4:], datum.NumericPositiveInfinity)
	case math.IsInf(number, -1):
		binary.BigEndian.PutUint16(data[4:], datum.NumericNegativeInfinity)
	}
	return value{data: data}
}

// decimal is the finite number coefficient / 10^scale.
type decimal struct {
	coefficient *big.Int
	scale       int
}

func newDecimal(integer int64) decimal { return decimal{big.NewInt(integer), 0} }

func getPowerOfTen(exponent int) *big.Int {
	return new(big.Int).Exp(big.NewInt(10), big.NewInt(int64(exponent)), nil)
}

// toDecimal converts a finite numeric. The result has its display scale.
func (n numeric) toDecimal() decimal {
	coefficient := new(big.Int)
	base := big.NewInt(10000)
	digit := new(big.Int)
	for index := range n.getDigitCount() {
		coefficient.Mul(coefficient, base).Add(coefficient, digit.SetInt64(int64(n.getDigit(index))))
	}
	if n.getSign() == datum.NumericNegative {
		coefficient.Neg(coefficient)
	}
	return decimal{coefficient, decimalsPerDigit * (n.getDigitCount() - n.getWeight() - 1)}.rescale(n.getScale(), roundTowardZero)
}

// toValue converts the decimal to a numeric.
func (d decimal) toValue() (value, error) {
	d = d.rescale(min(max(d.scale, 0), maxNumericScale), roundHalfAway)
	fractionDigitCount := (d.scale + decimalsPerDigit - 1) / decimalsPerDigit
	text := strings.TrimLeft(d.rescale(fractionDigitCount*decimalsPerDigit, roundTowardZero).coefficient.String(), "-0")
	text = strings.Repeat("0", -len(text)&(decimalsPerDigit-1)) + text
	weight := len(text)/decimalsPerDigit - fractionDigitCount - 1
	if weight > math.MaxInt16 {
		return null, errOutOfRange
	}
	for strings.HasSuffix(text, "0000") {
		text = text[:len(text)-decimalsPerDigit]
	}
	header := [...]int{len(text) / decimalsPerDigit, weight, datum.NumericPositive, d.scale}
	if d.coefficient.Sign() < 0 {
		header[2] = datum.NumericNegative
	}
	var data []byte
	for _, field := range header {
		data = binary.BigEndian.AppendUint16(data, uint16(field))
	}
	for ; text != ""; text = text[decimalsPerDigit:] {
		digit, _ := strconv.Atoi(text[:decimalsPerDigit])
		data = binary.BigEndian.AppendUint16(data, uint16(digit))
	}
	return value{data: data}, nil
}

func (d decimal) String() string { return fmt.Sprintf("%se%d", d.coefficient, -d.scale) }

type roundingMode int

const (
	roundTowardZero roundingMode = iota
	roundHalfAway
	roundDown
	roundUp
)

// rescale returns the number with the given scale, which may be negative.
func (d decimal) rescale(scale int, mode roundingMode) decimal {
	if scale >= d.scale {
		return decimal{new(big.Int).Mul(d.coefficient, getPowerOfTen(scale-d.scale)), scale}
	}
	return decimal{divideRounding(d.coefficient, getPowerOfTen(d.scale-scale), mode), scale}
}

func divideRounding(dividend, divisor *big.Int, mode roundingMode) *big.Int {
	quotient, remainder := new(big.Int).QuoRem(dividend, divisor, new(big.Int))
	direction := remainder.Sign() * divisor.Sign()
	if (mode == roundDown && direction < 0) || (mode == roundUp && direction > 0) ||
		(mode == roundHalfAway && remainder.Lsh(remainder, 1).CmpAbs(divisor) >= 0) {
		quotient.Add(quotient, big.NewInt(int64(direction)))
	}
	return quotient
}
