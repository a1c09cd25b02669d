#!/usr/bin/env bash
# Promise: D4, D13 (a new column stops if the subscriber has its own values under that name), D1 (renames follow).
# Trigger: `resync` follows `adopt`, or with VARIANT=restore the restore of a subscriber's dump, as the runbook prescribes for an old one. Meanwhile the
#   publisher has renamed a column, and has added one with the name of a subscriber-only column. CONTROL=1 first applies one UPDATE.
#   VARIANT=rename restores too, and omits the new column.
# Effect: the copy silently overwrites the subscriber-only values, and a view of the renamed column returns stale values from then on.
# Cause: requireNoOverwrittenColumn (internal/apply/alter/retirement.go) and the renames of a resync need valid rows of pgfanout.replicated_columns.
#   Those have attnums but no names, so a restore invalidates them.
. "$(dirname "$0")/../lib.sh"
start_servers
query_both "CREATE TABLE t (id int PRIMARY KEY, price int)" "CREATE VIEW prices AS SELECT price FROM t"
query_publisher "INSERT INTO t VALUES (1, 100)" "CREATE PUBLICATION p FOR TABLE t"
query_subscriber "ALTER TABLE t ADD note text"
create_subscription
query_subscriber "UPDATE t SET note = 'local'"
if is_control; then start_applier; query_publisher "UPDATE t SET price = price"; wait_for_subscriber 30 || fail_setup "UPDATE"; stop_applier; fi
query_publisher "ALTER TABLE t RENAME price TO amount"
[ "${VARIANT:-}" = rename ] || query_publisher "ALTER TABLE t ADD note text DEFAULT 'publisher'"
"$PGFANOUT" resync s || fail_setup "resync"
start_applier
wait_until 30 has_settled || fail_setup "neither streaming nor blocked"
print_status
requests_rename() { [[ $(get_status_field error) = *"give that column the new name"* ]]; }
has_passed_rename() { ! requests_rename && has_settled && ! requests_rename; }
if requests_rename; then query_subscriber "ALTER TABLE t RENAME price TO amount"; wait_until 60 has_passed_rename || record_fault "the remedy fails: $(print_status)"; fi
# The key pairing of a resync is correct here, so an operator confirms it.
repair_sql=$(get_status_field failure.repair_sql)
if [[ $repair_sql = *pairing_consents* ]]; then query_subscriber "$repair_sql"; wait_for_subscriber 15; fi
actual=$(query_subscriber "SELECT note FROM t")
[ "$actual" = local ] || record_fault "subscriber-only column note: expected local, actual $actual"
query_publisher "UPDATE t SET amount = 200"
if wait_for_subscriber 5; then has_result "$SUBSCRIBER_PORT" "TABLE prices" 200 || record_fault "view prices: expected 200, actual $(query_subscriber "TABLE prices")"; fi
exit_with_result
