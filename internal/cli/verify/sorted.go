package verify

import (
	"cmp"
	"context"
	"fmt"
	"strings"

	applytarget "pgfanout/internal/apply/target"
	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/datum"
	"pgfanout/internal/format/schema"
)

// A server sorts the members of jsonb, hstore and tsvector by their bytes in its own encoding, so
// equal values can have different texts on servers whose encodings differ.

// unorderedTestSQL follows a jsonb value, and tests whether it has, at any depth, a key that is not ASCII.
const unorderedTestSQL = `::text COLLATE "C" ~ '[^\x01-\x7f](?:[^"\\]|\\.)*": '`

// sortedJSONFormat selects the text of a jsonb value, with the members of each object in the order of an expression of pgfanout_key.
// It divides only the nodes that have such a key. A closing bracket has the path of its node followed by NULL, which sorts last.
const sortedJSONFormat = `(WITH RECURSIVE pgfanout_nodes (pgfanout_path, pgfanout_prefix, pgfanout_node, pgfanout_type) AS (
		SELECT '{}'::int8[], '' COLLATE "C", %[1]s::jsonb, jsonb_typeof(%[1]s::jsonb)
		UNION ALL SELECT pgfanout_path || pgfanout_number, concat(CASE WHEN pgfanout_number > 1 THEN ', ' END, to_jsonb(pgfanout_key)::text || ': '),
			pgfanout_child, CASE WHEN pgfanout_child` + unorderedTestSQL + ` THEN jsonb_typeof(pgfanout_child) END
		FROM pgfanout_nodes, LATERAL (
			SELECT *, row_number() OVER (ORDER BY %[2]s) FROM jsonb_each(CASE pgfanout_type WHEN 'object' THEN pgfanout_node END) members (pgfanout_key)
			UNION ALL SELECT NULL, * FROM jsonb_array_elements(CASE pgfanout_type WHEN 'array' THEN pgfanout_node END) WITH ORDINALITY
		) children (pgfanout_key, pgfanout_child, pgfanout_number))
	SELECT string_agg(pgfanout_token, '' ORDER BY pgfanout_order) FROM pgfanout_nodes, LATERAL (VALUES
		(pgfanout_path, pgfanout_prefix || CASE pgfanout_type WHEN 'object' THEN '{' WHEN 'array' THEN '[' ELSE pgfanout_node::text END),
		(array_append(pgfanout_path, NULL), CASE pgfanout_type WHEN 'object' THEN '}' WHEN 'array' THEN ']' END)) tokens (pgfanout_order, pgfanout_token))`

// These regular expressions match parts of the texts that a server prints.
const (
	quotedTextPattern     = `"(?:[^"\\]|\\.)*"`
	hstoreMemberPattern   = quotedTextPattern + `=>(?:NULL|` + quotedTextPattern + `)`
	tsvectorMemberPattern = `'(?:[^']|'')*'(?::[0-9A-D,]+)?`
)

// sortedArrayFormat is the text of an array whose elements are replaced by an expression of pgfanout_element. The array's own
// text, with a placeholder for each element, supplies the braces of any number of dimensions.
const sortedArrayFormat = `concat(array_dims(%[1]s) || '=', format(
	regexp_replace(ltrim(format('%%s', %[1]s) COLLATE "C", '[]:=-0123456789'), '` + quotedTextPattern + `|[^{},"]+', '%%s', 'g'),
	VARIADIC ARRAY(SELECT left(substr(ARRAY[%[2]s]::text, 2), -1) FROM (SELECT unnest(%[1]s)) elements (pgfanout_element))))`

// addSortedValue sets the elements of side.sortedTexts and side.exactValues for a column that contains such values.
func (c *comparison) addSortedValue(ctx context.Context, index int) {
	if c.subscriber.PgConn().ParameterStatus("server_encoding") == c.publisher.State.Database.Encoding ||
		removeSchema(c.publisherSide.columns[index].BaseType) != removeSchema(c.subscriberSide.columns[index].BaseType) {
		return
	}
	column := c.table.Columns[index]
	name := pg.QuoteIdentifier(column.Name)
	// The subscriber's composite types must have the publisher's fields.
	if c.publisherSide.buildSortedText(name, column.Type) == "" || applytarget.CheckColumnType(ctx, c.subscriber, c.table, index) != nil {
		return
	}
	for _, s := range []*side{&c.publisherSide, &c.subscriberSide} {
		s.sortedTexts[index] = s.buildSortedText(name, column.Type)
		s.exactValues[index] = s.buildBytes(s.sortedTexts[index])
	}
}

func removeSchema(typeName string) string { return typeName[strings.LastIndex(typeName, ".")+1:] }

// buildSortedText returns a text of value that is valid input and the same in every encoding, or "" if its own text is.
func (s *side) buildSortedText(value string, valueType *schema.Type) (text string) {
	sortMembers := func(pattern, separator string) string {
		return fmt.Sprintf(`CASE WHEN %[1]s ~ '[^\x01-\x7f]' THEN (SELECT string_agg(pgfanout_match[1], '%[2]s' ORDER BY %[3]s) FROM regexp_matches(%[1]s, %[4]s, 'g') pgfanout_match) ELSE %[1]s END`,
			"format('%s', "+value+`) COLLATE "C"`, separator, s.buildBytes("pgfanout_match[1]"), pg.QuoteLiteral(pattern))
	}
	switch base := valueType.GetBaseType(); {
	case base.OID == datum.JSONBOID:
		text = "CASE WHEN " + value + "::jsonb" + unorderedTestSQL + " THEN " + fmt.Sprintf(sortedJSONFormat, value, s.buildBytes("pgfanout_key")) + " ELSE " + value + "::jsonb::text END"
	case base.Kind == schema.KindBase && base.Name == "hstore":
		text = sortMembers(hstoreMemberPattern, ", ")
	case base.OID == datum.TsvectorOID:
		text = sortMembers(tsvectorMemberPattern, " ")
	case base.Kind == schema.KindArray:
		if element := s.buildSortedText("pgfanout_element", base.Element); element != "" {
			text = fmt.Sprintf(sortedArrayFormat, value, element)
		}
	case base.Kind == schema.KindComposite:
		text = s.buildSortedFields(value, base.Fields)
	}
	if text == "" {
		return ""
	}
	return "CASE num_nulls(" + value + ") WHEN 0 THEN " + text + " END"
}

func (s *side) buildSortedFields(value string, fields []schema.Field) string {
	var texts []string
	hasSortedField := false
	for _, field := range fields {
		if field.Type != nil {
			fieldValue := "(" + value + ")." + pg.QuoteIdentifier(field.Name)
			text := s.buildSortedText(fieldValue, field.Type)
			hasSortedField = hasSortedField || text != ""
			texts = append(texts, cmp.Or(text, fieldValue))
		}
	}
	if !hasSortedField {
		return ""
	}
	return "ROW(" + strings.Join(texts, ", ") + ")::text"
}
