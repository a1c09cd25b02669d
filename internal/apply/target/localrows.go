package target

import (
	"fmt"
	"strings"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/failure"
)

// IsPartitioned reports whether the subscriber's table stores its rows in partitions.
func (t CopyGenerator) IsPartitioned() bool { return t.definition.relation.IsPartitioned }

// GetLocalRowCheckSQL returns a statement that fails if a merge with rows would delete a stored row that satisfies one of
// conditions, which call the table t.
func (t CopyGenerator) GetLocalRowCheckSQL(rows string, conditions []string) string {
	formatIdentity := func(format string) string {
		if t.Key != nil {
			return pg.FormatRowDigest(t.formatColumns(t.Key, format, ", "))
		}
		return pg.FormatRowDigest(t.formatAllColumns(format))
	}
	cause := failure.New(failure.CodeCopyRequired, "a partition that only the subscriber has contains rows that the publisher lacks; "+
		"detach that partition until the copy has committed, or request a copy, which deletes those rows").WithTable(t.Source.Name)
	return t.ConfineBulkStatement(func(rows ...string) string {
		return fmt.Sprintf("SELECT %s FROM (WITH local AS (SELECT %s FROM %s t WHERE %s) TABLE local EXCEPT SELECT %s FROM %s s WHERE EXISTS (TABLE local)) missing",
			t.GetRaiseSQL(cause), formatIdentity("t.%[1]s"), t.name, strings.Join(conditions, " OR "), formatIdentity("s.%[1]s::%[5]s"), rows[0])
	}, rows)
}
