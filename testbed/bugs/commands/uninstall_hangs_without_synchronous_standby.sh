#!/usr/bin/env bash
# Promise: A6, I1 (a stall says why in 10 s).
# Trigger: uninstall runs while the publisher's synchronous standby is absent. CONTROL=1 names no standby.
# Expected: it succeeds, or refuses and names the standby, as drop does.
# Actual: it waits without a timeout or a message.
# Cause: internal/cli/uninstall.go commits without sqlconn.RequireSynchronousStandby.
. "$(dirname "$0")/../lib.sh"
start_servers
query_both "CREATE TABLE parcel (id int PRIMARY KEY)"; query_publisher "CREATE PUBLICATION p FOR TABLE parcel"
start_replication
stop_applier; kill "$RELAY_PID"; wait "$RELAY_PID"
is_control || { query_publisher "ALTER SYSTEM SET synchronous_standby_names = standby" && run_pg_ctl publisher restart; } || fail_setup "restart the publisher"
timeout 40 "$PGFANOUT" uninstall >uninstall.log 2>&1; exit_code=$?
cat uninstall.log
[ "$exit_code" = 0 ] || grep -q "synchronous standby" uninstall.log ||
  record_fault "uninstall does not name the standby: exit_code=$exit_code, slot_count=$(query_publisher "SELECT count(*) FROM pg_replication_slots")"
if [ "$exit_code" != 0 ]; then
  has_result "$SUBSCRIBER_PORT" "SELECT to_regnamespace('pgfanout')" pgfanout || record_fault "the failed uninstall has removed the subscriber's schema"
  query_publisher "ALTER SYSTEM RESET synchronous_standby_names" && run_pg_ctl publisher restart || fail_setup "remove the standby"
  "$PGFANOUT" uninstall || record_fault "uninstall fails after the remedy"
fi
exit_with_result
