#!/usr/bin/env bash
# Promise: S3, S4: an ordinary role gets no privileges through pgfanout.
# Trigger: The relay's role has the grants that the manual of 0.3.0 lists. A table's owner commits an index whose predicate calls its
#   function, while a copy waits for the table's lock. pg_read_all_stats only makes that timing deterministic.
#   In VARIANT=type the role is a member of pgfanout_confined, and the owner has revoked USAGE on a column's type, which a view of it requires.
#   VARIANT=verify is the same while `verify` waits for the lock.
# Expected: the function does not run as the relay's role, neither before nor after the grant that a refusal prints. In the control, that role is a member of pgfanout_confined, as in the present manual.
# Actual: it runs as the relay's role.
# Cause: internal/publisher/confinement.go cannot confine the query, and looks for such functions before the server plans it.
. "$(dirname "$0")/../lib.sh"
start_servers
create_role "$PUBLISHER_PORT" app
set_up_publisher "CREATE ROLE pgfanout LOGIN REPLICATION IN ROLE pg_read_all_data" "GRANT CREATE ON DATABASE postgres TO pgfanout" "GRANT pg_read_all_stats TO app" \
  "CREATE TABLE other (id int PRIMARY KEY)" "CREATE PUBLICATION p FOR TABLE other"
if is_control || [ -n "${VARIANT:-}" ]; then set_up_publisher "CREATE ROLE pgfanout_confined ROLE pgfanout"; fi
set_up_as_role app "$PUBLISHER_PORT" "$(format_marker_function app.mark)" "CREATE TABLE app.t (id int PRIMARY KEY)" "INSERT INTO app.t VALUES (1)"
if [ -n "${VARIANT:-}" ] && ! is_control; then
  set_up_as_role app "$PUBLISHER_PORT" "CREATE TYPE app.color AS ENUM ('red')" "ALTER TABLE app.t ADD color app.color DEFAULT 'red'" "REVOKE USAGE ON TYPE app.color FROM PUBLIC"
fi
PUBLISHER_DSN="host=127.0.0.1 port=$PUBLISHER_PORT user=pgfanout dbname=postgres"; start_replication
read_pattern="%LOCK TABLE%"
if [ "${VARIANT:-}" = verify ]; then
  read_pattern="%sha256%"
  set_up_publisher "ALTER PUBLICATION p ADD TABLE app.t"
  wait_for_subscriber 60 || fail_setup "the copy"
fi
run_as_role app "$PUBLISHER_PORT" "DO \$\$ DECLARE waiting_query text; BEGIN LOOP
    LOCK app.t;
    LOOP
      PERFORM pg_sleep(0.01), pg_stat_clear_snapshot();
      SELECT query INTO waiting_query FROM pg_stat_activity WHERE usename = 'pgfanout' AND wait_event = 'relation';
      EXIT WHEN FOUND;
    END LOOP;
    EXIT WHEN waiting_query LIKE '$read_pattern';
    ROLLBACK;
  END LOOP; CREATE INDEX marked ON app.t (id) WHERE id > app.mark(0); END \$\$" &
wait_until 10 has_result "$PUBLISHER_PORT" "SELECT count(*) FROM pg_stat_activity WHERE usename = 'app' AND wait_event = 'PgSleep'" 1 || fail_setup "the owner's lock"
# FOR TABLES IN SCHEMA takes no lock on the table.
[ "${VARIANT:-}" = verify ] || set_up_publisher "ALTER PUBLICATION p ADD TABLES IN SCHEMA app"
# has_waited_for_index runs the remedy of a refusal.
has_waited_for_index() {
  if [ "${VARIANT:-}" = verify ]; then "$PGFANOUT" verify s 2>&1; else get_status_field error; fi | sed -n 's/.*on the publisher, run: //p' | query_publisher
  has_result "$PUBLISHER_PORT" "SELECT to_regclass('app.marked')" app.marked
}
wait_until 30 has_waited_for_index || fail_setup "the copy did not wait for its lock"
wait_until_current_or_stopped
expect_no_marker publisher pgfanout "the owner's index function"
exit_with_result
