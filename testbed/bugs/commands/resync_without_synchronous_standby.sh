#!/usr/bin/env bash
# Promise: K9, I1: a refused resync leaves the subscription intact, and a stall names its cause.
# Trigger: resync runs while the publisher's synchronous standby is absent, or with VARIANT=subscriber the subscriber's.
#   CONTROL=1 starts that standby.
# Expected: it names the standby, the subscription continues without that, and a second resync succeeds.
# Actual: it fails with "context deadline exceeded" but has reset the slot, so the subscription is lost. In the variant it waits silently without end.
# Cause: a commit takes effect before it waits for the standby.
. "$(dirname "$0")/../lib.sh"
start_servers
query_both "CREATE TABLE t (id int PRIMARY KEY)"; set_up_publisher "CREATE PUBLICATION p FOR TABLE t"
start_configured_replication
port=$PUBLISHER_PORT; [ "${VARIANT:-}" != subscriber ] || port=$SUBSCRIBER_PORT
set_standby_names() { run_sql "$port" "ALTER SYSTEM SET synchronous_standby_names = '$1'" "SELECT pg_reload_conf()" "SELECT pg_sleep(1)" CHECKPOINT >/dev/null; }
! is_control || start_standby standby "$STANDBY_PORT" "$port"
set_standby_names standby
if ! is_control; then
  timeout 40 "$PGFANOUT" resync s 2>resync.log
  grep "synchronous standby" resync.log || record_fault "resync does not name the standby: $(cat resync.log)"
  set_standby_names ""
  wait_for_subscriber 30 || { record_fault "the subscription does not continue: $(print_status)"; exit_with_result; }
fi
"$PGFANOUT" resync s && wait_for_subscriber 30 || record_fault "resync fails: $(print_status)"
exit_with_result
