package datum

// The values of a numeric's sign in send format.
const (
	NumericPositive         = 0x0000
	NumericNegative         = 0x4000
	NumericNaN              = 0xc000
	NumericPositiveInfinity = 0xd000
	NumericNegativeInfinity = 0xf000
)

const (
	numericScaleMask = 0x3fff
	numericBase      = 10000
	numericBaseWidth = 4 // decimal digits in one digit of numericBase
)

// convertNumeric converts NumericData. Its first word is either short (highest bit set: sign, 6 bits
// of display scale, 7 bits of weight) or holds the sign and the scale, and is followed by the weight.
// The digits come last, and the first counts numericBase to the power of the weight.
func convertNumeric(dst, data []byte, _ int) ([]byte, error) {
	if len(data) < 2 || len(data)%2 != 0 || len(data) > 2*0xffff || data[1] < 0x80 && len(data) < 4 {
		return nil, newMalformedError("numeric", data)
	}
	word := diskOrder.Uint16(data)
	digits := data[2:]
	sign := word & 0x2000 << 1
	scale := word >> 7 & 0x3f
	weight := uint16(int16(word<<9) >> 9)
	switch {
	case word >= NumericNaN:
		sign = word & 0xf000
	case word < 0x8000:
		sign = word & NumericNegative
		scale = word & numericScaleMask
		weight = diskOrder.Uint16(digits)
		digits = digits[2:]
	}
	dst = sendOrder.AppendUint64(dst, uint64(len(digits)/2)<<48|uint64(weight)<<32|uint64(sign)<<16|uint64(scale))
	for ; len(digits) >= 2; digits = digits[2:] {
		dst = append(dst, digits[1], digits[0])
	}
	return dst, nil
}

func appendNumericText(dst, data []byte) ([]byte, error) {
	c := cursor{rest: data}
	digitCount := c.readSent(2)
	weight := int(int16(c.readSent(2)))
	sign := c.readSent(2)
	scale := c.readSent(2)
	digits := c.readBytes(2 * digitCount)
	switch sign {
	case NumericNaN:
		return c.finish(append(dst, "NaN"...), "numeric")
	case NumericPositiveInfinity:
		return c.finish(append(dst, "Infinity"...), "numeric")
	case NumericNegativeInfinity:
		return c.finish(append(dst, "-Infinity"...), "numeric")
	case NumericNegative:
		dst = append(dst, '-')
	case NumericPositive:
	default:
		c.fail()
	}
	getDigit := func(power int) uint16 {
		offset := 2 * (weight - power)
		if offset < 0 || offset >= len(digits) {
			return 0
		}
		digit := sendOrder.Uint16(digits[offset:])
		if digit >= numericBase {
			c.fail()
		}
		return digit
	}
	first := getDigit(max(weight, 0))
	text := formatNumericDigit(first)
	for index, limit := range [...]uint16{1000, 100, 10, 0} {
		if first >= limit { // omits leading zeros
			dst = append(dst, text[index])
		}
	}
	for power := weight - 1; power >= 0; power-- {
		text = formatNumericDigit(getDigit(power))
		dst = append(dst, text[0], text[1], text[2], text[3])
	}
	if scale > 0 {
		dst = append(dst, '.')
		end := len(dst) + scale
		for power := -1; len(dst) < end; power-- {
			text = formatNumericDigit(getDigit(power))
			dst = append(dst, text[0], text[1], text[2], text[3])
		}
		dst = dst[:end]
	}
	return c.finish(dst, "numeric")
}

func formatNumericDigit(digit uint16) [numericBaseWidth]byte {
	return [...]byte{'0' + byte(digit/1000), '0' + byte(digit/100%10), '0' + byte(digit/10%10), '0' + byte(digit%10)}
}

// appendStoredNumericText appends the text of the numeric, with its varlena header, that begins src.
func appendStoredNumericText(dst, src []byte) ([]byte, error) {
	data, form, _, err := ParseVarlena(src)
	if err != nil || form != FormPlain {
		return nil, newMalformedError("numeric", src)
	}
	// The send format is a temporary in dst, which the text then replaces.
	start := len(dst)
	if dst, err = convertNumeric(dst, data, MaxBufferSize); err != nil {
		return nil, err
	}
	textStart := len(dst)
	if dst, err = appendNumericText(dst, dst[start:]); err != nil {
		return nil, err
	}
	return append(dst[:start], dst[textStart:]...), nil
}
