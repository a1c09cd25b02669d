package target

import (
	"fmt"
	"strings"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/datum"
	"pgfanout/internal/format/schema"
)

// The patterns match the parts of a value's text that its B-tree operator class ignores. Each also
// matches, and captures, the tokens inside which such text is significant.
const (
	// jsonbPattern matches the trailing zeros of a number.
	jsonbPattern = `("(?:[^"\\]|\\.)*"|\.[0-9]*[1-9])0*|\.0+`
	// tsqueryPattern matches the weight and the prefix flag of an operand, in the hexadecimal send format.
	// The text of a tsquery omits parentheses that its comparison does not ignore.
	tsqueryPattern = `(01)....((?:[1-9a-f].|0[1-9a-f])*00)|(0204....|020[123])`
	// vectorPattern matches the sign of a zero.
	vectorPattern = `-(0[],])`
)

// getCanonicalText returns an expression of type text that is the same for two values of the type
// exactly if a unique index equates them, in any session with extra_float_digits above 0.
//
// It uses PostgreSQL's hash only for strings, whose collation can equate different bytes, and for enum
// values, whose labels can change. Other hashes collide, as for the numbers 1 and -1, or do not exist.
func (n *typeNode) getCanonicalText(value string) string {
	switch {
	case n.Kind == schema.KindDomain:
		return n.parts[0].getCanonicalText(value)
	case n.isHashed():
		return "pg_catalog.hash_record_extended(ROW(" + value + "), 0)::pg_catalog.text"
	case n.Kind == schema.KindComposite:
		fields := make([]string, len(n.parts))
		for index, part := range n.parts {
			fields[index] = part.getCanonicalText("(" + value + ")." + pg.QuoteIdentifier(n.PartNames[index]))
		}
		return combineParts(value, fields...)
	case n.Kind == schema.KindArray:
		return combineParts(value, "pg_catalog.array_dims("+value+")", n.parts[0].getCanonicalElements(value))
	case n.Kind == schema.KindMultirange:
		return combineParts(value, n.parts[0].getCanonicalElements(value))
	case n.Kind == schema.KindRange:
		return combineParts(value, "pg_catalog.isempty("+value+")", "pg_catalog.lower_inc("+value+")", "pg_catalog.upper_inc("+value+")",
			n.parts[0].getCanonicalText("pg_catalog.lower("+value+")"), n.parts[0].getCanonicalText("pg_catalog.upper("+value+")"))
	case n.OID >= pg.FirstNormalOID:
		return n.getCanonicalExtensionText(value)
	default:
		return n.getCanonicalBuiltinText(value)
	}
}

// isHashed includes ranges of strings, because their bounds do not carry the range's collation.
func (n *typeNode) isHashed() bool {
	switch n.Kind {
	case schema.KindDomain, schema.KindRange:
		return n.parts[0].isHashed()
	case schema.KindBase:
		return n.OID == datum.TextOID || n.OID == datum.VarcharOID || n.OID == datum.BpcharOID || n.OID == datum.NameOID || n.Name == "citext"
	default:
		return n.Kind == schema.KindEnum
	}
}

// combineParts tells a NULL value from one whose parts are NULL.
func combineParts(value string, parts ...string) string {
	return "ROW(" + strings.Join(append([]string{"pg_catalog.num_nulls(" + value + ")"}, parts...), ", ") + ")::pg_catalog.text"
}

// getCanonicalElements returns an array of the canonical texts of a container's elements, which have type n.
func (n *typeNode) getCanonicalElements(container string) string {
	return fmt.Sprintf("ARRAY(SELECT %s FROM (SELECT pg_catalog.unnest(%s)) element(value))", n.getCanonicalText("element.value"), container)
}

func replaceMatches(text, pattern, replacement string) string {
	return fmt.Sprintf("pg_catalog.regexp_replace(%s, %s, %s, 'g')", text, pg.QuoteLiteral(pattern), pg.QuoteLiteral(replacement))
}

func (n *typeNode) getCanonicalBuiltinText(value string) string {
	switch n.Name {
	case "numeric":
		return "pg_catalog.trim_scale(" + value + ")::pg_catalog.text"
	case "float4", "float8":
		return "(" + value + " + 0)::pg_catalog.text" // -0 + 0 is 0
	case "interval":
		// A year has 360 days in a comparison, but 365.25 in the epoch.
		return fmt.Sprintf("pg_catalog.trim_scale(extract(epoch FROM %[1]s) - "+
			"CASE WHEN pg_catalog.isfinite(%[1]s) THEN extract(year FROM %[1]s) * 5.25 * 86400 ELSE 0 END)::pg_catalog.text", value)
	case "jsonb":
		return replaceMatches(value+"::pg_catalog.text", jsonbPattern, `\1`)
	case "tsquery":
		// The first four bytes are the number of items.
		return replaceMatches("pg_catalog.encode(pg_catalog.substr(pg_catalog.tsquerysend("+value+"), 5), 'hex')", tsqueryPattern, `\1\2\3`)
	default:
		// Unlike the text, the send format does not depend on settings such as TimeZone.
		return "pg_catalog.encode(pg_catalog.record_send(ROW(" + value + ")), 'hex')"
	}
}

func (n *typeNode) getCanonicalExtensionText(value string) string {
	switch n.Name {
	case "cube":
		// A cube keeps its corners in the order of its input.
		return combineParts(value, fmt.Sprintf("ARRAY(SELECT ARRAY[%[1]s.cube_ll_coord(%[2]s, dimension.number) + 0, %[1]s.cube_ur_coord(%[2]s, dimension.number) + 0] "+
			"FROM pg_catalog.generate_series(1, %[1]s.cube_dim(%[2]s)) dimension(number))", pg.QuoteIdentifier(n.Namespace), value))
	case "vector", "halfvec":
		return replaceMatches(value+"::pg_catalog.text", vectorPattern, `\1`)
	default:
		return value + "::pg_catalog.text"
	}
}
