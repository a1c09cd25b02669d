package target

import (
	"fmt"
	"strings"
)

// A removal or a copy deletes rows only from the partitions whose first row the subscription has written. Each
// transaction records those before it ends; see store/functions/local_partitions.sql.

// undecidedLeavesSQL has the parameters of columnsSQL.
const undecidedLeavesSQL = `SELECT member FROM pg_catalog.unnest($2::oid[]) member
WHERE (SELECT relkind = 'r' FROM pg_catalog.pg_class WHERE oid = member) AND pgfanout.get_partition_state(member) = 'undecided'`

// hasPartitionRecordsSQL is false if a command cannot use undecidedLeavesSQL.
const hasPartitionRecordsSQL = `SELECT EXISTS (SELECT FROM pg_catalog.pg_class WHERE relname = 'shared_partitions' AND pg_catalog.has_table_privilege(oid, 'SELECT')
  AND relnamespace = (SELECT oid FROM pg_catalog.pg_namespace WHERE nspname = 'pgfanout' AND pg_catalog.has_schema_privilege(oid, 'USAGE')))`

// addPartitionRecordSQL follows the query undecidedLeavesSQL. A new partition fails the guard, so the list stays complete.
func (d *definition) addPartitionRecordSQL() {
	var oids []string
	for _, leaf := range d.undecidedLeaves {
		oids = append(oids, fmt.Sprint(leaf.OID))
	}
	if oids != nil {
		d.partitionRecordSQL = fmt.Sprintf("SELECT pgfanout.record_written_partitions(%d::pg_catalog.oid, '{%s}')", d.relation.OID, strings.Join(oids, ","))
	}
}

// queuePartitionRecords precedes finishGuards. The guard of every partitioned table is deferred.
func (w *Writer) queuePartitionRecords() {
	if w.omitsGuards {
		w.Conn.Queue("SELECT pgfanout.record_all_written_partitions()")
		return
	}
	for table := range w.unguardedTables {
		if sql := table.definition.partitionRecordSQL; sql != "" {
			w.Conn.Queue(sql)
		}
	}
}
