#!/usr/bin/env bash
# Promise: I2, D4: the repair SQL resumes a subscription without changing the meaning of the subscriber's own objects.
# Trigger: A subscriber's table has FORCE ROW LEVEL SECURITY, an ordinary owner and a CHECK with a function. Run failure.repair_sql of `status --json`.
# Expected: an application that connects as the owner still sees only the rows of its policy.
# Actual: the SQL is NO FORCE ROW LEVEL SECURITY, and it sees all rows. Only the text of the cause warns.
# Cause: internal/apply/target/ownercode.go:98.
. "$(dirname "$0")/../lib.sh"
start_servers
set_up_publisher "CREATE SCHEMA app" "CREATE TABLE app.t (id int PRIMARY KEY)" "INSERT INTO app.t VALUES (1), (2)" "CREATE PUBLICATION p FOR TABLE app.t"
create_role "$SUBSCRIBER_PORT" app
set_up_as_role app "$SUBSCRIBER_PORT" "$(format_marker_function app.mark)" "CREATE TABLE app.t (id int PRIMARY KEY)" \
  "ALTER TABLE app.t ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY" "CREATE POLICY first_row ON app.t USING (id = 1)"
is_control || set_up_as_role app "$SUBSCRIBER_PORT" "ALTER TABLE app.t ADD CHECK (app.mark(id) > 0)"
write_config; start_relay; start_applier; wait_until_current_or_stopped
repair_sql=$(get_status_field 'failure.repair_sql // empty')
if [ -n "$repair_sql" ]; then echo "repair SQL: $repair_sql"; set_up_subscriber "$repair_sql"; wait_until 30 wait_for_subscriber 2; fi
hidden_count=$(run_as_role app "$SUBSCRIBER_PORT" "SELECT count(*) FROM app.t WHERE id <> 1")
[ "${hidden_count:-0}" = 0 ] || record_fault "role app reads $hidden_count row that its policy hides"
exit_with_result
