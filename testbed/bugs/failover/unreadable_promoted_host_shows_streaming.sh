#!/usr/bin/env bash
# Promise: I1 (`streaming` and exit code 0 of `status` mean that rows arrive from the current publisher), R6, K14.
# Trigger: a listed standby whose pg_hba.conf lacks the replication line is promoted, and the former primary still runs. The control has the line.
# Expected: within 10 s `status` fails and names the cause.
# Actual: the relay has seen the later timeline, but goes on delivering the former primary's commits, and `status` exits with 0. `wait` fails.
# Cause: internal/relay/hosts/watcher.go:67 discards the observation, including its timeline, if the history cannot be read.
. "$(dirname "$0")/../lib.sh"
start_servers
query_both "CREATE TABLE t (id int PRIMARY KEY)"; set_up_publisher "CREATE PUBLICATION p FOR TABLE t"
create_standby standby "$STANDBY_PORT" "$PUBLISHER_PORT"
is_control || { sed -i '/^host *replication/d' standby/pg_hba.conf; run_pg_ctl standby reload; }
PUBLISHER_DSN=$(format_hosts_dsn "$PUBLISHER_PORT" "$STANDBY_PORT")
start_replication
set_up_publisher "INSERT INTO t VALUES (1)"; wait_for_subscriber 30 || fail_setup "row 1"
flush_and_wait_for_replay "$STANDBY_PORT" "$PUBLISHER_PORT"; promote_standby "$STANDBY_PORT"
run_sql "$STANDBY_PORT" "INSERT INTO t VALUES (2)"
has_failing_status() { ! "$PGFANOUT" status >/dev/null 2>&1; }
has_row_or_failing_status() { has_result "$SUBSCRIBER_PORT" "SELECT count(*) FROM t WHERE id = 2" 1 || has_failing_status; }
if ! wait_until 30 has_row_or_failing_status; then
  set_up_publisher "INSERT INTO t VALUES (3)"; wait_until 10 has_result "$SUBSCRIBER_PORT" "SELECT count(*) FROM t WHERE id = 3" 1
  run_command status && record_fault "status exits with 0; the subscriber has the rows $(query_subscriber "TABLE t" | xargs), the current primary 1 2"
fi
exit_with_result
