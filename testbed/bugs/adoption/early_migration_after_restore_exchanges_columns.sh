#!/usr/bin/env bash
# Promise: D12 (DDL that the subscriber already has is skipped), P1.
# Trigger: between the dump and restore of a subscriber and its first applier, a migration exchanges two column names there. The publisher gets it after
#   the applier has started. VARIANT=reuse renames a column and adds one with the former name. CONTROL=1 omits the restore.
# Effect: the applier repeats the exchange without a stop or a copy, so all rows have exchanged values, and `wait` succeeds.
#   The variant stops, and its repair SQL leaves the renamed column NULL.
# Cause: recordColumns (internal/apply/unrecordedcolumns.go) matches columns by name, and RenameColumns then trusts those records instead of copying.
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
start_servers
query_both "CREATE TABLE location (id int PRIMARY KEY, latitude int, longitude int)"
query_publisher "INSERT INTO location VALUES (1, 10, 20)" "CREATE PUBLICATION p FOR TABLE location"
start_replication
stop_applier
is_control || restore_subscriber
migration="ALTER TABLE location RENAME latitude TO former; ALTER TABLE location RENAME longitude TO latitude; ALTER TABLE location RENAME former TO longitude"
query="SELECT latitude, longitude FROM location"
[ "${VARIANT:-}" != reuse ] || migration="ALTER TABLE location RENAME latitude TO former; ALTER TABLE location ADD latitude int" query="SELECT former, latitude FROM location"
query_subscriber "$migration" || fail_setup "migration on the subscriber"
start_applier
wait_for_subscriber 20 || fail_setup "start of the applier"
query_publisher "$migration" || fail_setup "migration on the publisher"
apply_repair_sql
expected=$(query_publisher "$query") actual=$(query_subscriber "$query")
[ "$actual" = "$expected" ] || record_fault "$query: expected $expected, actual $actual; $(print_status)"
exit_with_result
