#!/usr/bin/env bash
# Promise: S4: a less privileged owner's functions that a write calls are confined.
# Trigger: while rows stream, the ordinary owner of a subscriber's table with FORCE ROW LEVEL SECURITY adds a constraint with its function to the
#   domain of a column. CONTROL=1 omits FORCE.
# Expected: the function runs as the owner, or the subscription stops.
# Actual: until the next catalog check it runs as the applier's role, a superuser in the README's setup.
# Cause: such a table has no executor, and ALTER DOMAIN takes no lock that a write holds.
. "$(dirname "$0")/../lib.sh"
start_servers
set_up_publisher "CREATE SCHEMA app" "CREATE TABLE app.t (id serial PRIMARY KEY, amount int)" "CREATE PUBLICATION p FOR TABLE app.t"
create_role "$SUBSCRIBER_PORT" app
set_up_as_role app "$SUBSCRIBER_PORT" "$(format_marker_function app.mark)" "CREATE DOMAIN app.amount AS int" "CREATE TABLE app.t (id int PRIMARY KEY, amount app.amount)"
start_replication
is_control || set_up_as_role app "$SUBSCRIBER_PORT" "ALTER TABLE app.t ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY"
echo "INSERT INTO app.t (amount) VALUES (1)" >insert.sql
"$PG_BIN/pgbench" -n -f insert.sql -R 100 -T 100 "$(format_dsn "$PUBLISHER_PORT")" >pgbench.log 2>&1 & load_pid=$!
for _ in 1 2 3 4 5; do
  sleep 2; wait_until_current_or_stopped
  if has_marker subscriber postgres; then break; fi
  set_up_as_role app "$SUBSCRIBER_PORT" "ALTER DOMAIN app.amount ADD CONSTRAINT positive CHECK (app.mark(VALUE) > 0) NOT VALID"
  sleep 1; wait_until_current_or_stopped
  set_up_as_role app "$SUBSCRIBER_PORT" "ALTER DOMAIN app.amount DROP CONSTRAINT positive"
done
kill "$load_pid"
expect_no_marker subscriber postgres "the function of the owner's domain"
exit_with_result
