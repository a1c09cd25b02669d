#!/bin/bash
# Promise: D7: partitions follow, and valid DDL causes no false stop.
# Trigger: in one backlog, an empty table is created and attached below a published root, which is then unpublished. No row of it
#   is written. CONTROL=1 uses CREATE TABLE ... PARTITION OF.
# Expected: the subscription continues, because the subscriber has all rows.
# Actual: it is blocked with "the subscriber lacks its last changes" until resync --table.
# Cause: changesRowsByCopy (publication/canceledcopy.go) took each attached table to have rows.
. "$(dirname "$0")/../lib.sh"
start_servers
query_publisher "CREATE TABLE event (id int PRIMARY KEY) PARTITION BY RANGE (id); CREATE TABLE day_1 PARTITION OF event FOR VALUES FROM (0) TO (10)" \
  "INSERT INTO event VALUES (1)" "CREATE TABLE item (id int PRIMARY KEY)" "CREATE PUBLICATION p FOR TABLE event, item WITH (publish_via_partition_root)" || fail_setup "schema"
start_replication
stop_applier
if is_control; then query_publisher "CREATE TABLE day_2 PARTITION OF event FOR VALUES FROM (10) TO (20)"
else query_publisher "CREATE TABLE day_2 (LIKE event INCLUDING ALL)" "ALTER TABLE event ATTACH PARTITION day_2 FOR VALUES FROM (10) TO (20)"; fi
query_publisher "ALTER PUBLICATION p DROP TABLE event" "INSERT INTO item VALUES (1)" || fail_setup "removal"
start_applier
wait_for_subscriber 15 || record_fault "expected the state streaming, actual $(print_status)"
exit_with_result
