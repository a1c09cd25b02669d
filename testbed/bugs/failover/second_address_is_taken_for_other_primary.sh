#!/usr/bin/env bash
# Promise: R4, R7, F1: the applier retries and uses any host of its dsn that reaches the subscriber's current primary.
# Trigger: the dsn lists two addresses of one server (two poolers or networks), which was promoted earlier. The server restarts, and
#   the first address stays down. CONTROL=1 omits the restart.
# Expected: streaming through the second address, as with 0.3.0.
# Actual: the applier stops with "hosts ... were both promoted to timeline 2", although only one server exists.
# Cause: SubscriberPrimary.Supersedes (internal/protocol/primary.go) tells servers apart by DatabaseID, which contains the start time.
. "$(dirname "$0")/../lib.sh"
start_servers
create_standby promoted "$SUBSCRIBER_STANDBY_PORT" "$SUBSCRIBER_PORT"
run_pg_ctl subscriber stop; promote_standby "$SUBSCRIBER_STANDBY_PORT"
query_publisher "CREATE TABLE t (id int PRIMARY KEY)" "CREATE PUBLICATION p FOR TABLE t"
start_proxy "$PROXY_PORT" "$SUBSCRIBER_STANDBY_PORT"
wait_until 10 has_result "$PROXY_PORT" "SELECT 1" 1 2>/dev/null || fail_setup proxy
print_config 1 "$PUBLISHER_PORT" "$PROXY_PORT $SUBSCRIBER_STANDBY_PORT" >pgfanout.toml
start_relay relay1; start_applier
wait_for_subscriber 30 || fail_setup "initial copy"
is_control || run_pg_ctl promoted -m fast stop
kill "$PROXY_PID"
is_control || run_pg_ctl promoted start
query_publisher "INSERT INTO t VALUES (1)"
wait_for_subscriber 20 || record_fault "$(print_status)"
exit_with_result
