#!/usr/bin/env bash
# Promise: D1, D4: new columns and renamed attributes follow, or stop with repair SQL.
# Trigger: both servers have a composite type that no published column uses. The publisher renames an attribute, and then adds a column
#   of that type. VARIANT=exchange instead exchanges the names of two attributes of a used type in one transaction.
#   CONTROL=1 adds the column first, and renames in separate transactions.
# Expected: the subscription continues, at least after its repair SQL.
# Actual: it is blocked without repair SQL, because type pair "would round or truncate" values of type pair.
. "$(dirname "$0")/../lib.sh"
COLUMN_SQL="ALTER TABLE item ADD value pair DEFAULT '(1,2)'" RENAME_SQL="ALTER TYPE pair RENAME ATTRIBUTE"
if is_control; then STATEMENTS=("$COLUMN_SQL" "$RENAME_SQL x TO z" "$RENAME_SQL y TO x" "$RENAME_SQL z TO y")
elif [ "${VARIANT:-}" = exchange ]; then STATEMENTS=("$COLUMN_SQL" "$RENAME_SQL x TO z; $RENAME_SQL y TO x; $RENAME_SQL z TO y")
else STATEMENTS=("$RENAME_SQL x TO z" "$COLUMN_SQL"); fi
start_servers
query_both "CREATE TYPE pair AS (x int, y int)" "CREATE TABLE item (id int PRIMARY KEY)"
query_publisher "INSERT INTO item VALUES (1)" "CREATE PUBLICATION p FOR TABLE item"
start_replication
query_publisher "${STATEMENTS[@]}" "INSERT INTO item VALUES (2)" || fail_setup "${STATEMENTS[*]}"
wait_until 30 has_settled || fail_setup "the subscription is neither current nor blocked"
if has_state blocked; then
  repair_sql=$(get_status_field 'failure.repair_sql // ""')
  [ -n "$repair_sql" ] && query_subscriber "$repair_sql" && wait_until 20 wait_for_subscriber 5 || record_fault "no repair SQL resumes the subscription: $(print_status)"
fi
exit_with_result
