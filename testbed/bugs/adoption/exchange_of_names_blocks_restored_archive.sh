#!/usr/bin/env bash
# Promise: D1 (renames follow without a stop).
# Trigger: a subscriber of a publication with publish = 'insert, update' is dumped and restored. After its applier has started, only the publisher
#   exchanges two column names. VARIANT=updated first replicates an UPDATE. CONTROL=1 omits the restore.
# Effect: the subscription is blocked.
# Cause: recordColumns (internal/apply/alter/unrecordedcolumns.go) marks the columns as matched by name, so an exchange needs a copy,
#   which this publication does not permit automatically.
. "$(dirname "$0")/../lib.sh"
start_servers
query_both "CREATE TABLE location (id int PRIMARY KEY, latitude int, longitude int)"
query_publisher "INSERT INTO location VALUES (1, 10, 20)" "CREATE PUBLICATION p FOR TABLE location WITH (publish = 'insert, update')"
start_replication
stop_applier
is_control || restore_subscriber
start_applier
[ "${VARIANT:-}" != updated ] || query_publisher "UPDATE location SET latitude = 11"
wait_for_subscriber 20 || fail_setup "start of the applier"
query_publisher "ALTER TABLE location RENAME latitude TO former; ALTER TABLE location RENAME longitude TO latitude;
  ALTER TABLE location RENAME former TO longitude" || fail_setup "exchange of names"
wait_until 25 has_settled || fail_setup "neither current nor blocked"
wait_for_subscriber 8 || { record_fault "stopped: $(print_status); repair SQL: $(get_status_field failure.repair_sql)"; exit_with_result; }
query="SELECT latitude, longitude FROM location"
expected=$(query_publisher "$query") actual=$(query_subscriber "$query")
[ "$actual" = "$expected" ] || record_fault "$query: expected $expected, actual $actual"
exit_with_result
