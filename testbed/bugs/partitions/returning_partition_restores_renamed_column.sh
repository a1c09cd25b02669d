#!/usr/bin/env bash
# Promise: D1, D4, D7: renames and partitions follow, and no local object silently goes on reading a column that has been replaced.
# Trigger: below a published root with a default partition, a partition with a CHECK of its own is detached. A column is renamed in
#   both, and the partition is attached again. VARIANT=not_null renames a NOT NULL column, and VARIANT=exchange exchanges two names.
#   CONTROL=1 omits the CHECK.
# Expected: the subscriber's root and its view of the partition have the publisher's rows.
# Actual: the root silently gets the former name as a second column, and the view reads NULL from that. verify exits with 0.
# Cause: detachRestrictiveMember (apply/alter/emptiedmembers.go) detaches the emptied partition, which so misses the rename.
#   The attachment matches its columns by name, and takes the former one for a subscriber-only column.
. "$(dirname "$0")/../lib.sh"
start_servers
query_both "CREATE TABLE parcel (id int PRIMARY KEY, weight int $([ "${VARIANT:-}" != not_null ] || echo NOT NULL), volume int) PARTITION BY RANGE (id);
  CREATE TABLE parcel_1 PARTITION OF parcel FOR VALUES FROM (0) TO (10); CREATE TABLE parcel_default PARTITION OF parcel DEFAULT;
  CREATE VIEW report AS SELECT id, weight FROM parcel_1"
is_control || query_both "ALTER TABLE parcel_1 ADD CHECK (id < 10)"
query_publisher "INSERT INTO parcel VALUES (1, 2, 3), (11, 12, 13); CREATE PUBLICATION p FOR TABLE parcel WITH (publish_via_partition_root)"
start_replication
rename_column() { query_publisher "ALTER TABLE parcel RENAME $1 TO $2; ALTER TABLE parcel_1 RENAME $1 TO $2" || fail_setup rename; }
query_publisher "ALTER TABLE parcel DETACH PARTITION parcel_1"
rename_column weight grams
if [ "${VARIANT:-}" = exchange ]; then rename_column volume weight; rename_column grams volume; fi
query_publisher "ALTER TABLE parcel ATTACH PARTITION parcel_1 FOR VALUES FROM (0) TO (10)" "INSERT INTO parcel VALUES (4, 5, 6), (14, 15, 16)" || fail_setup attach
if ! wait_for_subscriber 10; then
  print_status
  get_status_field 'failure.repair_sql // ""' | query_subscriber
  wait_for_subscriber 10 || { record_fault "the subscription stays stopped: $(print_status)"; exit_with_result; }
fi
for relation in report parcel; do
  query="SELECT array_agg($relation ORDER BY id) FROM $relation"
  expected=$(query_publisher "$query") actual=$(query_subscriber "$query")
  [ "$expected" = "$actual" ] || record_fault "$relation has $actual instead of $expected"
done
exit_with_result
