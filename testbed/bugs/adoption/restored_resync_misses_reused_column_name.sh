#!/usr/bin/env bash
# Promise: D4 (DDL that changes the meaning of local objects stops), D1 (renames follow).
# Trigger: a subscriber is restored from a dump and resynced. In the skipped range, the publisher has renamed a column and added another under its name.
#   VARIANT=renamed gives that name to an existing column instead. CONTROL=1 omits the restore.
#   With VARIANT=old_dump, release 0.4.0 runs until the dump.
# Effect: a view of the subscriber permanently reads another column than the publisher's same view, and `wait` and `verify` succeed.
# Cause: requireNoRestoredRename (internal/apply/alter/occupiednames.go) suspects only the columns whose names are no longer published, and
#   checkRestoredOrder (internal/apply/missedrenames.go) only a permutation of names.
. "$(dirname "$0")/../lib.sh"
start_servers
query_both "CREATE TABLE item (id int PRIMARY KEY, price int, new_price int)" "CREATE VIEW prices AS SELECT price FROM item"
query_publisher "INSERT INTO item VALUES (1, 10, 20)" "CREATE PUBLICATION p FOR TABLE item"
current_binary=$PGFANOUT
[[ ${VARIANT:-} != old_dump ]] || PGFANOUT=${PGFANOUT_0_4_0:?}
start_replication
stop_applier
[ "$PGFANOUT" = "$current_binary" ] || { stop_relay; PGFANOUT=$current_binary; start_relay; }
is_control || restore_subscriber
reuse_sql="ALTER TABLE item ADD price int DEFAULT 20"; [ "${VARIANT:-}" != renamed ] || reuse_sql="ALTER TABLE item RENAME new_price TO price"
query_publisher "ALTER TABLE item RENAME price TO former_price" "$reuse_sql"
"$PGFANOUT" resync s || fail_setup "resync"
start_applier
wait_until 30 has_settled || fail_setup "neither current nor blocked"
repair_sql=$(get_status_field failure.repair_sql)
[ "$repair_sql" = null ] || { echo "repair SQL: $repair_sql"; query_subscriber "$repair_sql"; }
wait_for_subscriber 20 || { echo "explicit stop: $(print_status)"; exit_with_result; }
actual=$(query_subscriber "TABLE prices")
[ "$actual" = 10 ] || record_fault "view prices: expected 10, actual $actual; $(print_status)"
exit_with_result
