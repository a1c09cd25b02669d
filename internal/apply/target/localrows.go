package target

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/entry"
	"pgfanout/internal/format/failure"
	"pgfanout/internal/format/schema"
)

// IsPartitioned reports whether the subscriber's table stores its rows in partitions.
func (t CopyGenerator) IsPartitioned() bool { return t.definition.relation.IsPartitioned }

// ReleasedRows selects the stored rows that the publisher has deleted, or whose identity it has changed, while the stream was paused.
type ReleasedRows struct {
	groups []*releasedGroup
	size   int
}

// releasedGroup selects the rows within a bound that have one of keys in columns, or all of them if columns is nil.
type releasedGroup struct {
	boundSQL string
	columns  []int
	keys     []string // the rows of a VALUES clause
}

var unboundedSQL = new(schema.Bound).FormatCondition("")

// These limits bound the memory and the stack with which the subscriber parses the query of a ReleasedRows.
const (
	maxReleasedSize       = 1 << 20
	maxReleasedGroupCount = 500
)

// AddChange adds the rows that change takes from table, unless its columns identify none or a limit is reached.
func (r *ReleasedRows) AddChange(table *Table, change entry.KeyChange) {
	isTruncation := change.IsTruncation()
	if r.size >= maxReleasedSize || len(change.Columns) == 0 && !isTruncation {
		return
	}
	oldValues := map[int]string{}
	for _, column := range change.Columns {
		oldValues[table.Source.FindColumn(column.Name)] = pg.QuoteLiteral(column.Old)
	}
	group := &releasedGroup{boundSQL: unboundedSQL, columns: table.Key}
	if table.Key == nil || isTruncation {
		group = &releasedGroup{boundSQL: change.Bound.FormatCondition("t."), columns: slices.Sorted(maps.Keys(oldValues))}
	}
	var values []string
	for _, index := range group.columns {
		if index < 0 || oldValues[index] == "" {
			return
		}
		values = append(values, oldValues[index])
	}
	switch index := slices.IndexFunc(r.groups, func(other *releasedGroup) bool {
		return other.boundSQL == group.boundSQL && slices.Equal(other.columns, group.columns)
	}); {
	case index >= 0:
		group = r.groups[index]
	case len(r.groups) == maxReleasedGroupCount:
		return
	default:
		r.groups, r.size = append(r.groups, group), r.size+len(group.boundSQL)
	}
	if !isTruncation {
		key := "(" + strings.Join(values, ",") + ")"
		group.keys, r.size = append(group.keys, key), r.size+len(key)+len(",")
	}
}

// LocalRows has the conditions, which call the table t, for the stored rows that may be the subscriber's own.
type LocalRows struct {
	Conditions []string
	// UnacceptedConditions selects those among them that a TRUNCATE of the publisher may not delete either.
	UnacceptedConditions []string
}

// GetLocalRowCheckSQL returns a statement that fails if a merge with rows would delete one of local that is not in released.
func (t CopyGenerator) GetLocalRowCheckSQL(rows string, local LocalRows, released ReleasedRows, cause *failure.Error) string {
	formatIdentity := func(format string) string {
		if t.Key != nil {
			return pg.FormatRowDigest(t.formatColumns(t.Key, format, ", "))
		}
		return pg.FormatRowDigest(t.formatAllColumns(format))
	}
	var releasedSQL strings.Builder
	for _, group := range released.groups {
		condition := "pgfanout_is_accepted"
		if group.columns != nil {
			condition = fmt.Sprintf("%s IN (SELECT %s FROM (VALUES %s) s (%s))", pg.FormatRowDigest(t.formatColumns(group.columns, "t.%[1]s", ", ")),
				pg.FormatRowDigest(t.formatColumns(group.columns, "s.%[1]s::%[4]s::%[5]s", ", ")), strings.Join(group.keys, ","), t.formatColumns(group.columns, "%[1]s", ", "))
		}
		fmt.Fprintf(&releasedSQL, " EXCEPT SELECT pgfanout_identity FROM local t WHERE EXISTS (TABLE local) AND (%s) AND %s", group.boundSQL, condition)
	}
	itemsSQL := formatIdentity("t.%[1]s") + " AS pgfanout_identity"
	if released.groups != nil {
		itemsSQL += fmt.Sprintf(", (%s) IS NOT TRUE AS pgfanout_is_accepted, %s", cmp.Or(strings.Join(local.UnacceptedConditions, " OR "), "false"), t.formatAllColumns("t.%[1]s"))
	}
	return t.ConfineBulkStatement(func(rows ...string) string {
		return fmt.Sprintf("SELECT %s FROM (WITH local AS (SELECT %s FROM %s t WHERE %s) "+
			"SELECT pgfanout_identity FROM local EXCEPT SELECT %s FROM %s s WHERE EXISTS (TABLE local)%s) missing",
			t.GetRaiseSQL(cause), itemsSQL, t.name, strings.Join(local.Conditions, " OR "), formatIdentity("s.%[1]s::%[5]s"), rows[0], releasedSQL.String())
	}, rows)
}
