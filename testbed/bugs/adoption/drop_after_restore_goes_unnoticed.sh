#!/usr/bin/env bash
# Promise: D10 (a table that is dropped or replaced on the subscriber makes it `blocked` and fails `wait`), I1.
# Trigger: between a subscriber's dump and restore and its first applier, a partition with rows is dropped. VARIANT=table drops the whole table and
#   creates it again, and VARIANT=empty_sibling adds an empty partition. CONTROL=1 omits the restore. Only that variant stops the applier cleanly,
#   unlike VARIANT=killed_empty_sibling.
# Effect: the subscription is `streaming` and `wait` succeeds without the rows: permanently for the partition, and until the next row change for the table.
# Cause: check_table_files (internal/apply/store/functions/table_files.sql) discards the restored records, and looks only for a TRUNCATE of an existing leaf.
. "$(dirname "$0")/../lib.sh"
start_servers
schema_sql="CREATE TABLE t (id int PRIMARY KEY) PARTITION BY LIST (id); CREATE TABLE t1 PARTITION OF t FOR VALUES IN (1); CREATE TABLE t2 PARTITION OF t FOR VALUES IN (2)"
[[ ${VARIANT:-} != *empty_sibling ]] || schema_sql+="; CREATE TABLE t3 PARTITION OF t FOR VALUES IN (3)"
query_both "$schema_sql"
query_publisher "INSERT INTO t VALUES (1), (2)" "CREATE PUBLICATION p FOR TABLE t WITH (publish_via_partition_root)"
start_replication
wait_until 20 has_result "$SUBSCRIBER_PORT" "SELECT count(*) FROM pgfanout.leaf_files WHERE has_rows" 2 || fail_setup "the files are not recorded"
if [ "${VARIANT:-}" = empty_sibling ]; then stop_applier; else kill -KILL "$APPLIER_PID"; wait "$APPLIER_PID"; fi
is_control || restore_subscriber
if [ "${VARIANT:-}" = table ]; then query_subscriber "DROP TABLE t; $schema_sql"; else query_subscriber "DROP TABLE t2"; fi
start_applier
wait_until 15 has_state blocked || ! wait_for_subscriber 5 || has_result "$SUBSCRIBER_PORT" "SELECT count(*) FROM t" 2 ||
  record_fault "wait succeeds; rows of t: expected 2, actual $(query_subscriber "SELECT count(*) FROM t"); $(print_status)"
! has_state blocked || "$PGFANOUT" resync s --table public.t
[ "$FAULT_COUNT" = 0 ] || exit_with_result
wait_for_subscriber 60 && has_result "$SUBSCRIBER_PORT" "SELECT count(*) FROM t" 2 || record_fault "after the remedy: $(print_status)"
exit_with_result
