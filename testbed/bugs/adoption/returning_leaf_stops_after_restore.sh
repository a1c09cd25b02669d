#!/bin/bash
# Promise: C1: a table that enters the slice is copied automatically.
# Trigger: a leaf leaves the publication, the subscriber is restored from a dump, and the leaf returns. CONTROL=1 restores it before the leaf leaves.
# Expected: the copy completes, because the subscriber has written no row of its own.
# Actual: it needs resync --table.
# Cause: pgfanout.has_later_rows compares the xmin of each row with the retirement, and a restore gives all rows new ones.
. "$(dirname "$0")/../lib.sh"
restore_running_subscriber() {
  require_subscriber
  stop_applier
  "$PG_BIN/pg_dump" "$(format_dsn "$SUBSCRIBER_PORT")" >dump.sql || fail_setup "pg_dump"
  set_up_subscriber "SET client_min_messages = warning" "DROP SCHEMA pgfanout, pgfanout_executors CASCADE; DROP TABLE event"
  query_subscriber <dump.sql >/dev/null || fail_setup "restore"
  start_applier
}
start_servers
query_both "CREATE TABLE event (id int PRIMARY KEY, note text) PARTITION BY LIST (id); CREATE TABLE low PARTITION OF event FOR VALUES IN (1);
  CREATE TABLE high PARTITION OF event FOR VALUES IN (2)"
set_up_publisher "INSERT INTO event VALUES (1, 'a'), (2, 'b')" "CREATE PUBLICATION p FOR TABLE event WITH (publish_via_partition_root)"
start_replication
! is_control || restore_running_subscriber
set_up_publisher "ALTER PUBLICATION p SET TABLE low"
is_control || restore_running_subscriber
set_up_publisher "UPDATE event SET note = 'c'" "ALTER PUBLICATION p SET TABLE low, high"
expect_no_stop
exit_with_result
