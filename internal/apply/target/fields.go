package target

import (
	"fmt"
	"slices"
	"strings"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/datum"
	"pgfanout/internal/format/schema"
)

// A retired field is one that the publisher has dropped from a column's composite type, and that the subscriber's type
// still has. Like a retired column, it is NULL in new rows and keeps its value in updated ones.

// fieldMapping converts the values of a column whose type has retired fields.
type fieldMapping struct {
	target    *typeNode
	isRetired []bool       // for each part of target
	padded    *schema.Type // the publisher's type with the fields of target
	shape     datum.Shape
}

// findRetiredFields returns nil unless the fields of source are a subsequence of those of target, and source has dropped
// enough to account for the others.
func findRetiredFields(source *schema.Type, target *typeNode) *fieldMapping {
	remaining := datum.ListFieldIndexes(source)
	if target.Kind != schema.KindComposite || len(target.parts) <= len(remaining) || len(target.parts) > len(source.Fields) {
		return nil
	}
	mapping := &fieldMapping{target: target, padded: new(*source)}
	mapping.padded.Fields = nil
	sentIndexes := []int{}
	for index, name := range target.PartNames {
		field := schema.Field{Name: name, Type: &schema.Type{OID: datum.TextOID}}
		isSent := len(remaining) > 0 && source.Fields[remaining[0]].Name == name
		if isSent {
			field, remaining, sentIndexes = source.Fields[remaining[0]], remaining[1:], append(sentIndexes, index)
		}
		mapping.isRetired = append(mapping.isRetired, !isSent)
		mapping.padded.Fields = append(mapping.padded.Fields, field)
	}
	if len(remaining) > 0 {
		return nil
	}
	mapping.shape.FieldIndexes = map[pg.OID][]int{source.OID: sentIndexes}
	return mapping
}

// getPublishedType returns the subscriber's type without the retired fields.
func (m *fieldMapping) getPublishedType() *typeNode {
	published := *m.target
	published.PartOIDs, published.PartNames, published.PartModifiers, published.parts = nil, nil, nil, nil
	for index, isRetired := range m.isRetired {
		if !isRetired {
			published.PartOIDs = append(published.PartOIDs, m.target.PartOIDs[index])
			published.PartNames = append(published.PartNames, m.target.PartNames[index])
			published.PartModifiers = append(published.PartModifiers, m.target.PartModifiers[index])
			published.parts = append(published.parts, m.target.parts[index])
		}
	}
	return &published
}

// formatMerge returns SQL for value with the retired fields of stored. m may be nil.
func (m *fieldMapping) formatMerge(value, stored string) string {
	if m == nil {
		return value
	}
	typeName := pg.QuoteIdentifier(m.target.Namespace, m.target.Name)
	fields := slices.Clone(m.target.PartNames)
	for index, name := range fields {
		owner := value
		if m.isRetired[index] {
			owner = stored + "::" + typeName
		}
		fields[index] = "(" + owner + ")." + pg.QuoteIdentifier(name)
	}
	return fmt.Sprintf("(CASE WHEN pg_catalog.num_nulls(%s) OPERATOR(pg_catalog.=) 0 THEN ROW(%s)::%s END)", value, strings.Join(fields, ", "), typeName)
}

// formatPublishedValue returns SQL for the column of row t, as the publisher would send it.
func (c *Column) formatPublishedValue() string {
	return c.columnType.retiredFields.formatMerge("t."+c.name, "NULL")
}

// appendText appends the text that the subscriber's column reads for data, a value of source.
func (c *Column) appendText(dst []byte, source *schema.Type, data []byte) (_ []byte, err error) {
	if mapping := c.columnType.retiredFields; mapping != nil {
		source = mapping.padded
		if data, err = mapping.shape.AppendReshaped(nil, source, data); err != nil {
			return nil, err
		}
	}
	return datum.AppendText(dst, source, data)
}

// formatPadding returns SQL that adds the retired fields to text, the publisher's text of a value. m may be nil.
func (m *fieldMapping) formatPadding(text string) string {
	if m == nil {
		return text
	}
	for index, isRetired := range m.isRetired {
		pattern, replacement := `\)$`, ",)"
		if slices.Contains(m.isRetired[index:], false) {
			pattern, replacement = `^\(`+strings.Repeat(`(?:"[^"]*"|[^,"])*,`, index), `\&,`
		} else if index == 0 {
			continue // "()" has one field
		}
		if isRetired {
			text = fmt.Sprintf("pg_catalog.regexp_replace(%s, %s, %s)", text, pg.QuoteLiteral(pattern), pg.QuoteLiteral(replacement))
		}
	}
	return text
}
