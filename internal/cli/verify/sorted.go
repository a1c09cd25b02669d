package verify

import (
	"cmp"
	"fmt"
	"strings"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/datum"
	"pgfanout/internal/format/schema"
)

// A server sorts the members of jsonb, hstore and tsvector by their bytes in its own encoding, so
// equal values can have different texts on servers whose encodings differ.

// jsonMembersFormat selects the path of each node of a value, with the node if it is a scalar and else its type.
const jsonMembersFormat = `WITH RECURSIVE pgfanout_nodes (pgfanout_path, pgfanout_node) AS (SELECT '{}'::text[] COLLATE "C", %s::jsonb
	UNION ALL SELECT pgfanout_path || pgfanout_key, pgfanout_child FROM pgfanout_nodes, LATERAL (
		SELECT * FROM jsonb_each(CASE jsonb_typeof(pgfanout_node) WHEN 'object' THEN pgfanout_node END)
		UNION ALL SELECT ordinality::text, value FROM jsonb_array_elements(CASE jsonb_typeof(pgfanout_node) WHEN 'array' THEN pgfanout_node END) WITH ORDINALITY
	) children (pgfanout_key, pgfanout_child))
	SELECT ROW(pgfanout_path, CASE WHEN jsonb_typeof(pgfanout_node) IN ('object', 'array') THEN jsonb_typeof(pgfanout_node) ELSE pgfanout_node::text END)::text
	FROM pgfanout_nodes`

// addSortedValue sets the elements of side.exactValues for a column that contains such values.
func (c *comparison) addSortedValue(index int) {
	if c.subscriber.PgConn().ParameterStatus("server_encoding") == c.publisher.State.Database.Encoding ||
		removeSchema(c.publisherSide.columns[index].BaseType) != removeSchema(c.subscriberSide.columns[index].BaseType) {
		return
	}
	column := c.table.Columns[index]
	for _, s := range []*side{&c.publisherSide, &c.subscriberSide} {
		if text := s.buildSortedText(pg.QuoteIdentifier(column.Name), column.Type); text != "" {
			s.exactValues[index] = s.buildBytes(text)
		}
	}
}

func removeSchema(typeName string) string { return typeName[strings.LastIndex(typeName, ".")+1:] }

// buildSortedText returns a text that identifies value in every encoding, or "" if its own text does.
func (s *side) buildSortedText(value string, valueType *schema.Type) (text string) {
	sortMembers := func(query string) string {
		return "ARRAY(SELECT pgfanout_member FROM (" + query + ") members (pgfanout_member) ORDER BY " + s.buildBytes("pgfanout_member") + ")::text"
	}
	switch base := valueType.GetBaseType(); {
	case base.OID == datum.JSONBOID, base.Kind == schema.KindBase && base.Name == "hstore":
		text = sortMembers(fmt.Sprintf(jsonMembersFormat, value))
	case base.OID == datum.TsvectorOID:
		text = sortMembers("SELECT unnest(" + value + "::tsvector)::text")
	case base.Kind == schema.KindArray:
		if element := s.buildSortedText("pgfanout_element", base.Element); element != "" {
			text = fmt.Sprintf("concat(array_dims(%s), ARRAY(SELECT %s FROM (SELECT unnest(%[1]s)) elements (pgfanout_element)))", value, element)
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
