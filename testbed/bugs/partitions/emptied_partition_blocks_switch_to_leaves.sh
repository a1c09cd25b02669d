#!/usr/bin/env bash
# Promise: C1, D7. Tables that enter the slice are copied automatically, and partitions follow.
# Trigger: below a published root, a partition is dropped, and a late row of its range goes to the default partition.
#   Then publish_via_partition_root is turned off.
# Expected: the leaves are copied.
# Actual: blocked with copy_rejected, "violates partition constraint", without repair SQL. resync --table does not resume it.
# Cause: the emptied partition stays attached on the subscriber, and the switch to the leaves does not detach it.
. "$(dirname "$0")/../lib.sh"
start_servers
query_both "CREATE TABLE events (id int PRIMARY KEY) PARTITION BY RANGE (id)" "CREATE TABLE events_1 PARTITION OF events FOR VALUES FROM (0) TO (10)" \
  "CREATE TABLE events_default PARTITION OF events DEFAULT"
query_publisher "INSERT INTO events VALUES (1), (11)" "CREATE PUBLICATION p FOR TABLE events WITH (publish_via_partition_root)"
start_replication
is_control || query_publisher "DROP TABLE events_1"
query_publisher "INSERT INTO events VALUES (2)"
wait_for_subscriber 10 || fail_setup "DROP TABLE"
query_publisher "ALTER PUBLICATION p SET (publish_via_partition_root = false)"
if ! wait_for_subscriber 8; then
  record_fault "$(print_status)"
  "$PGFANOUT" resync s --table public.events_default >/dev/null
  wait_for_subscriber 5 || record_fault "after resync --table: $(get_status_field state)"
  "$PGFANOUT" resync s >/dev/null
  wait_for_subscriber 6 || record_fault "after resync: $(print_status)"
fi
ids_sql="SELECT array_agg(id ORDER BY id) FROM events"
has_result "$SUBSCRIBER_PORT" "$ids_sql" "$(query_publisher "$ids_sql")" || record_fault "ids: expected $(query_publisher "$ids_sql"), actual $(query_subscriber "$ids_sql")"
exit_with_result
