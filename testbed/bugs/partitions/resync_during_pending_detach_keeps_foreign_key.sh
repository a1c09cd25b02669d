#!/bin/bash
# Promise: a removed partition is followed, and TRUNCATE works (docs/schema-changes.md, docs/compatibility.md).
# Trigger: a parent has a foreign key on both servers. A resync skips the first transaction of a DETACH CONCURRENTLY. After FINALIZE
# and DROP TABLE, the referenced table is truncated. CONTROL=1 omits the resync.
# Actual: blocked with "cannot truncate a table referenced in a foreign key constraint", without repair SQL.
# Cause: a copy has no FormerPartitions, so isLeavingSlice is false in tryDetach (apply/alter/detach.go), and the partition keeps the inherited key.
. "$(dirname "$0")/../lib.sh"
start_servers
query_both "CREATE TABLE event (id int PRIMARY KEY) PARTITION BY RANGE (id); CREATE TABLE day_1 PARTITION OF event FOR VALUES FROM (10) TO (20);
  CREATE TABLE day_2 PARTITION OF event FOR VALUES FROM (20) TO (30); CREATE TABLE other (id int PRIMARY KEY)"
query_publisher "INSERT INTO event VALUES (10), (20)" "CREATE PUBLICATION p FOR TABLE other, event"
query_publisher "INSERT INTO other VALUES (10), (20)"
query_both "ALTER TABLE event ADD FOREIGN KEY (id) REFERENCES other"
start_replication
stop_applier
start_detach
is_control || "$PGFANOUT" resync s >resync.log 2>&1 || fail_setup "resync"
start_applier
wait_for_subscriber 30 || fail_setup "copy"
query_publisher "ALTER TABLE event DETACH PARTITION day_1 FINALIZE" "DROP TABLE day_1" "TRUNCATE other, event" || fail_setup "FINALIZE"
wait_for_subscriber 15 || record_fault "stopped: $(print_status)"
has_result "$SUBSCRIBER_PORT" "SELECT count(*) FROM event" 0 || record_fault "event is not empty"
exit_with_result
