#!/bin/bash
# Promise: D15: a table that has left the slice and was then written on the subscriber returns only by resync --table.
# Trigger: a publication with publish_via_partition_root lists one leaf instead of its root. The subscriber writes the other leaf, which
#   is then published again. VARIANT=root publishes the root again. CONTROL=1 lists both leaves at first.
# Expected: the subscription stops, and the row remains.
# Actual: the automatic copy deletes the row. Release 0.3.0 does so too.
# Cause: the root stays as an unpublished parent, so no change retires the partitions that leave the slice.
. "$(dirname "$0")/../lib.sh"
start_servers
query_both "CREATE TABLE event (id int PRIMARY KEY) PARTITION BY RANGE (id); CREATE TABLE day_1 PARTITION OF event FOR VALUES FROM (10) TO (20);
  CREATE TABLE day_2 PARTITION OF event FOR VALUES FROM (20) TO (30)"
initial_tables=event returning_table=day_1
! is_control || initial_tables="day_1, day_2"
[ "${VARIANT:-}" != root ] || returning_table=event
query_publisher "INSERT INTO event VALUES (10), (20)" "CREATE PUBLICATION p FOR TABLE $initial_tables WITH (publish_via_partition_root)"
start_replication
query_publisher "ALTER PUBLICATION p SET TABLE day_2" && wait_for_subscriber 20 || fail_setup "narrower publication"
query_subscriber "INSERT INTO event VALUES (11)" || fail_setup "local row"
query_publisher "ALTER PUBLICATION p ADD TABLE $returning_table" || fail_setup "wider publication"
wait_until 15 has_state blocked || record_fault "expected the state blocked, actual $(print_status)"
has_result "$SUBSCRIBER_PORT" "SELECT count(*) FROM event WHERE id = 11" 1 || record_fault "the local row 11 is deleted"
exit_with_result
