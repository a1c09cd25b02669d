#!/usr/bin/env bash
# Promise: C1: an automatic copy stops if it could delete data that only the subscriber has.
# Trigger: Insert a row into a replicated leaf of an operator's parent on the subscriber, then enable publish_via_partition_root. CONTROL=1 does not enable it.
# Expected: the row remains; 0.3.0 stops with foreign_rows.
# Actual: the row is deleted, and the state is streaming. A copy of the leaf itself deletes it in 0.3.0 too.
# Cause: tableHistorySQL in internal/apply/store/tablehistory.go counts the parent as replicated, and no guard covers local rows of a fully published table.
. "$(dirname "$0")/../lib.sh"
start_servers
query_both "CREATE TABLE item (id int PRIMARY KEY) PARTITION BY RANGE (id); CREATE TABLE low PARTITION OF item FOR VALUES FROM (0) TO (10)"
query_publisher "INSERT INTO item VALUES (1); CREATE PUBLICATION p FOR TABLE item" || fail_setup "CREATE PUBLICATION"
start_replication
query_subscriber "INSERT INTO item VALUES (5)" || fail_setup "local row"
is_control || query_publisher "ALTER PUBLICATION p SET (publish_via_partition_root = true)" || fail_setup "ALTER PUBLICATION"
wait_for_subscriber 10
has_result "$SUBSCRIBER_PORT" "SELECT id FROM item WHERE id = 5" 5 || record_fault "row 5 is deleted: $(print_status)"
exit_with_result
