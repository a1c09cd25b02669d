package target

import (
	"maps"
	"slices"
	"strings"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/datum"
	"pgfanout/internal/format/entry"
)

// maxReplacedSize bounds the text of the keys of a ReplacedRows. A merge saves the differing rows of any further keys.
const maxReplacedSize = 4 << 20

// ReplacedRows selects stored rows that the publisher has updated or deleted while the stream was paused. The zero value selects none.
type ReplacedRows struct {
	isTruncated bool
	columns     []int
	keys        map[string]struct{} // the texts of columns, separated by NUL
	size        int
}

// formatReplacedKey returns an element of ReplacedRows.keys. columns is nil unless the old values of change identify rows of table.
func formatReplacedKey(table *Table, change entry.KeyChange) (key string, columns []int) {
	oldValues := map[int]string{}
	for _, column := range change.Columns {
		oldValues[table.Source.FindColumn(column.Name)] = column.Old
	}
	if columns = table.Key; columns == nil && change.Bound.FormatCondition("") == unboundedSQL {
		columns = slices.Sorted(maps.Keys(oldValues))
	}
	var values []string
	for _, index := range columns {
		value, exists := oldValues[index]
		if index < 0 || !exists {
			return "", nil
		}
		values = append(values, value)
	}
	return strings.Join(values, "\x00"), columns
}

// AddChange adds the rows of an entry.KeyReplaced, or of the truncation of a whole table. It ignores other changes.
func (r *ReplacedRows) AddChange(table *Table, change entry.KeyChange) {
	r.isTruncated = r.isTruncated || change.IsTruncation() && change.Bound.FormatCondition("") == unboundedSQL
	if change.Kind != entry.KeyReplaced || r.size >= maxReplacedSize {
		return
	}
	key, columns := formatReplacedKey(table, change)
	if r.columns == nil {
		r.columns, r.keys = columns, map[string]struct{}{}
	}
	if columns != nil && slices.Equal(columns, r.columns) {
		r.keys[key], r.size = struct{}{}, r.size+len(key)
	}
}

// Contains reports whether r selects the row with the old values of change.
func (r *ReplacedRows) Contains(table *Table, change entry.KeyChange) bool {
	key, columns := formatReplacedKey(table, change)
	_, exists := r.keys[key]
	return r.isTruncated || exists && slices.Equal(columns, r.columns)
}

var arrayElementEscaper = strings.NewReplacer(`\`, `\\`, `"`, `\"`)

// formatCondition returns a condition that selects only rows t of r. It compares text, so that no value of the publisher can make it fail.
func (r *ReplacedRows) formatCondition(table *Table) string {
	if r.isTruncated {
		return "true"
	} else if len(r.keys) == 0 {
		return "false"
	}
	elements := make([][]string, len(r.columns))
	for key := range r.keys {
		for position, value := range strings.Split(key, "\x00") {
			elements[position] = append(elements[position], `"`+arrayElementEscaper.Replace(value)+`"`)
		}
	}
	var values, arrays []string
	for position, index := range r.columns {
		value := "t." + table.Columns[index].name
		if table.Columns[index].columnType.OID == datum.TimestamptzOID {
			value = "pg_catalog.timezone('UTC', " + value + "), '+00'"
		}
		values = append(values, "pg_catalog.concat("+value+`) COLLATE pg_catalog."C"`)
		arrays = append(arrays, "pg_catalog.unnest("+pg.QuoteLiteral("{"+strings.Join(elements[position], ",")+"}")+"::pg_catalog.text[])")
	}
	return "(" + strings.Join(values, ", ") + ") IN (SELECT " + strings.Join(arrays, ", ") + ")"
}
