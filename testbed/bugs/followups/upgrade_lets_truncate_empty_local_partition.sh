#!/usr/bin/env bash
# Promise: I2, U1. TRUNCATE stops at a partition that the subscriber has attached with rows.
# Trigger: under release 0.3.0, one local transaction creates, fills and attaches an archive partition. After the upgrade the publisher
#   truncates the root. CONTROL=1 uses the new release throughout.
# Expected: the subscription stops, and the archived row remains.
# Actual: the row is deleted, and the state is streaming.
# Cause: internal/apply/store/migrations/006_local_rows.sql accepts every partition that was created and attached in one subtransaction,
#   also an operator's, whose name the publisher never had.
. "$(dirname "$0")/lib.sh"
start_servers
use_previous_release
query_both "CREATE TABLE event (id int PRIMARY KEY) PARTITION BY LIST (id)" "CREATE TABLE event_1 PARTITION OF event FOR VALUES IN (1)"
set_up_publisher "INSERT INTO event VALUES (1)" "CREATE PUBLICATION p FOR TABLE event WITH (publish_via_partition_root)"
start_processes
set_up_subscriber "BEGIN; CREATE TABLE archive (LIKE event INCLUDING ALL); INSERT INTO archive VALUES (0);
  ALTER TABLE event ATTACH PARTITION archive FOR VALUES IN (0); COMMIT"
upgrade_processes
set_up_publisher "TRUNCATE event"
exit_if_stopped
has_result "$SUBSCRIBER_PORT" "SELECT count(*) FROM archive" 1 || record_fault "the archived row is deleted; state: $(get_status_field state)"
exit_with_result
