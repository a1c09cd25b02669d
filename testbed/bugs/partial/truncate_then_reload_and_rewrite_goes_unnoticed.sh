#!/usr/bin/env bash
# Promise: D10: a table that is truncated on the subscriber makes the subscription blocked, and fails wait.
# Trigger: between two checks the subscriber truncates a table, inserts as many other rows and runs VACUUM FULL. CONTROL=1 omits VACUUM FULL.
# Expected: blocked.
# Actual: streaming, and wait succeeds, with none of the 1000 rows.
# Cause: was_truncated (store/functions/table_files.sql) sees only the file of the rewrite, whose rows are older than that file, and as many as before.
. "$(dirname "$0")/../known/lib.sh"
start_servers
query_both "CREATE TABLE item (id int PRIMARY KEY, amount int)"
set_up_publisher "INSERT INTO item SELECT generate_series(1, 1000)" "CREATE PUBLICATION p FOR TABLE item"
start_replication
wait_until 30 has_result "$SUBSCRIBER_PORT" "SELECT has_rows FROM pgfanout.table_files" t || fail_setup "no check has read the table"
stop_applier
set_up_subscriber "TRUNCATE item" "INSERT INTO item SELECT generate_series(1001, 2000)"
is_control || set_up_subscriber "VACUUM FULL item"
start_applier
accept_explicit_stop
expect_equal_rows "SELECT min(id) FROM item"
exit_with_result
