package values

import (
	"encoding/json"
	"math/rand/v2"
	"strings"
)

func generateJSONString(random *rand.Rand) string {
	encoded, err := json.Marshal(generateText(random))
	if err != nil {
		panic(err) // every string can be encoded
	}
	return string(encoded)
}

// newRecursive generates one of the forms, whose argument generates operands, or a leaf at depth 0.
func newRecursive(depth int, leaf generator, listForms func(operand generator) []generator) generator {
	if depth == 0 {
		return leaf
	}
	forms := append(listForms(newRecursive(depth-1, leaf, listForms)), leaf)
	return func(random *rand.Rand) string { return chooseItem(random, forms...)(random) }
}

func newJSON() generator {
	number := newTemplate("#.#e#", newSigned(64), newInteger(0, 999), newInteger(-70, 70))
	scalar := func(random *rand.Rand) string {
		return chooseItem(random, generateJSONString, number, newSigned(32), newChoice("true", "false", "null"))(random)
	}
	return newRecursive(3, scalar, func(value generator) []generator {
		return []generator{
			newTemplate("[#]", newList(0, 4, ",", value)),
			newTemplate("{#}", newList(0, 4, ", ", newTemplate("#: #", generateJSONString, value))),
			// A container stores an offset instead of a length for every 32nd child.
			newTemplate("{#}", newList(15, 40, ",", newTemplate(`"k#":#`, newInteger(0, 999), newSigned(16)))),
		}
	})
}

func newJSONPath() generator {
	accessor := newChoice(".a", `."b c"`, "[*]", ".*", "[0]", "[1 to last,3]", ".**", ".**{2}", ".**{1 to last}", ".size()", ".abs()", ".type()")
	path := newTemplate("##", newChoice("$", "$v", `"text"`, "(1.5)"), newList(0, 3, "", accessor))
	return newTemplate("##", newChoice("", "strict "), newRecursive(3, path, func(operand generator) []generator {
		return []generator{
			newTemplate("(#) # (#)", operand, newChoice("+", "-", "*", "/", "%"), operand),
			newTemplate("$ ? (@ # (#) # !(exists(#)))", newChoice("==", "!=", "<", ">", "<=", ">="), operand, newChoice("&&", "||"), operand),
			newTemplate("$.a[#]", operand),
		}
	}))
}

func listDocumentTypes(version int) []Type {
	documents := []string{"null", "true", `""`, "0", "-0.0", "1e300", "1.50", "{}", "[]", "[[],{}]", `{"a":1,"a":2,"":null}`,
		`"\u0001\b\f\n\r\t\"\\/\u007f\ud83d\ude9a"`, strings.Repeat("[", 200) + strings.Repeat("]", 200), "[" + strings.Repeat(`"a",1,`, 2000) + "0]"}
	paths := []string{"$", "strict $.a", "null", "true", "-1", "1 + 2 * 3", "-$.a + +$.b", "-(-$)", "($ + 1).floor().ceiling()", "$.**{last to 2}",
		`$ ? (@ like_regex "^a\"" flag "ismq" || @ starts with "b" && (@ > 1) is unknown)`, `$ like_regex "a"`, `$.keyvalue().double()`,
		`$.datetime().datetime("HH24")`, "($ == false).type()"}
	if version >= 17 {
		paths = append(paths, "$.bigint().boolean().date().integer().number().string()", "$.decimal().decimal(4).decimal(4,-2)",
			"$.time().time(1).time_tz().time_tz(2).timestamp().timestamp(3).timestamp_tz().timestamp_tz(4)")
	}
	if version >= 19 {
		paths = append(paths, `$.replace("a","b").lower().upper().initcap().split_part(",",-2)`, `$.ltrim().ltrim("a").rtrim().rtrim("b").btrim().btrim("c")`)
	}
	lexeme := newQuoted("'", newList(1, 4, "", generateFragment))
	position := newTemplate("##", newInteger(1, 16383), newChoice("", "A", "B", "C"))
	term := newTemplate("##", lexeme, newChoice("", "", ":*", ":A", ":*BD", ":ABCD"))
	query := newRecursive(4, term, func(operand generator) []generator {
		return []generator{newTemplate("(# # #)", operand, newChoice("&", "|", "<->", "<0>", "<16384>"), operand), newTemplate("!#", operand)}
	})
	return []Type{
		newUnorderedType("json", newJSON(), append([]string{" { } ", `"\u0000"`}, documents...)...),
		newOrderedType("jsonb", newJSON(), documents...),
		newUnorderedType("jsonpath", newJSONPath(), paths...),
		newUnorderedType("xml", newTemplate("<a b='#'>#</a>", newSigned(32), newList(0, 30, "", newChoice("é", "&lt;", " ", "<c/>"))),
			"", "text<b/>", "\n<a/>", "\n\n<a/>", " \n<a/>", "<?xml version='1.0'?>\n<a/>", `<?xml version="1.1"?><a/>`, `<?xml-stylesheet href="a"?><a/>`,
			`<?xml  version = "1.0" encoding="ISO-8859-1" standalone='no' ?>`+"\n<é/>", `<!DOCTYPE a><a/>`),
		newOrderedType("tsvector", newList(0, 8, " ", newTemplate("#:#", lexeme, newList(1, 4, ",", position))),
			"", "a", "a bb:1 ccc dddd:2A,16383C", strings.Repeat("x", 2046)+":1"),
		newOrderedType("tsquery", query, "", "a & (b & c)", "a | (b | c)", "a <-> (b <-> c)", "!!a", "!(a | b) & c"),
	}
}
