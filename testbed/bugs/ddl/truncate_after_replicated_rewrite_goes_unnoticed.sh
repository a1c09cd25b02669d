#!/usr/bin/env bash
# Promise: D10, I1: a table that is truncated on the subscriber makes the subscription blocked, and fails wait.
# Trigger: a TRUNCATE on the subscriber waits for the lock of a replicated ALTER COLUMN TYPE, and so directly follows its commit. A PREPARE stands for a
#   long rewrite. With VARIANT=reload the publisher truncates and refills the table instead. CONTROL=1 truncates 4 s after the commit.
#   A check of the applier can fall between the two commits, so there are up to three attempts.
# Expected: the subscription is blocked.
# Actual: the table is empty, the subscription is streaming, and wait exits with 0. verify finds the missing rows.
# Cause: a row of pgfanout.file_changes does not name the accepted files, so check_table_files (internal/apply/store/functions/table_files.sql)
#   accepts those that the table has at the next check.
. "$(dirname "$0")/../lib.sh"
start_servers
query_both "CREATE TABLE item (id int PRIMARY KEY, amount numeric)"
set_up_publisher "INSERT INTO item VALUES (1, 1)" "CREATE PUBLICATION p FOR TABLE item"
start_replication
for attempt in 1 2 3; do
  migration_sql="ALTER TABLE item ALTER amount TYPE numeric(10, $attempt) USING amount + 1"
  [ "${VARIANT:-}" != reload ] || migration_sql="TRUNCATE item; INSERT INTO item VALUES (1, $attempt)"
  set_up_publisher "BEGIN; $migration_sql; PREPARE TRANSACTION 'migration'"
  wait_until 20 has_result "$SUBSCRIBER_PORT" "SELECT gid FROM pg_prepared_xacts" migration || fail_setup "the subscriber lacks the prepared transaction"
  if is_control; then
    set_up_publisher "COMMIT PREPARED 'migration'"; require_subscriber; sleep 4
    set_up_subscriber "TRUNCATE item"
  else
    query_subscriber "TRUNCATE item" & truncate_pid=$!
    wait_until 20 has_result "$SUBSCRIBER_PORT" "SELECT wait_event_type FROM pg_stat_activity WHERE query = 'TRUNCATE item'" Lock || fail_setup "TRUNCATE does not wait"
    set_up_publisher "COMMIT PREPARED 'migration'"
    wait "$truncate_pid" || fail_setup TRUNCATE
  fi
  wait_until 6 has_state blocked || ! wait_for_subscriber 5 || expect_equal_rows "TABLE item"
  "$PGFANOUT" resync s --table public.item >/dev/null && wait_until 20 wait_for_subscriber 2 && "$PGFANOUT" verify s || fail_setup "resync --table"
  [ "$FAULT_COUNT" = 0 ] && ! is_control || break
done
exit_with_result
