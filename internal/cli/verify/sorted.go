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

// jsonMembersFormat selects the path and the type of each node that has such a key, and the path and the text of their other children.
const jsonMembersFormat = `WITH RECURSIVE pgfanout_nodes (pgfanout_path, pgfanout_node, pgfanout_type) AS (SELECT '{}'::text[] COLLATE "C", %s::jsonb, jsonb_typeof(%[1]s::jsonb)
	UNION ALL SELECT pgfanout_path || pgfanout_key, pgfanout_child, CASE WHEN pgfanout_child` + unorderedTestSQL + ` THEN jsonb_typeof(pgfanout_child) END
	FROM pgfanout_nodes, LATERAL (
		SELECT * FROM jsonb_each(CASE pgfanout_type WHEN 'object' THEN pgfanout_node END)
		UNION ALL SELECT ordinality::text, value FROM jsonb_array_elements(CASE pgfanout_type WHEN 'array' THEN pgfanout_node END) WITH ORDINALITY
	) children (pgfanout_key, pgfanout_child))
	SELECT ROW(pgfanout_path, coalesce(pgfanout_type, pgfanout_node::text))::text FROM pgfanout_nodes`

// addSortedValue sets the elements of side.exactValues for a column that contains such values.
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
		s.exactValues[index] = s.buildBytes(s.buildSortedText(name, column.Type))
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
		text = "CASE WHEN " + value + "::jsonb" + unorderedTestSQL + " THEN " + sortMembers(fmt.Sprintf(jsonMembersFormat, value)) + " ELSE " + value + "::jsonb::text END"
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
