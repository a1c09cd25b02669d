package rowfilter

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"

	"pgfanout/internal/base/pg"
)

// sampleValues has the text of ordinary and boundary values of each SQL type, separated by |.
var sampleValues = map[string]string{
	"bool":    "t|f",
	"int2":    "0|1|-1|2|3|-3|7|100|181|32767|-32768",
	"int4":    "0|1|-1|2|3|-2|5|10|365|46341|16777217|2147483647|-2147483648",
	"int8":    "0|1|-1|2|7|100|3037000500|9007199254740993|1152921573326323713|9223372036854775807|-9223372036854775808",
	"float4":  "0|-0|1|-1|0.1|0.5|1.5|2.5|100|1234567|3e38|1e-45|32767.5|NaN|Infinity|-Infinity",
	"float8":  "0|-0|1|-2.5|0.1|0.5|3.5|100|1e15|123456789.123456789|2147483647.5|9223372036854775808|1e308|5e-324|1e-40|NaN|Infinity|-Infinity",
	"numeric": "0|0.00|1|1.0|-1|0.5|-2.5|3|0.1|9999|10000|0.0001|0.00001234|99.995|12345678.87654321|1e30|-1e-30|1e400|1e-400|9223372036854775807.5|NaN|Infinity|-Infinity",
	"text":    `|a|A|ab|abc|aBc| a |b|Z|a,b,,c|,|aaa|%|_|a%|%b%|_b_|%a%c|a\%|a\\|a\b|#%#|#|é|É|aéb|_é%|Straße|ÿ|Привет|日本|İ|ΣΑΣ|🙂|` + strings.Repeat("long", 40),
	"varchar": "|a|ab|ab |eu|EU|é",
	"bpchar":  "|a|a  |ab|A|é |a\t",
	"bytea":   `|a|\x00|\xff00`,
	"uuid":    "00000000-0000-0000-0000-000000000000|a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11|ffffffff-0000-0000-0000-000000000001",
	"date":    "2000-01-01|1999-12-31|2024-02-29|2023-01-31|2021-01-03|0001-01-01|0001-12-31 BC|4714-11-24 BC|294276-12-31|294277-01-01|5874897-12-31|infinity|-infinity",
	"time":    "00:00|12:30:45.5|24:00",
	"timestamp": "2000-01-01|1999-12-31 23:59:59.999999|2024-02-29 12:30:45.5|2023-01-31 01:00|2024-12-30|0044-03-15 10:00 BC|" +
		"4714-11-24 BC|294276-12-31 23:59:59|infinity|-infinity",
	"timestamptz": "2000-01-01 00:00+00|2000-01-01 02:00+02|2024-02-29 12:30-08|1969-07-20 20:17+00|infinity|-infinity",
	"interval": "0|1 day|24 hours|30 days|1 month|-1 month|1 year 1 month -3 days 04:05:06.7|-1 microsecond|-36 hours|" +
		"178000000 years|2147483647 days|2562047788 hours",
	"jsonb": `{}|[]|1|"a"|null|["a"]|{"a": null}|{"a": 1.50, "b": "x", "": true}|{"a": {"a": "é,}", "b": [1, {"a": 2}]}, "é": []}|` +
		`{"a\\b": 1, "a": "q\"\\\n\u0001/", "ab": "null", "b": {}}`,
	"int4[]": "{}|{1}|{1,2,3}|{NULL,2}|{{0,1},{5,10}}",
	"text[]": `{}|{a,b}|{a%,NULL}|{"",é}`,
	"inet":   "10.0.0.1",
}

// typeGroups has the types that can be mixed in an operation.
var typeGroups = map[string][]string{
	"integer": {"int2", "int4", "int8"},
	"exact":   {"int2", "int4", "int8", "numeric", "numeric"},
	"float":   {"float4", "float8"},
	"number":  {"int2", "int4", "int8", "numeric", "float4", "float8"},
	"string":  {"text", "text", "varchar", "bpchar"},
	"moment":  {"date", "timestamp"},
}

