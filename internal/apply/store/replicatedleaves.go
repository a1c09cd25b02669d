package store

import (
	"fmt"

	"pgfanout/internal/base/pg"
)

// GetForeignLeafSQL returns the condition that a leaf of root has rows, unless it has received them under its own name or that of an
// ancestor, with all actions, and has not been written outside the slice.
func (id ID) GetForeignLeafSQL(root pg.OID) string {
	return fmt.Sprintf(`EXISTS (SELECT FROM pgfanout.list_descendants(%[2]d::oid), LATERAL (SELECT ARRAY(SELECT pg_catalog.pg_partition_ancestors(member))) listed (ancestors)
		WHERE CASE WHEN EXISTS (SELECT FROM pgfanout.replicated_tables WHERE subscription_id = %[1]d AND table_oid = ANY (ancestors))
				AND NOT EXISTS (SELECT FROM pgfanout.partially_published_tables WHERE subscription_id = %[1]d AND table_oid = ANY (ancestors))
				AND NOT EXISTS (SELECT FROM pgfanout.retained_rows WHERE subscription_id = %[1]d AND table_oid = ANY (ancestors))
			THEN pgfanout.has_later_rows(%[1]d, member) ELSE pgfanout.has_partition_rows(%[2]d::oid, member, 'true') END)`, id, root)
}
