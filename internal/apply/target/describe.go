package target

import (
	"fmt"
	"slices"
	"strings"

	"pgfanout/internal/format/datum"
	"pgfanout/internal/format/entry"
	"pgfanout/internal/format/schema"
)

// ListKeyColumns returns the columns that identify a row in messages, which must not contain a whole row.
func (t *Table) ListKeyColumns() []int {
	if t.Key != nil || t.Source.Identity == schema.IdentityKey {
		return t.matchColumns
	}
	if keys := slices.Concat(t.DeferrableKeys, t.OtherUniqueKeys); len(keys) > 0 {
		return keys[0].Columns
	}
	return nil
}

// DescribeKey returns the key of the row that an operation affects, such as (id)=(7).
func (t *Table) DescribeKey(operation *Operation) string {
	const maxValueLength = 64
	values := make([]entry.Value, len(t.Columns))
	keyColumns := t.ListKeyColumns()
	if len(keyColumns) == 0 || operation.GetIdentity().Split(values) != nil {
		return "(none)"
	}
	var names, texts []string
	for _, index := range keyColumns {
		column := &t.Source.Columns[index]
		text := []byte("null")
		if !values[index].IsNull() {
			text, _ = datum.AppendText(nil, column.Type, values[index].GetData())
		}
		if len(text) > maxValueLength {
			text = append(text[:maxValueLength], "..."...)
		}
		names = append(names, column.Name)
		texts = append(texts, escapeControlCharacters(text))
	}
	return "(" + strings.Join(names, ", ") + ")=(" + strings.Join(texts, ", ") + ")"
}

// escapeControlCharacters works on bytes, because text can be in any server encoding.
func escapeControlCharacters(text []byte) string {
	var escaped []byte
	for _, character := range text {
		if character < ' ' || character == 0x7f {
			escaped = fmt.Appendf(escaped, `\x%02x`, character)
		} else {
			escaped = append(escaped, character)
		}
	}
	return string(escaped)
}
