#!/usr/bin/env bash
# Promise: P1, I1, R7, C4.
# Trigger: a keyless root is written and loses a partition during its copy. The subscriber fails over to a lagging standby just after
#   the applier has deleted that partition's staged rows. In the control the standby does not lag.
# Expected: the subscriber has the publisher's rows.
# Actual: it also has the 100 rows of the dropped partition; the state is `streaming`, and `wait` exits with 0.
# Cause: internal/apply/copier/staging.go:63 (isStoredAs) does not compare ScanIDs, the only record of that deletion. A failed connection
#   (internal/apply/session.go:43) keeps the phase copySwitching.
. "$(dirname "$0")/../lib.sh"
start_servers
set_up_publisher "CREATE TABLE events (day int, id int) PARTITION BY LIST (day)" "CREATE TABLE events_1 PARTITION OF events FOR VALUES IN (1)" \
  "CREATE TABLE events_2 PARTITION OF events FOR VALUES IN (2)" "INSERT INTO events SELECT 1 + i % 2, i FROM generate_series(1, 200) i" \
  "CREATE PUBLICATION p FOR TABLE events WITH (publish_via_partition_root)"
set_up_subscriber "CREATE TABLE events (day int, id int)"
create_standby standby "$STANDBY_PORT" "$SUBSCRIBER_PORT"
SUBSCRIBER_DSN=$(format_hosts_dsn "$SUBSCRIBER_PORT" "$STANDBY_PORT")
# The lock stands for an installation of the staged rows that takes some seconds.
hold_locks "$SUBSCRIBER_PORT" holder "LOCK events IN SHARE MODE"
start_processes
wait_until 30 has_log_line applier.log 'copying tables' || fail_setup "the rows are not staged"
flush_and_wait_for_replay "$STANDBY_PORT" "$SUBSCRIBER_PORT"; is_control || run_pg_ctl standby stop
set_up_publisher "INSERT INTO events VALUES (2, 0)" "DROP TABLE events_1"
staging_table=$(query_subscriber "SELECT oid::regclass FROM pg_class WHERE relname ~ '^copy_[0-9]+_[0-9a-f]+$'")
# This lock and the smart shutdown only select the moment of the failure: after the deletion, and before the next connection.
PGAPPNAME=staging_holder query_subscriber BEGIN "LOCK $staging_table IN SHARE MODE" "SELECT pg_sleep(150)" >/dev/null 2>&1 &
is_deletion_waiting() {
  query_subscriber "SELECT pg_terminate_backend(pid) FROM pg_locks WHERE NOT granted AND relation = 'events'::regclass" >/dev/null
  has_result "$SUBSCRIBER_PORT" "SELECT count(*) FROM pg_locks WHERE NOT granted AND relation = '$staging_table'::regclass AND mode <> 'ShareLock'" 1
}
wait_until 30 has_result "$SUBSCRIBER_PORT" "SELECT count(*) FROM pg_locks WHERE relation = '$staging_table'::regclass AND mode = 'ShareLock'" 1 || fail_setup "lock $staging_table"
wait_until 30 is_deletion_waiting || fail_setup "the applier does not delete the staged rows of events_1"
holder_pids=$(query_subscriber "SELECT pid FROM pg_stat_activity WHERE application_name ~ 'holder'")
run_pg_ctl subscriber -m smart -W stop; wait_until 5 has_log_line subscriber.log 'smart shutdown'; kill $holder_pids
wait_until 30 test ! -e subscriber/postmaster.pid || run_pg_ctl subscriber -m fast stop
is_control || run_pg_ctl standby start
promote_standby "$STANDBY_PORT"; SUBSCRIBER_PORT=$STANDBY_PORT
exit_if_stop_persists
expect_equal_rows "SELECT day, count(*) FROM events GROUP BY day ORDER BY day"
exit_with_result
