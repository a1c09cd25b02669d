#!/usr/bin/env bash
# Promise: D4 (the repair SQL resumes), I2 (the rows of other subscriptions never change), P1.
# Trigger: two subscriptions write one enum, of which a view has a constant. The publisher renames a label and adds its former name again. The operator runs
#   only the printed repair SQL, and one applier retries before the other. CONTROL=1 omits the view.
# Effect: the later applier stops again, and its repair SQL gives the rows of both subscriptions the label open_local_N. `wait` succeeds.
# Cause: ListOccupiedLabelRenames (internal/apply/ddl/occupiednames.go) takes the renamed label for a subscriber-only one.
. "$(dirname "$0")/../lib.sh"
are_both_blocked() { [ "$("$PGFANOUT" status --json | jq -r '[.subscriptions[].state] | join(",")')" = blocked,blocked ]; }
start_servers
query_both "CREATE TYPE state AS ENUM ('new', 'paid')" "CREATE TABLE invoice (id int PRIMARY KEY, state state)" "CREATE TABLE refund (LIKE invoice INCLUDING ALL)"
is_control || query_both "CREATE VIEW paid AS SELECT id FROM invoice WHERE state = 'paid'"
query_publisher "INSERT INTO invoice VALUES (1, 'new')" "INSERT INTO refund TABLE invoice" "CREATE PUBLICATION p FOR TABLE invoice" "CREATE PUBLICATION q FOR TABLE refund"
(wait_until 30 test -e relay.log && exec "$PGFANOUT" apply r >r.log 2>&1) &
SUBSCRIPTION_KEYS=$(printf '%s\n' "[[subscription]]" 'name = "r"' 'publications = ["q"]' "dsn = \"$(format_dsn "$SUBSCRIBER_PORT")\"") start_replication
query_publisher "ALTER TYPE state RENAME VALUE 'new' TO 'open'" "ALTER TYPE state ADD VALUE 'new'"
wait_until 20 are_both_blocked || fail_setup "the subscriptions do not stop at the shared type"
repair_sql=$(get_status_field failure.repair_sql)
stop_applier # fixes the order of the two retries
query_subscriber "$repair_sql" && "$PGFANOUT" wait r --timeout 20s || fail_setup "subscription r does not resume"
start_applier
# run_next_repair succeeds once both subscriptions are current.
run_next_repair() {
  wait_for_subscriber 1 && return
  local next_sql; next_sql=$(get_status_field failure.repair_sql)
  [[ $next_sql = null || $next_sql = "$repair_sql" ]] || { repair_sql=$next_sql; echo "repair SQL: $repair_sql"; query_subscriber "$repair_sql"; }
  return 1
}
wait_until 30 run_next_repair || { echo "explicit stop: $(print_status)"; exit_with_result; }
actual=$(query_subscriber "SELECT state FROM invoice UNION ALL SELECT state FROM refund" | xargs)
[ "$actual" = "open open" ] || record_fault "states: expected open open, actual $actual; $(print_status)"
exit_with_result
