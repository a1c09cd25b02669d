#!/usr/bin/env bash
# Promise: C1, D7, D15: a table that enters the slice is copied automatically, unless it was written on the subscriber.
# Trigger: publish_via_partition_root is turned on for a tree with a default partition. A partition with subpartitions is detached
#   and attached again, and the option is turned off. CONTROL=1 omits the DETACH and ATTACH.
# Expected: the subscription continues with the publisher's rows.
# Actual: it is blocked with "it has rows that were written on the subscriber", although only the applier has written there.
# Cause (inferred): detachRestrictiveMember (apply/alter/emptiedmembers.go) detaches the emptied subtree. After its attachment, the
#   applier's own rows in the retired leaf count as local writes.
. "$(dirname "$0")/../lib.sh"
start_servers
query_publisher "CREATE TABLE parcel (id int PRIMARY KEY, weight int) PARTITION BY RANGE (id); CREATE TABLE parcel_default PARTITION OF parcel DEFAULT;
  CREATE TABLE parcel_1 PARTITION OF parcel FOR VALUES FROM (0) TO (20) PARTITION BY RANGE (id);
  CREATE TABLE parcel_1_1 PARTITION OF parcel_1 FOR VALUES FROM (0) TO (10); INSERT INTO parcel VALUES (30, 30); CREATE PUBLICATION p FOR TABLE parcel"
start_replication
run_migration() {
  query_publisher "$1" || fail_setup "$1"
  wait_for_subscriber 10 || { record_fault "$1 stops the subscription: $(print_status)"; exit_with_result; }
}
run_migration "ALTER PUBLICATION p SET (publish_via_partition_root = true)"
run_migration "INSERT INTO parcel VALUES (1, 1)"
if ! is_control; then
  run_migration "ALTER TABLE parcel DETACH PARTITION parcel_1"
  run_migration "ALTER TABLE parcel ATTACH PARTITION parcel_1 FOR VALUES FROM (0) TO (20)"
fi
run_migration "ALTER PUBLICATION p SET (publish_via_partition_root = false)"
has_result "$SUBSCRIBER_PORT" "SELECT array_agg(id ORDER BY id) FROM parcel" "{1,30}" || record_fault "the rows of parcel differ"
exit_with_result
