#!/usr/bin/env bash
# Promise: P5, R11 and U1: a synchronous failover, and DDL just after it, lose no slot.
# Trigger: Release 0.1.0 loads the catalog while the standby is unreachable. Upgrade, fail over synchronously, and rename a column of an unpublished
#   table before the first checkpoint. SIGSTOP of the checkpointer stands for a spread restartpoint.
# Expected: the subscription continues, as without the upgrade (the control).
# Actual: all slots are lost.
# Cause: internal/decode/catalog/page.go:120 finds no summary, because the upgrade does not query them.
. "$(dirname "$0")/../lib.sh"
start_servers
start_standby standby "$STANDBY_PORT" "$PUBLISHER_PORT"
query_both "CREATE TABLE t (id int PRIMARY KEY)"
# The columns fill pages of pg_attribute of their own.
set_up_publisher "CREATE PUBLICATION p FOR TABLE t" "CREATE TABLE unpublished ($(seq -f 'c%g int' -s, 600))" "VACUUM pg_attribute" CHECKPOINT
PUBLISHER_DSN=$(format_hosts_dsn "$PUBLISHER_PORT" "$PROXY_PORT")
if is_control; then start_configured_replication; else PGFANOUT=${PGFANOUT_PREVIOUS:?} start_configured_replication; fi
start_socat_proxy "$PROXY_PORT" "$STANDBY_PORT"
set_up_publisher "ALTER SYSTEM SET synchronous_standby_names = 'standby'" "SELECT pg_reload_conf()" >/dev/null
stop_applier; stop_relay; start_relay; start_applier
set_up_publisher "INSERT INTO t VALUES (1)"; require_subscriber
checkpointer_pid=$(run_sql "$STANDBY_PORT" "SELECT pid FROM pg_stat_activity WHERE backend_type = 'checkpointer'")
kill -STOP "$checkpointer_pid"
run_pg_ctl publisher -m immediate stop; promote_standby "$STANDBY_PORT"; PUBLISHER_PORT=$STANDBY_PORT
set_up_publisher "ALTER TABLE unpublished RENAME c300 TO renamed" "INSERT INTO t VALUES (2)"
kill -CONT "$checkpointer_pid"
expect_no_stop
exit_with_result
