package target

import (
	"fmt"
	"slices"
	"strings"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/entry"
	"pgfanout/internal/format/failure"
)

// IsPartitioned reports whether the subscriber's table stores its rows in partitions.
func (t CopyGenerator) IsPartitioned() bool { return t.definition.relation.IsPartitioned }

// KeyList has the values of Table.Key of some rows, as the list of a VALUES clause.
type KeyList []byte

// maxKeyListSize bounds the memory in which the subscriber parses a KeyList.
const maxKeyListSize = 1 << 20

// AppendOldKey adds the key that change takes from a row of table, unless change lacks a column of it or the list is full.
func (l KeyList) AppendOldKey(table *Table, change entry.KeyChange) KeyList {
	if table.Key == nil || len(l) >= maxKeyListSize {
		return l
	}
	var values []string
	for _, columnIndex := range table.Key {
		index := slices.IndexFunc(change.Columns, func(column entry.KeyColumn) bool { return column.Name == table.Source.Columns[columnIndex].Name })
		if index < 0 {
			return l
		}
		values = append(values, pg.QuoteLiteral(change.Columns[index].Old))
	}
	if len(l) > 0 {
		l = append(l, ',')
	}
	return append(l, "("+strings.Join(values, ",")+")"...)
}

// GetLocalRowCheckSQL returns a statement that fails if a merge with rows would delete a stored row that satisfies one of
// conditions, which call the table t, and whose key is not in releasedKeys.
func (t CopyGenerator) GetLocalRowCheckSQL(rows string, conditions []string, releasedKeys KeyList, cause *failure.Error) string {
	formatIdentity := func(format string) string {
		if t.Key != nil {
			return pg.FormatRowDigest(t.formatColumns(t.Key, format, ", "))
		}
		return pg.FormatRowDigest(t.formatAllColumns(format))
	}
	releasedSQL := ""
	if len(releasedKeys) > 0 {
		releasedSQL = fmt.Sprintf(" EXCEPT SELECT %s FROM (VALUES %s) s (%s) WHERE EXISTS (TABLE local)",
			formatIdentity("s.%[1]s::%[4]s::%[5]s"), releasedKeys, t.formatColumns(t.Key, "%[1]s", ", "))
	}
	return t.ConfineBulkStatement(func(rows ...string) string {
		return fmt.Sprintf("SELECT %s FROM (WITH local AS (SELECT %s FROM %s t WHERE %s) TABLE local EXCEPT SELECT %s FROM %s s WHERE EXISTS (TABLE local)%s) missing",
			t.GetRaiseSQL(cause), formatIdentity("t.%[1]s"), t.name, strings.Join(conditions, " OR "), formatIdentity("s.%[1]s::%[5]s"), rows[0], releasedSQL)
	}, rows)
}
