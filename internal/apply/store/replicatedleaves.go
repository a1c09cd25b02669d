package store

import (
	"fmt"
	"strings"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/schema"
)

// GetForeignLeafSQL returns the condition that a leaf of root has rows, unless it has received them under its own name or that of another
// ancestor, with all actions and all of columns, and has not been written outside the slice.
func (id ID) GetForeignLeafSQL(root pg.OID, columns []schema.Column) string {
	names := make([]string, len(columns))
	for index, column := range columns {
		names[index] = pg.QuoteLiteral(column.Name)
	}
	return fmt.Sprintf(`EXISTS (SELECT FROM pgfanout.list_descendants(%[2]d::oid), LATERAL (SELECT ARRAY(SELECT pg_catalog.pg_partition_ancestors(member))) listed (ancestors),
			LATERAL (SELECT ARRAY(SELECT table_oid FROM pgfanout.replicated_tables WHERE subscription_id = %[1]d AND table_oid = ANY (ancestors) AND table_oid <> %[2]d::oid)) written (receivers)
		WHERE CASE WHEN receivers <> '{}' AND ARRAY[%[3]s]::pg_catalog.name[] <@ ARRAY(SELECT (SELECT attname FROM pg_catalog.pg_attribute WHERE attrelid = table_oid AND attnum = recorded.attnum)
					FROM pgfanout.replicated_columns recorded WHERE subscription_id = %[1]d AND table_oid = ANY (receivers) AND recorded_oid = table_oid)
				AND NOT EXISTS (SELECT FROM pgfanout.partially_published_tables WHERE subscription_id = %[1]d AND table_oid = ANY (ancestors))
				AND NOT EXISTS (SELECT FROM pgfanout.retained_rows WHERE subscription_id = %[1]d AND table_oid = ANY (ancestors))
			THEN pgfanout.has_later_rows(%[1]d, member) ELSE pgfanout.has_partition_rows(%[2]d::oid, member, 'true') END)`, id, root, strings.Join(names, ", "))
}
