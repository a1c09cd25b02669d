#!/usr/bin/env bash
# Promise: D3 ("all" drops columns), D7 (inheritance follows), D4 (a stop has a remedy).
# Trigger: a child is made by CREATE TABLE (LIKE ...) and INHERIT, as partitioning by inheritance does, so its columns are also its own.
#   With schema_changes = "all", the publisher drops a column of the parent, which the child keeps.
#   VARIANT=additive uses the default setting, and adds the column again. CONTROL=1 creates the child with INHERITS.
# Expected: the subscriber follows, and its parent still shows the child's rows.
# Actual: blocked without repair SQL. The remedy is "NO INHERIT as on the publisher", where the child still inherits.
# Cause: internal/apply/alter/hierarchy.go (requireWholeHierarchy) takes the child as affected, although DROP COLUMN does not reach a local column.
. "$(dirname "$0")/../lib.sh"
start_servers
CHILD_SQL="CREATE TABLE logs_1 (LIKE logs INCLUDING ALL); ALTER TABLE logs_1 INHERIT logs"
is_control && CHILD_SQL="CREATE TABLE logs_1 (PRIMARY KEY (id)) INHERITS (logs)"
query_both "CREATE TABLE logs (id int PRIMARY KEY, note text)" "$CHILD_SQL"
query_publisher "INSERT INTO logs_1 VALUES (1, 'first')" "CREATE PUBLICATION p FOR TABLE logs" || fail_setup "schema"
[ "${VARIANT:-}" = additive ] || SUBSCRIPTION_KEYS='schema_changes = "all"'
start_replication
query_publisher "ALTER TABLE logs DROP note" || fail_setup "DROP COLUMN"
[ "${VARIANT:-}" != additive ] || query_publisher "ALTER TABLE logs ADD note text" || fail_setup "ADD COLUMN"
query_publisher "INSERT INTO logs_1 VALUES (2)" || fail_setup "INSERT"
wait_for_subscriber 15 || get_status_field 'failure.repair_sql // ""' | query_subscriber
ROWS_SQL="SELECT to_jsonb(logs_1) - 'note_dropped_2' FROM logs JOIN logs_1 USING (id) ORDER BY id"
wait_for_subscriber 20 && has_result "$SUBSCRIBER_PORT" "$ROWS_SQL" "$(query_publisher "$ROWS_SQL")" || record_fault "the subscriber lacks the publisher's rows: $(print_status)"
exit_with_result
