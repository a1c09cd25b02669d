#!/bin/bash
# Promise: C6: subscriber-only values stay with their rows, or the copy stops. D7: partitions follow the publisher.
# Trigger: a publication lists an intermediate parent instead of its root, and then turns publish_via_partition_root off and on again.
#   VARIANT=stale has no subscriber-only column, and lists the leaf afterwards. CONTROL=1 lists the intermediate parent from the start.
# Expected: the subscriber's root keeps its subscriber-only values, and has the publisher's rows, or the subscription stops with repair SQL that works.
# Actual: the parent is renamed to NAME_retired_N and detached with its leaves, and an ordinary table replaces it. The root loses the
#   subscriber-only values. Once the leaf is listed, the root returns stale rows while wait and verify exit with 0.
# Cause: not located; the applier takes the former member for another table of the same name when it becomes a target again.
. "$(dirname "$0")/../lib.sh"
start_servers
query_both "CREATE TABLE event (id int PRIMARY KEY, amount int) PARTITION BY RANGE (id);
  CREATE TABLE year_1 PARTITION OF event FOR VALUES FROM (0) TO (20) PARTITION BY RANGE (id); CREATE TABLE day_1 PARTITION OF year_1 FOR VALUES FROM (0) TO (10)"
initial_table=event expected="1|2|local"
! is_control || initial_table=year_1
query_publisher "INSERT INTO event VALUES (1, 1)" "CREATE PUBLICATION p FOR TABLE $initial_table WITH (publish_via_partition_root)" || fail_setup "publication"
start_replication
clauses=("TABLE year_1" "(publish_via_partition_root = false)" "(publish_via_partition_root = true)")
if [ "${VARIANT:-}" = stale ]; then
  clauses+=("TABLE day_1") expected="1|2"
else
  query_subscriber "ALTER TABLE event ADD note text; UPDATE event SET note = 'local'" || fail_setup "subscriber-only column"
fi
for clause in "${clauses[@]}"; do
  query_publisher "ALTER PUBLICATION p SET $clause" || fail_setup "$clause"
  if ! wait_for_subscriber 20; then
    query_subscriber "$("$PGFANOUT" status s --json | jq -r '[.. | .repair_sql? // empty][0]')"
    wait_for_subscriber 30 || record_fault "stopped after the repair SQL for SET $clause: $(print_status)"
    exit_with_result
  fi
done
query_publisher "UPDATE event SET amount = 2" && wait_for_subscriber 20 || record_fault "stopped: $(print_status)"
actual=$(query_subscriber "TABLE event")
[ "$actual" = "$expected" ] || record_fault "event: expected $expected, actual $actual"
exit_with_result
