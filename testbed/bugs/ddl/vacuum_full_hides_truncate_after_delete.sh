#!/bin/bash
# Promise: D10: a table that is truncated on the subscriber makes the subscription blocked, and fails wait.
# Trigger: just after the stream has deleted one row, the subscriber runs TRUNCATE and VACUUM (FULL, ANALYZE). CONTROL=1 omits FULL.
# Expected: blocked, or a copy that wait awaits.
# Actual: streaming, and wait succeeds, with 0 of 999 rows.
# Cause: was_truncated (store/functions/table_files.sql) accepts an empty rewritten table with an index if has_recent_deletes is set.
. "$(dirname "$0")/../lib.sh"
start_servers
for table in item_1 item_2 item_3; do
  query_both "CREATE TABLE $table (id int PRIMARY KEY)"
  query_publisher "INSERT INTO $table SELECT generate_series(1, 1000)" || fail_setup "rows"
done
query_publisher "CREATE PUBLICATION p FOR TABLE item_1, item_2, item_3" || fail_setup "publication"
vacuum_options="FULL, ANALYZE"
! is_control || vacuum_options=ANALYZE
start_replication
for table in item_1 item_2 item_3; do # a check between the statements finds the TRUNCATE
  wait_until 30 has_result "$SUBSCRIBER_PORT" "SELECT count(*) FROM pgfanout.leaf_files WHERE has_rows" 3 || fail_setup "no check has read the tables"
  query_publisher "DELETE FROM $table WHERE id = 1"
  wait_until 10 has_result "$SUBSCRIBER_PORT" "SELECT count(*) FROM $table" 999 || fail_setup "DELETE"
  query_subscriber "TRUNCATE $table" "VACUUM ($vacuum_options) $table" || fail_setup "TRUNCATE"
  if ! wait_until 10 has_state blocked && wait_for_subscriber 5 && ! has_result "$SUBSCRIBER_PORT" "SELECT count(*) FROM $table" 999; then
    record_fault "wait succeeded with $(query_subscriber "SELECT count(*) FROM $table") of 999 rows in $table"; break
  fi
  "$PGFANOUT" resync s --table "$table" >resync.log 2>&1 && wait_until 30 wait_for_subscriber 5 || fail_setup "resync"
done
exit_with_result
