#!/usr/bin/env bash
# Promise: D1, D7, C1: renames and partitions follow, and a table that enters the slice is copied automatically.
# Trigger: one transaction renames a partition, and turns publish_via_partition_root off. CONTROL=1 uses two transactions.
# Expected: the subscriber's partition gets the new name, and the subscription continues.
# Actual: the subscription is blocked, because the range of the new name overlaps that of the former. The repair SQL resumes it.
# Cause: the leaf enters the slice under its new name, and the subscriber's partition is not renamed; runAttachment (internal/apply/alter/attach.go) then finds the overlap.
. "$(dirname "$0")/../lib.sh"
start_servers
query_both "CREATE TABLE event (id int PRIMARY KEY) PARTITION BY LIST (id); CREATE TABLE former PARTITION OF event FOR VALUES IN (1)"
set_up_publisher "INSERT INTO event VALUES (1)" "CREATE PUBLICATION p FOR ALL TABLES WITH (publish_via_partition_root)"
start_replication
rename_sql="ALTER TABLE former RENAME TO renamed" switch_sql="ALTER PUBLICATION p SET (publish_via_partition_root = false)"
if is_control; then set_up_publisher "$rename_sql" "$switch_sql"; else set_up_publisher "$rename_sql; $switch_sql"; fi
expect_no_stop
if [ "$FAULT_COUNT" != 0 ]; then
  set_up_subscriber "ALTER TABLE event DETACH PARTITION former"
  wait_for_subscriber 20 && echo "the repair SQL resumes the subscription" || print_status
fi
expect_equal_rows "TABLE event"
exit_with_result