// templates has the expressions of each type. <x> is an expression of type or group x that contains a
// column, and {x} may also be a constant, so the planner never folds away an operand that can fail.
var templates = map[string][]string{
	"bool": slices.Concat(
		newComparisonTemplates("integer", "integer", "exact", "float", "string", "text", "moment", "timestamptz", "time", "interval", "uuid", "bytea"),
		[]string{
			"<number> {comparison} <number>", "<bool> {comparison} <bool>", "<bool> AND <bool>", "<bool> OR <bool> OR <bool>", "NOT <bool>",
			"<bool> IS TRUE", "<bool> IS NOT TRUE", "<bool> IS FALSE", "<bool> IS NOT FALSE", "<bool> IS UNKNOWN", "<bool> IS NOT UNKNOWN",
			"<number> IS NULL", "<string> IS NOT NULL", "<inet> IS NULL", "<int4>::bool", "isfinite(<moment>)", "isfinite(<timestamptz>)",
			"<int8> IN (1, 7, 100)", "<int2> NOT IN (0, 3)", "<int4> IN (1, NULL)", "<int4> NOT IN (1, NULL)", "<numeric> IN (1, 0.5)",
			"<text> IN ('a', 'é', '')", "<bpchar> IN ('a', 'ab')", "<int4> {comparison} ANY ({int4[]})", "<integer> {comparison} ALL ({int4[]})",
			"{text} = ANY (<text[]>)", "<text> LIKE ANY ({text[]})", "<int4> = ANY (ARRAY[<int4>, {int4}])",
			"<string> LIKE {text}", "<string> LIKE {text}", "<text> NOT LIKE {text}", "<string> ILIKE {text}", "<text> NOT ILIKE {text}",
			"<text> LIKE {text} ESCAPE '#'", "<text> LIKE {text} ESCAPE ''", "<text> LIKE <text> ESCAPE {text}",
			"starts_with(<text>, {text})", "<text> ^@ {text}", `<text> COLLATE "C" {comparison} {text}`, `lower(<text> COLLATE "C") = {text}`,
			"(<int4>, <text>) = (<int4>, <text>)",
		}),
	"int2": {"<int2> {integerOperator} {int2}", "- <int2>", "abs(<int2>)", "<number>::int2"},
	"int4": {
		"<int4> {integerOperator} {int4}", "<int2> {arithmetic} {int4}", "- <int4>", "@ <int4>", "mod(<int4>, {int4})", "<number>::int4", "<bool>::int4",
		"length(<string>)", "char_length(<string>)", "octet_length(<string>)", "length(<bytea>)", "strpos(<text>, {text})",
		"position({text} IN <text>)", "<date> - {date}",
	},
	"int8":   {"<int8> {integerOperator} {int8}", "<int8> {arithmetic} {integer}", "{integer} {arithmetic} <int8>", "- <int8>", "abs(<int8>)", "<number>::int8"},
	"float4": {"<float4> {arithmetic} {float4}", "- <float4>", "abs(<float4>)", "<number>::float4"},
	"float8": {
		"<float8> {arithmetic} {float}", "<float4> {arithmetic} {float8}", "- <float8>", "{rounding}(<float8>)", "<number>::float8",
		"date_part('{dateField}', <moment>)",
	},
	"numeric": {
		"<numeric> {arithmetic} {exact}", "{exact} {arithmetic} <numeric>", "<numeric> / {numeric}", "<numeric> % {exact}", "- <numeric>",
		"{rounding}(<numeric>)", "round(<numeric>, {int2})", "trunc(<numeric>, {int2})", "<number>::numeric", "<number>::numeric(4,2)",
		"<numeric>::numeric(3,-2)", "<numeric>::numeric(2,5)", "extract({dateField} FROM <moment>)", "extract(hour FROM <timestamp>)",
		"extract(minute FROM <timestamp>)",
	},
	"text": {
		"lower(<string>)", "upper(<string>)", "<text> || {string}", "<string>::text",
		"substring(<text> FROM {int4})", "substring(<text> FROM {int4} FOR {int4})", "substr(<text>, {int2}, {int2})", "left(<text>, {int4})",
		"right(<text>, {int4})", "btrim(<text>)", "trim(LEADING {text} FROM <text>)", "rtrim(<text>, {text})", "btrim(<text>, {text})",
		"replace(<text>, {text}, {varchar})", "split_part(<text>, {text}, {int2})", "split_part(<text>, ',', {int4})", "<jsonb> ->> {text}",
		"<jsonb> ->> 'a'", "<jsonb> ->> 'b'",
	},
	"varchar":     {"<string>::varchar", "<string>::varchar(2)"},
	"bpchar":      {"<string>::bpchar", "<string>::char(3)"},
	"date":        {"<date> + {int4}", "{int4} + <date>", "<date> - {int4}", "<timestamp>::date"},
	"time":        {"<timestamp>::time"},
	"timestamp":   {"<moment> + {interval}", "{interval} + <moment>", "<moment> - {interval}", "<date>::timestamp", "date_trunc('{unit}', <timestamp>)", "<timestamptz> AT TIME ZONE 'UTC'"},
	"timestamptz": {"<timestamp> AT TIME ZONE 'utc'"},
	"interval":    {"<interval> + {interval}", "<interval> - {interval}", "- <interval>", "<timestamp> - {timestamp}", "<timestamptz> - {timestamptz}"},
	"jsonb":       {"<jsonb> -> 'a'", "<jsonb> -> {text}"},
}

