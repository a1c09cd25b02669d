package datum

import (
	"math"
	"math/big"
	"strconv"
)

func appendFloatText(dst, data []byte) ([]byte, error) { return appendFloat(dst, data), nil }

// appendFloat appends the shortest decimal that identifies data, a big-endian IEEE 754 number of
// 2, 4 or 8 bytes. A number of 2 bytes is printed as the equal one of 4 bytes.
func appendFloat(dst, data []byte) []byte {
	bits := decodeUnsigned(data)
	value := math.Float64frombits(bits)
	bitSize := 64
	exponentialFrom := 1e15
	switch len(data) {
	case 2:
		value = decodeHalfFloat(uint16(bits))
		bitSize = 32
		exponentialFrom = 1e6
	case 4:
		value = float64(math.Float32frombits(uint32(bits)))
		bitSize = 32
		exponentialFrom = 1e6
	}
	switch magnitude := math.Abs(value); {
	case math.IsInf(value, 1):
		return append(dst, "Infinity"...)
	case math.IsInf(value, -1):
		return append(dst, "-Infinity"...)
	case magnitude >= exponentialFrom || magnitude != 0 && magnitude < 1e-4 && (bitSize == 64 || float32(magnitude) < 1e-4):
		return appendExponential(dst, value, bitSize)
	default:
		return strconv.AppendFloat(dst, value, 'f', -1, bitSize)
	}
}

// appendExponential appends the digits that the server prints, which matter to a wider type that reads
// them. strconv can choose a decimal that lies exactly halfway to the next number; the server never does.
func appendExponential(dst []byte, value float64, bitSize int) []byte {
	start := len(dst)
	dst = strconv.AppendFloat(dst, value, 'e', -1, bitSize)
	// A halfway point with a fraction has more digits than the value.
	if magnitude := math.Abs(value); magnitude < 1<<24 || bitSize == 64 && magnitude < 1<<53 {
		return dst
	}
	for precision := 1; !isNearestFloat(value, string(dst[start:]), bitSize); precision++ {
		dst = strconv.AppendFloat(dst[:start], value, 'e', precision, bitSize)
	}
	return dst
}

// isNearestFloat reports whether value is strictly nearer to decimal than any other number of bitSize bits.
func isNearestFloat(value float64, decimal string, bitSize int) bool {
	if parsed, _ := strconv.ParseFloat(decimal, bitSize); parsed != value {
		return false
	}
	significandBits := uint(53)
	if bitSize == 32 {
		significandBits = 24
	}
	exact, _ := new(big.Rat).SetString(decimal)
	isHalfway := exact.IsInt() && new(big.Float).SetInt(exact.Num()).MinPrec() == significandBits+1
	return !isHalfway
}

// decodeHalfFloat decodes a finite number: a sign, 5 bits of exponent and 10 bits of fraction.
func decodeHalfFloat(bits uint16) float64 {
	exponent := int(bits >> 10 & 0x1f)
	significand := float64(bits & 0x3ff)
	if exponent > 0 {
		significand += 0x400
	}
	return math.Copysign(math.Ldexp(significand, max(exponent, 1)-25), float64(int16(bits)))
}

// appendFloatList appends the numbers of wordSize bytes in data, with separator between them.
func appendFloatList(dst, data []byte, wordSize int, separator string) []byte {
	for offset := 0; offset+wordSize <= len(data); offset += wordSize {
		dst = appendFloat(appendSeparator(dst, offset, separator), data[offset:offset+wordSize])
	}
	return dst
}
