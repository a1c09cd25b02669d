#!/usr/bin/env bash
# Promise: L7, F4: an idle system writes nothing to any server, whatever the server's settings.
# Trigger: the subscriber has track_counts = off. CONTROL=1 leaves it on.
# Expected: the idle subscriber assigns no transaction ID.
# Actual: every check replaces a row of pgfanout.row_counts, several times a second.
# Cause: without statistics count_expected_rows (store/functions/row_counts.sql) is 0, so record_row_counts finds every record too low.
. "$(dirname "$0")/../lib.sh"
start_server publisher "$PUBLISHER_PORT"
start_server subscriber "$SUBSCRIBER_PORT" autovacuum=off "track_counts=$(is_control && echo on || echo off)"
query_both "CREATE TABLE item (id int PRIMARY KEY)"
query_publisher "INSERT INTO item SELECT generate_series(1, 100)" "CREATE PUBLICATION p FOR TABLE item" || fail_setup publication
start_replication
is_subscriber_idle() {
  local query="SELECT pg_snapshot_xmax(pg_current_snapshot())" next_xid; next_xid=$(query_subscriber "$query")
  sleep 6; has_result "$SUBSCRIBER_PORT" "$query" "$next_xid"
}
wait_until 20 is_subscriber_idle || record_fault "the idle subscriber keeps committing transactions"
exit_with_result
