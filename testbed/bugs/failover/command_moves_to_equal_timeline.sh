#!/usr/bin/env bash
# Promise: R7, R10: a command uses only the subscriber's primary that the applier writes.
# Trigger: two hosts of the dsn were promoted to one timeline. The applier's host stops while verify --schema waits.
#   CONTROL=1 leaves it running.
# Expected: the command fails, or reports the default that the applier's host lacks.
# Actual: it compares the other host, and exits with 0.
# Cause: PinPrimary (internal/apply/failover/failover.go) restricts the later connections only by their timeline's number.
. "$(dirname "$0")/../lib.sh"
start_servers
query_both "CREATE TABLE t (id int PRIMARY KEY DEFAULT 1)"; set_up_publisher "CREATE PUBLICATION p FOR TABLE t"
start_standby first "$STANDBY_PORT" "$SUBSCRIBER_PORT"; promote_standby "$STANDBY_PORT"
start_standby second "$PROXY_PORT" "$SUBSCRIBER_PORT"; promote_standby "$PROXY_PORT"
SUBSCRIBER_DSN=$(format_hosts_dsn "$STANDBY_PORT" "$PROXY_PORT"); start_configured_replication
run_sql "$STANDBY_PORT" "ALTER TABLE t ALTER id DROP DEFAULT"
stop_applier
# The lock delays the command between two connections to the subscriber.
query_publisher "BEGIN; LOCK pg_enum; SELECT pg_sleep(60)" >/dev/null 2>&1 &
wait_until 20 has_result "$PUBLISHER_PORT" "SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'PgSleep'" 1 || fail_setup lock
"$PGFANOUT" verify s --schema & verify_pid=$!
wait_until 20 has_result "$PUBLISHER_PORT" "SELECT count(*) > 0 FROM pg_locks WHERE NOT granted" t || fail_setup "verify does not wait"
is_control || run_pg_ctl first -m immediate stop
query_publisher "SELECT pg_cancel_backend(pid) FROM pg_stat_activity WHERE wait_event = 'PgSleep'" >/dev/null
wait "$verify_pid" && record_fault "verify --schema found no difference"
exit_with_result
