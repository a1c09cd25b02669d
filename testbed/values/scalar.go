package values

import (
	"fmt"
	"math"
	"math/rand/v2"
	"strconv"
	"strings"
)

var (
	generateDigit = newChoice(strings.Split("0000123456789", "")...)
	generateHex   = newChoice(strings.Split("0123456789abcdef", "")...)
	generateByte  = newList(2, 2, "", generateHex)
	generateSign  = newChoice("", "-")
	// generateFragment yields the characters that some text format must quote or escape.
	generateFragment = newChoice("a", "Z", "7", "NULL", "freight", " ", "\t", "\n", "\v", "\x01", "\x7f", `"`, "'", `\`,
		",", ";", "{", "}", "(", ")", "[", "]", "=>", "%", "é", "ß", "\u00a0", "語", "🚚")
	generateNumeric = newTemplate("##.#e#", generateSign, newList(1, 25, "", generateDigit), newList(0, 25, "", generateDigit), newInteger(-80, 80))
)

// newInteger generates integers from minimum to maximum, inclusive.
func newInteger(minimum, maximum int64) generator {
	return func(random *rand.Rand) string {
		return strconv.FormatInt(minimum+random.Int64N(maximum-minimum+1), 10)
	}
}

// newSigned generates integers of bitCount bits, with uniformly distributed magnitudes.
func newSigned(bitCount int) generator {
	return func(random *rand.Rand) string {
		return strconv.FormatInt(int64(random.Uint64())>>(63-random.IntN(bitCount)), 10)
	}
}

// newFloat generates finite numbers of bitSize bits, up to about 2 to the power of maxExponent.
func newFloat(bitSize, maxExponent int) generator {
	return func(random *rand.Rand) string {
		exponentLimit := chooseItem(random, min(maxExponent, 12), min(maxExponent, 60), maxExponent)
		value := math.Ldexp(2*random.Float64()-1, random.IntN(2*exponentLimit)-exponentLimit)
		return strconv.FormatFloat(value, 'g', -1, bitSize)
	}
}

// generateText mostly yields short text, and otherwise text that a server compresses or moves to TOAST.
func generateText(random *rand.Rand) string {
	switch random.IntN(40) {
	case 0:
		return strings.Repeat(newList(4, 8, "", generateFragment)(random), 600)
	case 1:
		return newList(2500, 5000, "", generateHex)(random)
	case 2:
		return newList(60, 130, "", generateFragment)(random)
	default:
		return newList(0, 8, "", generateFragment)(random)
	}
}

func listNumberTypes() []Type {
	specials := []string{"NaN", "Infinity", "-Infinity", "0", "-0", "1", "0.1", "0.0001", "0.00001", "100000", "1000000", "1e14", "1e15"}
	generateUint32 := newInteger(0, math.MaxUint32)
	return []Type{
		newOrderedType("bool", nil, "t", "f"),
		newOrderedType("int2", newSigned(16), "-32768", "32767", "0"),
		newOrderedType("int4", newSigned(32), "-2147483648", "2147483647", "0"),
		newOrderedType("int8", newSigned(64), "-9223372036854775808", "9223372036854775807", "0"),
		newOrderedType("oid", generateUint32, "0", "4294967295"),
		newUnorderedType("xid", generateUint32, "0", "4294967295"),
		newUnorderedType("cid", generateUint32, "0", "4294967295"),
		newOrderedType("xid8", newInteger(0, math.MaxInt64-1), "0", "18446744073709551615"),
		newOrderedType("float4", newFloat(32, 126), append([]string{"3.4028235e38", "1e-45", "-1.17549435e-38", "7.038531e-26"}, specials...)...),
		newOrderedType("float8", newFloat(64, 1022), append([]string{"1.7976931348623157e308", "5e-324", "-2.2250738585072014e-308", "1e23"}, specials...)...),
		newOrderedType("numeric", generateNumeric, append([]string{"0.000", "9999", "10000", "1e-63", "-1e-64", "1e252", "1e256", "0e-100",
			"1e131071", "-1e-16383", strings.Repeat("123456789", 900) + "." + strings.Repeat("987", 900)}, specials...)...),
		newOrderedType("numeric(12,2)", newTemplate("#.#", newSigned(32), newInteger(0, 99)), "-9999999999.99", "0", "NaN"),
		newOrderedType("numeric(5,-3)", newSigned(24), "99999000", "0"),
		newOrderedType("money", newTemplate("#.#", newSigned(56), newInteger(0, 99)), "-92233720368547758.08", "92233720368547758.07", "0", "-0.01"),
		newOrderedType("pg_lsn", newTemplate("#/#", newList(1, 8, "", generateHex)), "0/0", "FFFFFFFF/FFFFFFFF"),
		newOrderedType("tid", newTemplate("(#,#)", generateUint32, newInteger(0, 65535)), "(0,0)", "(4294967295,65535)"),
	}
}

func listStringTypes() []Type {
	// 126 bytes is the longest payload with a one-byte varlena header.
	text := newOrderedType("text", generateText, "", " ", "NULL", "null", `"`, `\`, `\N`, "a\r\nb", "{a,b}", "🚚",
		strings.Repeat("x", 126), strings.Repeat("x", 127), strings.Repeat("compressible ", 1000))
	generateShortText := newList(0, 5, "", generateFragment)
	generateBit := newChoice("0", "1")
	return []Type{
		text, renameType(text, "varchar"), renameType(text, "citext"),
		newOrderedType("char(40)", generateShortText, "", "a ", strings.Repeat("é", 40)),
		newOrderedType("name", generateShortText, "", strings.Repeat("n", 63)),
		newUnorderedType("refcursor", generateShortText, ""),
		newOrderedType(`"char"`, nil, "", "a", `\`, `"`, " ", `\200`, `\377`),
		newOrderedType("bytea", newTemplate(`\x#`, newList(0, 200, "", generateByte)), "", `\x00`, `\xff5c22`, `\x`+strings.Repeat("00", 9000)),
		newOrderedType("uuid", newList(16, 16, "", generateByte), strings.Repeat("0", 32), strings.Repeat("f", 32)),
		newOrderedType("bit(9)", newList(9, 9, "", generateBit), "000000000", "111111111"),
		newOrderedType("varbit", newList(0, 70, "", generateBit), "", "0", "11111111", strings.Repeat("101", 9000)),
	}
}

func generateDay(random *rand.Rand) string {
	return fmt.Sprintf("%04d-%02d-%02d", 1+random.IntN(4700), 1+random.IntN(12), 1+random.IntN(28))
}

func generateClock(random *rand.Rand) string {
	return fmt.Sprintf("%02d:%02d:%02d.%s", random.IntN(24), random.IntN(60), random.IntN(60), newList(1, 6, "", generateDigit)(random))
}

func listTemporalTypes(version int) []Type {
	generateEra := newChoice("", "", " BC")
	generateZone := newChoice("+00", "-08", "+05:30", "-00:00:01", "+15:59:59", "-10:00:30")
	timestamps := []string{"infinity", "-infinity", "4714-11-24 00:00:00+00 BC", "294276-12-31 23:59:59.999999+00",
		"2000-01-01 00:00:00+00", "1999-12-31 23:59:59.999999+00", "0001-12-31 23:59:59.5+00 BC", "0001-01-01 00:00:00+00"}
	generateTimestamp := newTemplate("# ###", generateDay, generateClock, generateZone, generateEra)
	intervals := []string{"0", "1 year 1 mon 1 day", "-1 mon +1 day -1 second", "-1 day +1 hour", "-1 year +1 day +1 hour", "-0.000001 seconds",
		"178956970 years 7 mons", "-178956970 years -8 mons", "2147483647 days", "-2147483648 days",
		"9223372036854775807 microseconds", "-9223372036854775807 microseconds", "-9223372036854775808 microseconds"}
	if version >= 17 {
		intervals = append(intervals, "infinity", "-infinity")
	}
	return []Type{
		newOrderedType("date", newTemplate("##", generateDay, generateEra), "infinity", "-infinity", "4714-11-24 BC", "5874897-12-31",
			"0001-12-31 BC", "0001-01-01", "2000-02-29", "1582-10-10", "0005-02-29 BC"),
		newOrderedType("time", generateClock, "00:00:00", "24:00:00", "23:59:59.999999"),
		newOrderedType("timetz", newTemplate("##", generateClock, generateZone), "00:00:00+15:59:59", "24:00:00-15:59:59", "10:00:00+00"),
		newOrderedType("timestamp", generateTimestamp, timestamps...),
		newOrderedType("timestamptz", generateTimestamp, timestamps...),
		newOrderedType("interval", newTemplate("# mons # days # microseconds", newSigned(31), newSigned(31), newSigned(63)), intervals...),
	}
}

func listStructuredTypes() []Type {
	coordinate := newFloat(64, 60)
	points := newList(1, 6, ",", newTemplate("(#,#)", coordinate))
	octet := newInteger(0, 255)
	hextet := newChoice("0", "0", "1", "ffff", "db8")
	return []Type{
		newUnorderedType("point", newTemplate("(#,#)", coordinate), "(0,-0)", "(NaN,Infinity)", "(1e308,5e-324)"),
		newUnorderedType("lseg", newTemplate("[(#,#),(#,#)]", coordinate), "[(0,0),(0,0)]", "[(-Infinity,1),(NaN,2)]"),
		newUnorderedType("box", newTemplate("(#,#),(#,#)", coordinate), "(0,0),(0,0)", "(-Infinity,1),(NaN,2)"),
		newUnorderedType("line", newTemplate("{1,#,#}", coordinate), "{0,-1,0}", "{NaN,NaN,NaN}"),
		newUnorderedType("circle", newTemplate("<(#,#),#>", coordinate, coordinate, newInteger(0, 1000)), "<(0,0),0>", "<(1,2),Infinity>"),
		newUnorderedType("path", newTemplate("[#]", points), "((0,0))", "[(0,0)]", "((0,0),(1,NaN),(2,2))"),
		newUnorderedType("polygon", newTemplate("(#)", points), "((0,0))", "("+strings.Repeat("(1,2),", 500)+"(3,4))"),
		newOrderedType("inet", newTemplate("#/#", newList(8, 8, ":", hextet), newInteger(0, 128)),
			"0.0.0.0/0", "255.255.255.255", "10.1.2.3/8", "::", "::ffff:1.2.3.4", "::1.2.3.4/120"),
		newOrderedType("cidr", newTemplate("#.#.#.0/#", octet, octet, octet, newInteger(24, 32)), "0.0.0.0/0", "1.2.3.4/32", "::/0", "2001:db8::/32"),
		newOrderedType("macaddr", newList(6, 6, ":", generateByte), "00:00:00:00:00:00", "ff:ff:ff:ff:ff:ff"),
		newOrderedType("macaddr8", newList(8, 8, ":", generateByte), "00:00:00:00:00:00:00:00", "ff:ff:ff:ff:ff:ff"),
		newUnorderedType("pg_snapshot", nil, "3:3:", "10:20:10,14,15", "3:18446744073709551615:4294967300"),
		newUnorderedType("txid_snapshot", nil, "3:3:", "10:20:10,14,15"),
		newUnorderedType("int2vector", newList(0, 9, " ", newSigned(16)), "", "-32768 32767"),
		newUnorderedType("oidvector", newList(0, 9, " ", newInteger(0, math.MaxUint32)), "", "0 4294967295"),
	}
}

// listExtensionTypes omits halfvec and sparsevec for version 15, whose packaged pgvector predates them.
func listExtensionTypes(version int) []Type {
	quotedText := newQuoted(`"`, generateText)
	element := newFloat(32, 126)
	types := []Type{
		newOrderedType("hstore", newList(0, 6, ",", newTemplate("#=>#", quotedText)), "", `a=>NULL`, `""=>"",b=>NULL,c=>"NULL"`, `a=>1,a=>2`),
		newOrderedType("ltree", newList(0, 8, ".", newList(1, 20, "", generateHex)), "", "a", "sixsix.seven_7", strings.Repeat("x", 255)),
		newOrderedType("cube", newTemplate("(#,#,#),(#,#,#)", newFloat(64, 1022)), "()", "(1)", "(1,2),(1,2)", "(NaN,-Infinity),(3,-0)"),
	}
	if version >= 19 { // no package has pgvector for it
		return types
	}
	types = append(types, newUnorderedType("vector", newTemplate("[#]", newList(1, 700, ",", element)), "[0]", "[-0,3.4028235e38,1e-45]"))
	if version == 15 {
		return types
	}
	return append(types,
		newOrderedType("halfvec", newTemplate("[#]", newList(1, 40, ",", newFloat(32, 15))), "[0]", "[-0,65504,-6e-8,6.1e-5]"),
		newOrderedType("sparsevec", newTemplate("{#:#,#:#}/1000", newInteger(1, 500), element, newInteger(501, 1000), element),
			"{}/1", "{1:1,1000000000:-2.5}/1000000000"),
	)
}
