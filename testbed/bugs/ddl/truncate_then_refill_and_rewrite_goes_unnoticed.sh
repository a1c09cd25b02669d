#!/usr/bin/env bash
# Promise: D10: a table that is truncated on the subscriber makes the subscription blocked, and fails wait.
# Trigger: between two checks the subscriber truncates a table, inserts a row and runs VACUUM FULL. CONTROL=1 omits VACUUM FULL.
#   VARIANT=alter rewrites the table with ALTER TABLE instead.
# Expected: blocked, or a copy that wait awaits.
# Actual: streaming, and wait succeeds, with 1 of 1000 rows.
# Cause: was_truncated (store/functions/table_files.sql) sees only the file of the rewrite, whose row is older than that file.
. "$(dirname "$0")/../lib.sh"
start_servers
query_both "CREATE TABLE item (id int PRIMARY KEY, amount int)"
set_up_publisher "INSERT INTO item SELECT generate_series(1, 1000)" "CREATE PUBLICATION p FOR TABLE item"
start_replication
wait_until 30 has_result "$SUBSCRIBER_PORT" "SELECT has_rows FROM pgfanout.leaf_files" t || fail_setup "no check has read the table"
stop_applier
set_up_subscriber "TRUNCATE item" "INSERT INTO item VALUES (1)"
if [ "${VARIANT:-}" = alter ]; then REWRITE_SQL="ALTER TABLE item ALTER amount TYPE bigint"; else REWRITE_SQL="VACUUM FULL item"; fi
is_control || set_up_subscriber "$REWRITE_SQL"
start_applier
accept_explicit_stop
expect_equal_rows "SELECT count(*) FROM item"
exit_with_result
