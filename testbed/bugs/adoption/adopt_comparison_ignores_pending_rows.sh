#!/usr/bin/env bash
# Promise: P1, A1 (journal/bugs/adopt-unproven-lsn.md: the subscriber must have the rows of --lsn).
# Trigger: a restored dump is adopted with an LSN after an UPDATE of a TOAST value that it lacks, and the row's key changes later.
# Expected: `adopt` refuses, as it does without the key change (the control).
# Actual: `adopt` and `wait` exit with 0, and the UPDATE never arrives.
# Cause: internal/cli/adopt/ownership.go, compareRows, accepts a result without differences, although verify.CompareAt compares only
#   the existence of some rows with a pending change.
. "$(dirname "$0")/../lib.sh"
start_servers
query_publisher "CREATE TABLE orders (id int PRIMARY KEY, document text)" "ALTER TABLE orders ALTER document SET STORAGE EXTERNAL" \
  "INSERT INTO orders VALUES (1, repeat('a', 9000))" "CREATE PUBLICATION p FOR TABLE orders"
write_config; start_relay
wait_until 30 is_relay_streaming 2>/dev/null || fail_setup relay
"$PG_BIN/pg_dump" -t orders "$(format_dsn "$PUBLISHER_PORT")" | query_subscriber >/dev/null || fail_setup "restore the dump"
query_publisher "UPDATE orders SET document = repeat('b', 9000)"
LSN=$(query_publisher "SELECT pg_current_wal_lsn()")
is_control || query_publisher "UPDATE orders SET id = 2"

run_command adopt s --lsn "$LSN" || exit_with_result
start_applier
run_command wait --timeout 20s && expect_equal_rows "SELECT id, left(document, 1) FROM orders"
exit_with_result
