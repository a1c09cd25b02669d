#!/usr/bin/env bash
# Promise: P2: every snapshot is a prefix of whole transactions.
# Trigger: Hold a REPEATABLE READ snapshot on the subscriber across a replicated TRUNCATE and reload, then read the table.
# Expected: the snapshot has the old rows, as with DELETE (the control), or the reader fails.
# Actual: it has the old total and no rows, a state that no commit produced. A reader of the publisher has the same anomaly.
# Cause: internal/apply/target/truncate.go:23 replays TRUNCATE as TRUNCATE, which is not MVCC-safe.
. "$(dirname "$0")/../lib.sh"
start_servers
query_both "CREATE TABLE items (id int PRIMARY KEY, amount int)" "CREATE TABLE totals (id int PRIMARY KEY, item_count int)"
set_up_publisher "INSERT INTO items SELECT generate_series(1, 3), 1" "INSERT INTO totals VALUES (1, 3)" "CREATE PUBLICATION p FOR TABLE items, totals"
start_replication
mkfifo reader.in; query_subscriber <reader.in >reader.out 2>reader.log & reader_pid=$!
exec 7>reader.in
echo "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT item_count FROM totals;" >&7
wait_until 20 test -s reader.out || fail_setup "the reader has no snapshot"
if is_control; then removal_sql="DELETE FROM items"; else removal_sql="TRUNCATE items"; fi
set_up_publisher "BEGIN; $removal_sql; INSERT INTO items SELECT generate_series(1, 5), 1; UPDATE totals SET item_count = 5; COMMIT"
wait_for_subscriber 20 # A fix may delay the transaction until the reader ends.
echo "SELECT count(*) FROM items; COMMIT;" >&7; exec 7>&-
wait "$reader_pid" || { echo "the reader failed explicitly: $(cat reader.log)"; exit_with_result; }
{ read -r item_count; read -r row_count; } <reader.out
[ "$item_count" = "$row_count" ] || record_fault "one snapshot has item_count = $item_count and $row_count rows of items"
exit_with_result
