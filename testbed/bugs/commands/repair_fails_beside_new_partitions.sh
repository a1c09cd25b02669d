#!/usr/bin/env bash
# Promise: K1, K7: repair exits with 1 only if a table may still differ, and then names a remedy that works.
# Trigger: the backlog creates a partition, which is published as a leaf, or with VARIANT=root by its root. CONTROL=1 creates none.
# Expected: repair succeeds. It may skip a root, which resync --table then corrects.
# Actual: it exits with 1 for the new leaf, and so never succeeds while partitions are created continuously.
# Cause: repairRows (cli/repair.go) counts a table that does not exist at the subscriber's position as one that may differ.
. "$(dirname "$0")/../lib.sh"
start_servers
is_via_root=false; [ "${VARIANT:-}" != root ] || is_via_root=true
query_publisher "CREATE TABLE parcel (id int PRIMARY KEY); CREATE TABLE event (id int PRIMARY KEY) PARTITION BY LIST (id); CREATE TABLE event_0 PARTITION OF event FOR VALUES IN (0);
  INSERT INTO parcel VALUES (1); INSERT INTO event VALUES (0); CREATE PUBLICATION p FOR TABLE parcel, event WITH (publish_via_partition_root = $is_via_root)"
start_replication
stop_applier
query_subscriber "DELETE FROM parcel; DELETE FROM event"
is_control || query_publisher "CREATE TABLE event_1 PARTITION OF event FOR VALUES IN (1)" "INSERT INTO event VALUES (1)"
if ! "$PGFANOUT" repair s; then
  "$is_via_root" && "$PGFANOUT" resync s --table event || record_fault "repair failed"
fi
start_applier
wait_for_subscriber 30 && "$PGFANOUT" verify s || record_fault "rows still differ"
exit_with_result
