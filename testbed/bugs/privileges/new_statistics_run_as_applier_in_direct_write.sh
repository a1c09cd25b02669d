#!/usr/bin/env bash
# Promise: S4: a less privileged owner's functions that a write calls are confined.
# Trigger: the owner of a subscriber's table without expressions locks its index, and commits a statistics object with its function
#   while the applier's UPDATE waits for that lock. CONTROL=1 adds a CHECK constraint.
# Expected: the function runs as the owner, or not at all.
# Actual: it runs as the applier's role, a superuser in the README's setup.
# Cause: such a table is written without its executor. The guard runs when the
#   statement is analyzed, and the planner reads the statistics objects later. CREATE STATISTICS does not conflict with the lock of a write.
. "$(dirname "$0")/../lib.sh"
start_servers
set_up_publisher "CREATE SCHEMA app" "CREATE TABLE app.t (id int PRIMARY KEY, amount int)" "INSERT INTO app.t VALUES (1, 1)" "CREATE PUBLICATION p FOR TABLE app.t"
create_role "$SUBSCRIBER_PORT" app
set_up_as_role app "$SUBSCRIBER_PORT" "$(format_marker_function app.mark)" "CREATE TABLE app.t (id int PRIMARY KEY, amount int)"
! is_control || set_up_as_role app "$SUBSCRIBER_PORT" "ALTER TABLE app.t ADD CHECK (true)"
start_replication
set_up_publisher "INSERT INTO app.t VALUES (2, 1)"
wait_for_subscriber 30 || fail_setup "the first change"
run_as_role app "$SUBSCRIBER_PORT" "DO \$\$ BEGIN
    ALTER INDEX app.t_pkey SET TABLESPACE pg_default;
    CREATE STATISTICS app.marked ON (id + app.mark(0)) FROM app.t;
    WHILE NOT EXISTS (SELECT FROM pg_locks WHERE relation = 'app.t_pkey'::regclass AND mode = 'RowExclusiveLock' AND NOT granted) LOOP PERFORM pg_sleep(0.01); END LOOP;
  END \$\$" &
wait_until 10 has_result "$SUBSCRIBER_PORT" "SELECT count(*) FROM pg_stat_activity WHERE usename = 'app' AND wait_event = 'PgSleep'" 1 || fail_setup "the owner's lock"
set_up_publisher "UPDATE app.t SET amount = 2 WHERE id = 1"
wait_until 30 has_result "$SUBSCRIBER_PORT" "SELECT count(*) FROM pg_statistic_ext" 1 || fail_setup "the UPDATE did not wait for the index"
wait_until_current_or_stopped
expect_no_marker subscriber postgres "the function of the owner's statistics object"
exit_with_result
