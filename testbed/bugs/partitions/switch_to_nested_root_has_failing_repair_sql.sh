#!/usr/bin/env bash
# Promise: D7 (partitions follow), D4 (the repair SQL resumes a subscription).
# Trigger: the subscriber has received an intermediate partitioned table, and then its root as an ordinary table. In a backlog,
#   publish_via_partition_root is turned off, on and off. CONTROL=1 turns it off once.
# Expected: the root is created as a partitioned table, or the repair SQL resumes the subscription.
# Actual: it is created as an inheritance parent. The subscription is blocked, and its repair SQL fails: cannot change inheritance of partitioned table.
# Cause: the Copy entry creates the root as an ordinary table, although its last change in that entry describes a parent.
. "$(dirname "$0")/../lib.sh"
set_root_option() { query_publisher "ALTER PUBLICATION p SET (publish_via_partition_root = $1)" || fail_setup "publish_via_partition_root = $1"; }
start_servers
query_publisher "CREATE TABLE item (id int, region int, PRIMARY KEY (id, region)) PARTITION BY LIST (region)" "CREATE TABLE item_0 PARTITION OF item FOR VALUES IN (0)" \
  "CREATE TABLE item_1 PARTITION OF item FOR VALUES IN (1) PARTITION BY RANGE (id)" "CREATE TABLE item_1a PARTITION OF item_1 FOR VALUES FROM (0) TO (100)" \
  "INSERT INTO item VALUES (1, 0), (2, 1)" "CREATE PUBLICATION p FOR TABLE item_1"
start_replication
query_publisher "ALTER PUBLICATION p SET TABLE item; ALTER PUBLICATION p SET (publish_via_partition_root)" && wait_for_subscriber 30 || fail_setup "copy of item"
stop_applier
set_root_option false
is_control || { set_root_option true; set_root_option false; }
start_applier
wait_until 30 has_settled || fail_setup "the subscription is neither current nor blocked"
if has_state blocked; then
  query_subscriber "$(get_status_field failure.repair_sql)" && wait_until 20 wait_for_subscriber 5 || record_fault "the repair SQL does not resume the subscription: $(print_status)"
fi
exit_with_result
