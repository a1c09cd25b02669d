#!/bin/bash
# Promise: a table that enters the slice is copied automatically, unless subscriber-only data could be deleted (docs/compatibility.md).
# Trigger: the operator has created the subscriber's partition tree. publish_via_partition_root is turned on. CONTROL=1 lets the applier create the tree.
# Actual: blocked with "it is not empty on the subscriber", although the subscription has written every row.
# Cause: selectGuard (apply/copier/policy.go) counts the rows below a provided root that was never a target as foreign.
. "$(dirname "$0")/../lib.sh"
start_servers
tree_sql="CREATE TABLE event (id int PRIMARY KEY) PARTITION BY RANGE (id); CREATE TABLE day_1 PARTITION OF event FOR VALUES FROM (10) TO (20);
  CREATE TABLE day_2 PARTITION OF event FOR VALUES FROM (20) TO (30)"
is_control || query_subscriber "$tree_sql"
query_publisher "$tree_sql" "INSERT INTO event VALUES (10), (20)" "CREATE PUBLICATION p FOR TABLE event"
start_replication
query_publisher "ALTER PUBLICATION p SET (publish_via_partition_root)" "INSERT INTO event VALUES (11)"
if ! wait_for_subscriber 20; then
  record_fault "stopped: $(print_status)"
  "$PGFANOUT" resync s --table public.event >resync.log 2>&1; wait_for_subscriber 30 && echo "resync --table resumes it"
fi
has_result "$SUBSCRIBER_PORT" "SELECT array_agg(id ORDER BY id) FROM event" "{10,11,20}" || record_fault "event differs from the publisher's"
exit_with_result
