#!/usr/bin/env bash
# Promise: D1 (renames follow), I1.
# Trigger: `resync` skips an exchange of two column names. VARIANT=restore first dumps and restores the subscriber.
#   VARIANT=none uses schema_changes = "none" for the resync. CONTROL=1 applies the exchange before the resync.
# Effect: the table's rows are correct, but the subscriber's view silently reads the other column. `wait` succeeds.
# Cause: reconcileTables (internal/apply/alter/reconcile.go) looks for missed renames only in tables that the copy could not map by name,
#   and all published names exist after an exchange. A restore also invalidates the rows of pgfanout.replicated_columns.
. "$(dirname "$0")/../lib.sh"
start_servers
query_both "CREATE TABLE location (id int PRIMARY KEY, latitude int, longitude int)" "CREATE VIEW latitudes AS SELECT latitude FROM location"
query_publisher "INSERT INTO location VALUES (1, 10, 20)" "CREATE PUBLICATION p FOR TABLE location"
start_replication
stop_applier
[ "${VARIANT:-}" != restore ] || restore_subscriber
query_publisher "ALTER TABLE location RENAME latitude TO former; ALTER TABLE location RENAME longitude TO latitude;
  ALTER TABLE location RENAME former TO longitude" || fail_setup "exchange of names"
! is_control || { start_applier; wait_for_subscriber 20 || fail_setup "stream of the exchange"; stop_applier; }
[ "${VARIANT:-}" != none ] || echo 'schema_changes = "none"' >>pgfanout.toml
"$PGFANOUT" resync s || fail_setup resync
start_applier
exit_if_blocked
expected=$(query_publisher "TABLE latitudes") actual=$(query_subscriber "TABLE latitudes")
[ "$actual" = "$expected" ] || record_fault "view latitudes: expected $expected, actual $actual; $(print_status)"
"$PGFANOUT" verify s >verify.log 2>&1; echo "verify: exit code $?"
"$PGFANOUT" verify s --schema; echo "verify --schema: exit code $?"
exit_with_result
