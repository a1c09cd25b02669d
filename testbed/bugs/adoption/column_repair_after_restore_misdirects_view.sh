#!/usr/bin/env bash
# Promise: D12 (DDL that the subscriber already has is skipped), D4 (local objects keep their meaning).
# Trigger: between the dump and restore of a subscriber and its first applier, both servers rename a column and give its name to another one.
#   VARIANT=added gives the name to a new column, and forbids a stop. CONTROL=1 omits the restore.
# Effect: the subscription stops. After the repair SQL the table is correct, but a view permanently reads the wrong columns, and `wait` succeeds.
# Cause: in a copy, ListOccupiedRenames (internal/apply/ddl/occupiednames.go) takes the renamed column without a record for a subscriber-only one.
. "$(dirname "$0")/../lib.sh"
# repair_or_record_stop runs the repair SQL of a stop, and ends the script if the subscription stays stopped. Each variant forbids that.
repair_or_record_stop() {
  wait_until 25 has_settled || fail_setup "neither current nor blocked"
  local repair_sql; repair_sql=$(get_status_field failure.repair_sql)
  [ "$repair_sql" = null ] || { echo "repair SQL: $repair_sql"; query_subscriber "$repair_sql"; }
  ! wait_for_subscriber 20 || return 0
  echo "explicit stop: $(print_status)"
  [ -z "${VARIANT:-}" ] || record_fault "the subscription stops at DDL that the subscriber already has"
  exit_with_result
}
start_servers
query_both "CREATE TABLE item (id int PRIMARY KEY, price int, new_price int)" "CREATE VIEW prices AS TABLE item"
query_publisher "INSERT INTO item VALUES (1, 10, 20)" "CREATE PUBLICATION p FOR TABLE item"
start_replication
stop_applier
is_control || restore_subscriber
reuse_sql="ALTER TABLE item RENAME new_price TO price"; [ "${VARIANT:-}" != added ] || reuse_sql="ALTER TABLE item ADD price int"
query_both "ALTER TABLE item RENAME price TO former_price" "$reuse_sql"
wait_until 20 has_relay_reached_lsn "$(query_publisher "SELECT pg_current_wal_lsn()")" || fail_setup "the relay lacks the migration"
start_applier
repair_or_record_stop
actual=$(query_subscriber "TABLE prices")
[ "$actual" = "1|10|20" ] || record_fault "view prices: expected 1|10|20, actual $actual; $(print_status)"
[ "${VARIANT:-}" != added ] || exit_with_result
query_publisher "UPDATE item SET price = 21" "ALTER TABLE item RENAME price TO amount" "INSERT INTO item VALUES (2, 30, 40)"
wait_for_subscriber 60 && has_result "$SUBSCRIBER_PORT" "SELECT array_agg(prices ORDER BY id) = ARRAY[(1, 10, 21), (2, 30, 40)]::prices[] FROM prices" t ||
  record_fault "view prices after later changes: $(query_subscriber "TABLE prices"); $(print_status)"
exit_with_result
