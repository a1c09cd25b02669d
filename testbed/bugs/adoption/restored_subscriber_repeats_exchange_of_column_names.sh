#!/usr/bin/env bash
# Promise: D12 (DDL that the subscriber already has is skipped), D4 (local objects keep their meaning).
# Trigger: between the dump and restore of a subscriber and its first applier, both servers exchange the names of two columns. CONTROL=1 omits the restore.
#   With VARIANT=old_dump, release 0.4.0 runs until the dump.
# Effect: a view of the subscriber permanently reads each column in place of the other, and `wait` and `verify` succeed.
# Cause: without valid column records, the applier matches the columns by the names before the exchange, and exchanges them again.
. "$(dirname "$0")/../lib.sh"
start_servers
query_both "CREATE TABLE item (id int PRIMARY KEY, price int, new_price int)" "CREATE VIEW prices AS TABLE item"
query_publisher "INSERT INTO item VALUES (1, 10, 20)" "CREATE PUBLICATION p FOR TABLE item"
current_binary=$PGFANOUT
[[ ${VARIANT:-} != old_dump ]] || PGFANOUT=${PGFANOUT_0_4_0:?}
start_replication
stop_applier
[ "$PGFANOUT" = "$current_binary" ] || { stop_relay; PGFANOUT=$current_binary; start_relay; }
is_control || restore_subscriber
query_both "ALTER TABLE item RENAME price TO former_price" "ALTER TABLE item RENAME new_price TO price" "ALTER TABLE item RENAME former_price TO new_price"
query_publisher "UPDATE item SET price = price + 1, new_price = new_price + 1"
start_applier
wait_until 30 has_settled || fail_setup "neither current nor blocked"
wait_for_subscriber 5 || { echo "explicit stop: $(print_status)"; exit_with_result; }
"$PGFANOUT" verify s
actual=$(query_subscriber "TABLE prices")
[ "$actual" = "1|11|21" ] || record_fault "view prices: expected 1|11|21, actual $actual; $(print_status)"
exit_with_result
