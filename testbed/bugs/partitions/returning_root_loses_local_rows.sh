#!/bin/bash
# Promise: D15: a table that has left the slice and was then written on the subscriber returns only by resync --table.
# Trigger: the applier has created a published root as an ordinary table. The publication lists a nested leaf instead of that root, the
#   subscriber inserts a row into the root, and the root is published again. VARIANT=direct lists a direct partition, and CONTROL=1 an unrelated table.
# Expected: the subscription stops, and the row remains.
# Actual: the automatic copy deletes the row.
# Cause: retireTables (apply/alter/tablenames.go) does not retire a table above an unpublished parent, even if the subscriber's table has
#   no table of the slice below it. No change retires an unpublished parent either.
. "$(dirname "$0")/../lib.sh"
start_servers
query_publisher "CREATE TABLE event (id int PRIMARY KEY) PARTITION BY RANGE (id);
  CREATE TABLE year_1 PARTITION OF event FOR VALUES FROM (0) TO (20) PARTITION BY RANGE (id); CREATE TABLE day_1 PARTITION OF year_1 FOR VALUES FROM (0) TO (10);
  CREATE TABLE year_2 PARTITION OF event FOR VALUES FROM (20) TO (30)" "INSERT INTO event VALUES (1), (21)" "CREATE TABLE item (id int PRIMARY KEY)" \
  "CREATE PUBLICATION p FOR TABLE event WITH (publish_via_partition_root)" || fail_setup "schema"
listed_table=day_1
[ "${VARIANT:-}" != direct ] || listed_table=year_2
! is_control || listed_table=item
start_replication
query_publisher "ALTER PUBLICATION p SET TABLE $listed_table" && wait_for_subscriber 20 || fail_setup "narrower publication"
query_subscriber "INSERT INTO event VALUES (22)" || fail_setup "local row"
query_publisher "ALTER PUBLICATION p SET TABLE event" || fail_setup "wider publication"
wait_until 15 has_state blocked || record_fault "expected the state blocked, actual $(print_status)"
has_result "$SUBSCRIBER_PORT" "SELECT count(*) FROM event WHERE id = 22" 1 || record_fault "the local row 22 is deleted"
exit_with_result
