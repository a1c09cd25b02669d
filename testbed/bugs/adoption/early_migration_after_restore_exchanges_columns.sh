#!/usr/bin/env bash
# Promise: D12 (DDL that the subscriber already has is skipped), P1.
# Trigger: between the dump and restore of a subscriber and its first applier, a migration exchanges two column names there. The publisher gets it after
#   the applier has started. VARIANT=reuse renames a column and adds one with the former name. CONTROL=1 omits the restore.
# Effect: the applier repeats the exchange without a stop or a copy, so all rows have exchanged values, and `wait` succeeds.
#   The variant stops, and its repair SQL leaves the renamed column NULL.
# Cause: recordColumns (internal/apply/alter/unrecordedcolumns.go) matches columns by name, and RenameColumns then trusts those records instead of copying.
. "$(dirname "$0")/../lib.sh"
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
