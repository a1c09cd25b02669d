#!/bin/bash
# Promise: when publish_via_partition_root is turned off, emptied partitions are detached if another may need their ranges (docs/schema-changes.md).
# Trigger: a partition is removed below a published root. A late row of its range goes to the default partition, and a foreign key of both
# servers references it. Then publish_via_partition_root is turned off. CONTROL=1 omits the referencing row.
# Actual: blocked with "violates partition constraint", without repair SQL or a mention of the partition or the foreign key.
# Cause: the foreign key defers the detach of detachRemovedMember (apply/alter/emptiedmembers.go) until after the copy's rows, which need its range.
. "$(dirname "$0")/../lib.sh"
start_servers
query_both "CREATE TABLE event (id int PRIMARY KEY) PARTITION BY RANGE (id); CREATE TABLE day_1 PARTITION OF event FOR VALUES FROM (10) TO (20);
  CREATE TABLE day_2 PARTITION OF event FOR VALUES FROM (20) TO (30); CREATE TABLE other PARTITION OF event DEFAULT;
  CREATE TABLE remark (id int PRIMARY KEY REFERENCES event)"
query_publisher "INSERT INTO event VALUES (10), (20)" "CREATE PUBLICATION p FOR TABLE event, remark WITH (publish_via_partition_root)"
start_replication
query_publisher "ALTER TABLE event DETACH PARTITION day_1" "DROP TABLE day_1" "INSERT INTO event VALUES (11)"
is_control || query_publisher "INSERT INTO remark VALUES (11)"
wait_for_subscriber 20 || fail_setup "late row"
query_publisher "ALTER PUBLICATION p SET (publish_via_partition_root = false)" "INSERT INTO event VALUES (12)"
read_stop() { stop=$("$PGFANOUT" status s --json | jq -ec '.subscriptions[0] | select(.state == "blocked")'); }
if ! wait_for_subscriber 15 && wait_until 15 read_stop; then
  [[ $stop != *"foreign key"* ]] || query_subscriber "ALTER TABLE remark DROP CONSTRAINT remark_id_fkey"
  query_subscriber "$(jq -r '.failure.repair_sql // ""' <<<"$stop")"
  wait_for_subscriber 20 || record_fault "stopped without a working remedy: $(jq .error <<<"$stop")"
fi
has_result "$SUBSCRIBER_PORT" "SELECT array_agg(id ORDER BY id) FROM event" "{11,12,20}" || record_fault "event differs from the publisher's"
exit_with_result