func newComparisonTemplates(groups ...string) (result []string) {
	for _, group := range groups {
		for _, template := range []string{
			"<T> {comparison} {T}", "{T} {comparison} <T>", "<T> BETWEEN {T} AND {T}", "<T> IS DISTINCT FROM {T}",
		} {
			result = append(result, strings.NewReplacer("<T>", "<"+group+">", "{T}", "{"+group+"}").Replace(template))
		}
	}
	return result
}

// conditionalTemplates apply to every type T that has comparison operators.
var conditionalTemplates = []string{
	"COALESCE(<T>, <T>, {T})", "NULLIF(<T>, <T>)::T", "GREATEST(<T>, {T})", "LEAST({T}, <T>, <T>)",
	"CASE WHEN <bool> THEN {T} WHEN <bool> THEN <T> END", "CASE <integer> WHEN 1 THEN <T> WHEN <int4> THEN {T} ELSE {T} END",
}

var keywords = map[string]string{
	"comparison": "= = <> < <= > >=", "arithmetic": "+ - * /", "integerOperator": "+ - * / % & | #",
	"rounding": "round trunc floor ceil ceiling abs", "dateField": "year quarter month week day doy dow isodow",
	"unit": "year quarter month day hour minute second",
}

// sampleTypes has the sorted keys of sampleValues. The test table has two columns of each.
var sampleTypes = slices.Sorted(maps.Keys(sampleValues))

type generator struct{ *rand.Rand }

func pick[T any](g generator, items []T) T { return items[g.IntN(len(items))] }

func (g generator) generateConstant(typeName string) string {
	text := pick(g, strings.Split(sampleValues[typeName], "|"))
	if typeName == "numeric" && g.IntN(3) == 0 {
		text = fmt.Sprintf("%de%d", g.Int64()>>g.IntN(63)*pick(g, []int64{1, -1}), g.IntN(30)-20)
	}
	return pg.QuoteLiteral(text) + "::" + typeName
}

var placeholderPattern = regexp.MustCompile(`<\w+(\[\])?>|\{\w+(\[\])?\}`)

// generateExpression returns an expression that contains a column.
func (g generator) generateExpression(typeName string, depth int) string {
	var template string
	switch {
	case depth > 0 && g.IntN(8) == 0 && !slices.Contains([]string{"jsonb", "inet", "int4[]", "text[]"}, typeName):
		template = regexp.MustCompile(`\bT\b`).ReplaceAllString(pick(g, conditionalTemplates), typeName)
	case depth > 0 && templates[typeName] != nil:
		template = pick(g, templates[typeName])
	default:
		return fmt.Sprintf("c%d", 2*slices.Index(sampleTypes, typeName)+g.IntN(2))
	}
	return "(" + placeholderPattern.ReplaceAllStringFunc(template, func(placeholder string) string {
		name := placeholder[1 : len(placeholder)-1]
		if words, isKeyword := keywords[name]; isKeyword {
			return pick(g, strings.Fields(words))
		}
		if group, isGroup := typeGroups[name]; isGroup {
			name = pick(g, group)
		}
		if placeholder[0] == '{' && g.IntN(2) == 0 {
			return g.generateConstant(name)
		}
		return g.generateExpression(name, g.IntN(depth))
	}) + ")"
}
