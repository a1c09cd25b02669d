#!/usr/bin/env bash
# Promise: D12 (DDL that the subscriber already has is skipped), D4 (the repair SQL resumes), P1.
# Trigger: between a subscriber's dump and restore and its first applier, a migration runs on both servers: it renames a column, adds one with the former
#   name, and creates a view of both. CONTROL=1 omits the restore.
# Effect: the subscription stops, and the repair SQL renames the column with the replicated values away. No copy follows, so the column is NULL and `wait` succeeds.
# Cause: without records, ListOccupiedRenames (internal/apply/ddl/occupiednames.go) takes the renamed column for the subscriber's own.
. "$(dirname "$0")/../lib.sh"
restore_subscriber() {
  "$PG_BIN/pg_dump" -f dump.sql "$(format_dsn "$SUBSCRIBER_PORT")" &&
    "$PG_BIN/psql" -Xq "$(format_dsn "$SUBSCRIBER_PORT") dbname=template1" -c "DROP DATABASE postgres (FORCE)" -c "CREATE DATABASE postgres" &&
    query_subscriber <dump.sql >/dev/null || fail_setup "dump and restore"
}
has_settled() { wait_for_subscriber 1 || has_state blocked; }
# apply_repair_sql runs the repair SQL of a stop, and ends the script if the subscription stays stopped.
apply_repair_sql() {
  wait_until 25 has_settled || fail_setup "neither current nor blocked"
  local repair_sql; repair_sql=$(get_status_field failure.repair_sql)
  [ "$repair_sql" = null ] || { echo "repair SQL: $repair_sql"; query_subscriber "$repair_sql"; }
  wait_for_subscriber 20 || { echo "explicit stop: $(print_status)"; exit_with_result; }
}
has_relay_reached_lsn() { has_result "$PUBLISHER_PORT" "SELECT '$("$PGFANOUT" status --json | jq -r '.relays[0].end_lsn')'::pg_lsn >= '$1'" t; }
start_servers
query_both "CREATE TABLE item (id int PRIMARY KEY, price int)"
query_publisher "INSERT INTO item VALUES (1, 100)" "CREATE PUBLICATION p FOR TABLE item"
start_replication
stop_applier
is_control || restore_subscriber
query_both "ALTER TABLE item RENAME price TO former_price" "ALTER TABLE item ADD price int" "CREATE VIEW prices AS TABLE item"
wait_until 20 has_relay_reached_lsn "$(query_publisher "SELECT pg_current_wal_lsn()")" || fail_setup "the relay lacks the migration"
start_applier
apply_repair_sql
actual=$(query_subscriber "SELECT former_price FROM item")
[ "$actual" = 100 ] || record_fault "item.former_price: expected 100, actual '$actual'; $(print_status)"
exit_with_result
