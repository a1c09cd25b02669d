#!/usr/bin/env bash
# Promise: D10 (a table that is replaced on the subscriber makes it `blocked` and fails `wait`), I1.
# Trigger: between a subscriber's dump and restore and its first applier, a table is renamed, and an empty one gets its name.
#   VARIANT=partition drops a partition and creates it again; it has no empty sibling. CONTROL=1 omits the restore.
# Effect: the subscription is `streaming`, and `wait` succeeds without the rows.
# Cause: check_table_files (internal/apply/store/functions/table_files.sql) looks for a successor of a restored table only if that no longer exists,
#   and compares only the number of its leaves.
. "$(dirname "$0")/../lib.sh"
schema_sql="CREATE TABLE t (id int PRIMARY KEY)" partition_sql="CREATE TABLE t1 PARTITION OF t FOR VALUES FROM (0) TO (10)"
replacement_sql="ALTER TABLE t RENAME TO t_old; $schema_sql"
[ "${VARIANT:-}" != partition ] || schema_sql+=" PARTITION BY RANGE (id); $partition_sql" replacement_sql="DROP TABLE t1; $partition_sql"
start_servers
query_both "$schema_sql"
query_publisher "INSERT INTO t VALUES (1), (2)" "CREATE PUBLICATION p FOR TABLE t WITH (publish_via_partition_root)"
start_replication
wait_until 20 has_result "$SUBSCRIBER_PORT" "SELECT count(*) FROM pgfanout.leaf_files WHERE has_rows" 1 || fail_setup "the files are not recorded"
kill -KILL "$APPLIER_PID"; wait "$APPLIER_PID"
is_control || restore_subscriber
query_subscriber "$replacement_sql" || fail_setup "replace the table"
start_applier
check_wait_result() {
  wait_until 10 has_state blocked || ! wait_for_subscriber 5 || has_result "$SUBSCRIBER_PORT" "SELECT count(*) FROM t" "$1" ||
    record_fault "wait succeeds; rows of t: expected $1, actual $(query_subscriber "SELECT count(*) FROM t"); $(print_status)"
}
check_wait_result 2
query_publisher "INSERT INTO t VALUES (3)"
check_wait_result 3
[ "$FAULT_COUNT" = 0 ] || exit_with_result
"$PGFANOUT" resync s --table public.t && wait_for_subscriber 60 && "$PGFANOUT" verify s || record_fault "the remedy fails: $(print_status)"
exit_with_result
