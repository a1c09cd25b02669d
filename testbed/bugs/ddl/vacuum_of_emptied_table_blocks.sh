#!/bin/bash
# Promise: D6, D10: VACUUM FULL has no effect, and only a table that lost rows on the subscriber stops it.
# Trigger: the publisher deletes all rows of some of 200 partitions. After `wait`, the subscriber runs VACUUM (FULL, ANALYZE).
# Expected: streaming, as with 0.3.0. CONTROL=1 omits ANALYZE.
# Actual: blocked with "it or one of its partitions was truncated", and `wait` fails, although the rows are equal.
# Cause: pgfanout.was_truncated (internal/apply/store/functions/table_files.sql) takes reltuples = 0 with a changed
# maintenance_count as a TRUNCATE if has_rows is true. Each check refreshes has_rows for only 16 leaves.
. "$(dirname "$0")/../lib.sh"
start_servers
query_publisher "CREATE TABLE t (id int PRIMARY KEY) PARTITION BY RANGE (id)" "DO \$\$ BEGIN FOR i IN 0..199 LOOP
  EXECUTE format('CREATE TABLE t%s PARTITION OF t FOR VALUES FROM (%s) TO (%s)', i, i * 10, i * 10 + 10); END LOOP; END \$\$" \
  "INSERT INTO t SELECT generate_series(0, 1999)" "CREATE PUBLICATION p FOR TABLE t" || fail_setup "create table t"
start_replication
sleep 3
query_publisher "DELETE FROM t WHERE id < 100"
wait_for_subscriber 20 || fail_setup "apply the DELETE"
sleep 5
if is_control; then query_subscriber "VACUUM (FULL) t"; else query_subscriber "VACUUM (FULL, ANALYZE) t"; fi
sleep 3
wait_for_subscriber 10 || record_fault "wait failed with $(query_subscriber "SELECT count(*) FROM t") of 1900 rows: $(print_status)"
exit_with_result
