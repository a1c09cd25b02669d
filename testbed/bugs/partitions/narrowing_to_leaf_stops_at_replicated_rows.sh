#!/bin/bash
# Promise: C1, W13: a table that enters the slice is copied automatically, and one that leaves it keeps its rows.
# Trigger: a partition is dropped below a published root, and the default partition gets a row in its range. Then the publication
# lists one other leaf instead of the root. VARIANT=default then adds the default partition. CONTROL=1 drops no partition.
# Expected: the subscription continues, and the subscriber's root keeps that row, since no published partition needs its range.
# Actual: it stops at "rows that may be the subscriber's own", and the repair SQL removes the replicated row from the root.
# Cause: detachRemovedMembers (apply/alter/emptiedmembers.go) detaches beside a default partition that is not published, and
# requireCopiedMembers then expects rows that no copy has.
. "$(dirname "$0")/../lib.sh"
start_servers
query_both "CREATE TABLE event (id int PRIMARY KEY) PARTITION BY RANGE (id); CREATE TABLE day_1 PARTITION OF event FOR VALUES FROM (10) TO (20);
  CREATE TABLE day_2 PARTITION OF event FOR VALUES FROM (20) TO (30); CREATE TABLE other PARTITION OF event DEFAULT"
query_publisher "INSERT INTO event VALUES (40)" "CREATE PUBLICATION p FOR TABLE event WITH (publish_via_partition_root)"
start_replication
is_control || query_publisher "DROP TABLE day_1"
query_publisher "INSERT INTO event VALUES (15)" && wait_for_subscriber 20 || fail_setup "row 15"
query_publisher "ALTER PUBLICATION p SET TABLE day_2" "INSERT INTO event VALUES (20)"
[ "${VARIANT:-}" != default ] || { wait_for_subscriber 15; query_publisher "ALTER PUBLICATION p ADD TABLE other"; }
wait_for_subscriber 15 || record_fault "stopped: $(print_status)"
actual=$(query_subscriber "SELECT array_agg(id ORDER BY id) FROM event")
[ "$actual" = "{15,20,40}" ] || record_fault "event: expected {15,20,40}, actual $actual"
exit_with_result
