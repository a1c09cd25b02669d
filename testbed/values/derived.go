package values

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
)

// newMember generates a quoted value of t, or null one time in six.
func newMember(t Type, null string) generator {
	return func(random *rand.Rand) string {
		if random.IntN(6) == 0 {
			return null
		}
		return quoteText(`"`, t.Generate(random))
	}
}

func newArrayType(element Type) Type {
	delimiter := ","
	if element.SQL == "box" || element.SQL == "frame" {
		delimiter = ";"
	}
	quoted := make([]string, len(element.Boundaries))
	for index, boundary := range element.Boundaries {
		quoted[index] = quoteText(`"`, boundary)
	}
	boundaries := []string{"{}", "{NULL}", "{" + strings.Join(quoted, delimiter) + "}", "[-2147483648:-2147483648]={" + quoted[0] + "}",
		"{{{{{{" + quoted[0] + "}}}}}}", "{" + strings.Repeat("NULL"+delimiter, 70) + quoted[0] + "}"}
	return Type{SQL: element.SQL + "[]", Boundaries: boundaries, IsOrdered: element.IsOrdered, generate: func(random *rand.Rand) string {
		generate := newMember(element, "NULL")
		bounds := "="
		for range chooseItem(random, 1, 1, 2, 3) {
			length := 1 + random.IntN(3)
			lowerBound := chooseItem(random, 1, 1, 1, 0, -7, 100)
			generate = newTemplate("{#}", newList(length, length, delimiter, generate))
			bounds = fmt.Sprintf("[%d:%d]%s", lowerBound, lowerBound+length-1, bounds)
		}
		return bounds + generate(random)
	}}
}

func newCompositeType(name string, fields ...Type) Type {
	members := make([]generator, len(fields))
	for index, field := range fields {
		members[index] = newMember(field, "")
	}
	commas := strings.Repeat(",", len(fields)-1)
	return newOrderedType(name, newTemplate("(#"+strings.ReplaceAll(commas, ",", ",#")+")", members...), "("+commas+")")
}

// newRangeTypes returns a range type and its multirange type. bounds is in ascending order.
func newRangeTypes(name string, bounds ...string) []Type {
	rangeType := newOrderedType(name, func(random *rand.Rand) string {
		lower := random.IntN(len(bounds))
		upper := min(lower+random.IntN(3), len(bounds)-1)
		return chooseItem(random, "[", "(") + quoteText(`"`, bounds[lower]) + "," + quoteText(`"`, bounds[upper]) + chooseItem(random, "]", ")")
	}, "empty", "(,)", "(,"+quoteText(`"`, bounds[0])+"]", "["+quoteText(`"`, bounds[len(bounds)-1])+",)")
	points := make([]string, len(bounds))
	for index, bound := range bounds {
		points[index] = "[" + quoteText(`"`, bound) + "," + quoteText(`"`, bound) + "]"
	}
	return []Type{rangeType, newOrderedType(strings.Replace(name, "range", "multirange", 1),
		newTemplate("{#}", newList(0, 5, ",", rangeType.Generate)), "{}", "{(,)}", "{"+strings.Join(points, ",")+"}")}
}

func listDerivedTypes(baseTypes []Type) []Type {
	timestamps := []string{"-infinity", "0044-03-15 12:00:00+00 BC", "1999-12-31 23:59:59.5+00", "2024-02-29 00:00:00+00", "infinity"}
	types := slices.Concat(
		[]Type{
			newOrderedType("mood", nil, "sad", "calm", "so so", "NULL", "", "héureux"),
			renameType(FindType(baseTypes, "numeric"), "amount"),
			renameType(FindType(baseTypes, "box"), "frame"),
			renameType(newArrayType(FindType(baseTypes, "int4")), "integer_list"),
		},
		newRangeTypes("int4range", "-2147483648", "-5", "0", "3", "9", "100", "2147483646"),
		newRangeTypes("int8range", "-9223372036854775808", "-5", "0", "3", "9", "9223372036854775806"),
		newRangeTypes("numrange", "-Infinity", "-1.50", "0", "1e-70", "12345678.9", strings.Repeat("7", 300), "Infinity", "NaN"),
		newRangeTypes("daterange", "-infinity", "0044-03-15 BC", "2000-01-01", "2024-02-29", "infinity"),
		newRangeTypes("tsrange", timestamps...),
		newRangeTypes("tstzrange", timestamps...),
		newRangeTypes("text_range", "", " ", `"`, "(,)", `\`, "abc", "empty", strings.Repeat("x", 200), "é"),
		newRangeTypes("float_range", "-Infinity", "-0", "0.1", "1e300", "NaN"),
		newRangeTypes("smallint_range", "-32768", "-1", "0", "7", "32767"),
	)
	find := func(name string) Type { return FindType(slices.Concat(baseTypes, types), name) }
	item := newCompositeType("item", find("bool"), find("text"), find("float8"), find("amount"), find("mood"))
	return append(types, item,
		newCompositeType("parcel", find("int2"), item, newArrayType(item), find("tstzrange"), find("nummultirange"), find("jsonb")))
}
