#!/bin/bash
# Promise: a removal stops at a partition that the subscriber has loaded (docs/schema-changes.md).
# Trigger: a partition is dropped below a published root that has a default partition, and the subscriber loads its own rows into the
# emptied one. Then publish_via_partition_root is turned off. CONTROL=1 leaves it on.
# Actual: the partition is silently detached, so those rows leave the root, although the publisher has no row in its range.
# Cause: detachRemovedMember (apply/alter/emptiedmembers.go) checks for subscriber-only columns, but not for the subscriber's rows.
. "$(dirname "$0")/../lib.sh"
start_servers
query_both "CREATE TABLE event (id int PRIMARY KEY) PARTITION BY RANGE (id); CREATE TABLE day_1 PARTITION OF event FOR VALUES FROM (10) TO (20);
  CREATE TABLE other PARTITION OF event DEFAULT"
query_publisher "INSERT INTO event VALUES (10), (20)" "CREATE PUBLICATION p FOR TABLE event WITH (publish_via_partition_root)"
start_replication
query_publisher "DROP TABLE day_1"
wait_for_subscriber 20 && query_subscriber "INSERT INTO day_1 VALUES (15)" || fail_setup "local row"
is_control || query_publisher "ALTER PUBLICATION p SET (publish_via_partition_root = false)"
wait_for_subscriber 15; wait_code=$?
actual=$(query_subscriber "SELECT array_agg(id ORDER BY id) FROM event")
[ "$actual" = "{15,20}" ] || record_fault "event: expected {15,20}, actual $actual; $(print_status)"
read_repair_sql() { repair_sql=$(get_status_field 'failure.repair_sql // ""'); [ -n "$repair_sql" ]; }
[ "$wait_code" = 0 ] || { wait_until 15 read_repair_sql && query_subscriber "$repair_sql" && wait_for_subscriber 30; } || record_fault "stopped: $(print_status)"
exit_with_result
