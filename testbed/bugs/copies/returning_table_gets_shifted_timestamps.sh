#!/usr/bin/env bash
# Promise: P2, D8: a subscriber shows only values that the publisher has had; values that change their meaning cause a copy.
# Trigger: both servers use Asia/Tokyo. A timestamp column becomes timestamptz while its table is outside the publication. In a backlog,
#   the table returns and leaves again. CONTROL=1 lets the copy finish in between.
# Expected: the subscriber has the former or the new value, which are equal in that time zone, or stops.
# Actual: it silently has an instant that is 9 hours later.
# Cause: ConvertMissedColumns (internal/apply/ddl/missedcolumns.go) commits `USING ... AT TIME ZONE 'UTC'` before the copy, and records no unappliedChange.
. "$(dirname "$0")/../lib.sh"
start_servers "timezone='Asia/Tokyo'"
query_both "CREATE TABLE item (id int PRIMARY KEY, created_at timestamp)"
query_publisher "INSERT INTO item VALUES (1, '2020-01-01 12:00')" "CREATE PUBLICATION p FOR TABLE item"
start_replication
query_publisher "ALTER PUBLICATION p DROP TABLE item" "ALTER TABLE item ALTER created_at TYPE timestamptz" && wait_for_subscriber 30 || fail_setup "removal"
is_control || stop_applier
query_publisher "ALTER PUBLICATION p ADD TABLE item" && { ! is_control || wait_for_subscriber 30; } || fail_setup "return"
query_publisher "ALTER PUBLICATION p DROP TABLE item"
is_control || start_applier
wait_for_subscriber 15
has_result "$SUBSCRIBER_PORT" "SELECT created_at = '2020-01-01 12:00' FROM item" t ||
  record_fault "expected $(query_publisher "TABLE item"), but the subscriber has $(query_subscriber "TABLE item"): $(print_status)"
exit_with_result
