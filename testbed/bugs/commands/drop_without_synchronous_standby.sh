#!/usr/bin/env bash
# Promise: K10, I1: a refused drop leaves the subscription intact, and a stall names its cause.
# Trigger: drop runs while the publisher's synchronous standby is absent. CONTROL=1 starts that standby.
# Expected: it names the standby, the subscription continues without that, and a second drop succeeds.
# Actual: it fails with a timeout, but has ended the subscription.
# Cause: dropSubscription (cli/drop.go) deletes the subscriber's position before the relay's commit, which awaits the standby.
. "$(dirname "$0")/../lib.sh"
start_servers
query_both "CREATE TABLE t (id int PRIMARY KEY)"; set_up_publisher "CREATE PUBLICATION p FOR TABLE t"
start_configured_replication
set_standby_names() { query_publisher "ALTER SYSTEM SET synchronous_standby_names = '$1'" && run_pg_ctl publisher restart || fail_setup "restart the publisher"; }
! is_control || start_standby standby "$STANDBY_PORT" "$PUBLISHER_PORT"
set_standby_names standby
has_relay_connected() { has_result "$PUBLISHER_PORT" "SELECT count(*) > 0 FROM pg_stat_replication WHERE application_name LIKE 'pgfanout%'" t; }
wait_until 60 has_relay_connected || fail_setup "the relay does not reconnect"
if ! is_control; then
  "$PGFANOUT" drop s 2>drop.log
  grep "synchronous standby" drop.log || record_fault "drop does not name the standby: $(cat drop.log)"
  set_standby_names ""
  wait_for_subscriber 60 || { record_fault "the subscription does not continue: $(print_status)"; exit_with_result; }
fi
"$PGFANOUT" drop s && has_result "$PUBLISHER_PORT" "SELECT count(*) FROM pgfanout.slots" 0 || record_fault "drop fails: $(print_status)"
exit_with_result
