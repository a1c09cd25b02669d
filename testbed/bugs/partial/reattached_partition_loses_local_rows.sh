#!/usr/bin/env bash
# Promise: I2: rows that only the subscriber has are deleted only at the operator's command.
# Trigger: the subscriber detaches a partition that the subscription has filled, loads rows of its own and attaches it again.
#   The publisher truncates the table. CONTROL=1 loads and attaches a new table instead.
# Expected: the subscription stops, and the rows remain.
# Actual: the partition is emptied, and the state is streaming.
# Cause: find_local_partition (store/functions/local_partitions.sql) skips an accepted leaf, and the acceptance outlasts the attachment.
. "$(dirname "$0")/../known/lib.sh"
start_servers
set_up_publisher "CREATE TABLE event (id int PRIMARY KEY)" "INSERT INTO event VALUES (1)" "CREATE PUBLICATION p FOR TABLE event"
set_up_subscriber "CREATE TABLE event (id int PRIMARY KEY) PARTITION BY LIST (id)" "CREATE TABLE low PARTITION OF event FOR VALUES IN (1)"
start_replication
if is_control; then
  set_up_subscriber "CREATE TABLE archive (LIKE event)" "INSERT INTO archive VALUES (2)" "ALTER TABLE event ATTACH PARTITION archive FOR VALUES IN (2)"
else
  set_up_subscriber "ALTER TABLE event DETACH PARTITION low" "INSERT INTO low VALUES (2)" "ALTER TABLE event ATTACH PARTITION low FOR VALUES IN (1, 2)"
fi
set_up_publisher "TRUNCATE event"
wait_for_subscriber 10
expect_subscriber_rows "SELECT id FROM event WHERE id = 2" 2
exit_with_result
