#!/usr/bin/env bash
# Promise: R6, K9: nothing is discarded or followed until a resync, and a refused resync leaves the subscriptions intact.
# Trigger: after a synchronous failover only the former primary runs. resync refuses, because that server's standby is absent, and
#   advises starting it. The operator starts it, which is the successor. CONTROL=1 omits the resync.
# Expected: the subscription continues on the successor.
# Actual: the relay has already abandoned the successor for all subscriptions.
# Cause: resetSlot in internal/relay/slots.go calls abandonSuccessor before RequireSynchronousStandby.
. "$(dirname "$0")/../lib.sh"
start_servers wal_keep_size=256MB
query_both "CREATE TABLE t (id int PRIMARY KEY)"; query_publisher "CREATE PUBLICATION p FOR TABLE t"
create_standby standby "$STANDBY_PORT" "$PUBLISHER_PORT"
query_publisher "ALTER SYSTEM SET synchronous_standby_names = 'standby'" "SELECT pg_reload_conf()" >/dev/null
PUBLISHER_DSN=$(format_hosts_dsn "$PUBLISHER_PORT" "$STANDBY_PORT") SUBSCRIBER_DSN=$(format_dsn "$SUBSCRIBER_PORT") start_configured_replication 30
sleep 3
switch_to_standby publisher "$PUBLISHER_PORT"
run_sql "$STANDBY_PORT" "INSERT INTO t VALUES (1)"
wait_for_subscriber 30 || fail_setup "row 1"
run_pg_ctl standby -m fast stop && run_pg_ctl publisher start || fail_setup "start of the former primary"
wait_until 20 has_state lost || fail_setup "detection of the former primary"
if ! is_control; then
  timeout 30 "$PGFANOUT" resync s && fail_setup "resync succeeded without the synchronous standby"
fi
sleep 3
run_pg_ctl publisher -m immediate stop && run_pg_ctl standby start || fail_setup "start of the successor"
run_sql "$STANDBY_PORT" "INSERT INTO t VALUES (2)"
stop_applier 2>/dev/null; sleep 3; start_applier
wait_until 20 has_result "$SUBSCRIBER_PORT" "SELECT count(*) FROM t" 2 || record_fault "the subscription does not continue: $(print_status)"
exit_with_result
