#!/usr/bin/env bash
# Promise: S4: triggers run as the table's owner. The manual admits the exception (W16).
# Trigger: The ordinary owner of a subscriber's partition adds its first replica trigger in a transaction for whose lock a replicated INSERT waits.
# Expected: the trigger runs as the owner.
# Actual: it runs once as the applier's role, a superuser in the README's setup.
# Cause: the guard (internal/apply/target/guard.go) precedes the lock on the partition, which the server takes when it routes the row.
. "$(dirname "$0")/../lib.sh"
start_servers
set_up_publisher "CREATE SCHEMA app" "CREATE TABLE app.t (id int PRIMARY KEY)" "CREATE PUBLICATION p FOR TABLE app.t"
create_role "$SUBSCRIBER_PORT" app
set_up_as_role app "$SUBSCRIBER_PORT" "CREATE FUNCTION app.mark() RETURNS trigger LANGUAGE plpgsql AS \$\$ BEGIN $WRITE_MARKER RETURN NEW; END \$\$" \
  "CREATE TABLE app.t (id int PRIMARY KEY) PARTITION BY RANGE (id)" "CREATE TABLE app.t1 PARTITION OF app.t DEFAULT"
start_replication
commit_trigger() { set_up_as_role app "$SUBSCRIBER_PORT" "COMMIT PREPARED 'local'"; }
for attempt in 1 2 3 4 5 6; do
  set_up_publisher "INSERT INTO app.t VALUES ($attempt)"; wait_until 15 wait_for_subscriber 2
  set_up_as_role app "$SUBSCRIBER_PORT" "BEGIN" "CREATE TRIGGER mark BEFORE INSERT ON app.t1 FOR EACH ROW EXECUTE FUNCTION app.mark()" \
    "ALTER TABLE app.t1 ENABLE ALWAYS TRIGGER mark" "PREPARE TRANSACTION 'local'"
  if is_control; then commit_trigger; fi
  set_up_publisher "INSERT INTO app.t VALUES (-$attempt)"
  if ! is_control; then
    wait_until 8 has_result "$SUBSCRIBER_PORT" "SELECT count(*) > 0 FROM pg_locks WHERE NOT granted AND relation = 'app.t1'::regclass" t
    commit_trigger
  fi
  wait_until 15 wait_for_subscriber 2
  if has_marker subscriber postgres || is_stopped; then break; fi
  stop_applier; set_up_as_role app "$SUBSCRIBER_PORT" "DROP TRIGGER mark ON app.t1"; start_applier
done
expect_no_marker subscriber postgres "the owner's trigger"
exit_with_result
