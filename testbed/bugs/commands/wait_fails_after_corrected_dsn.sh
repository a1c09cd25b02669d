#!/usr/bin/env bash
# Promise: K1, K4: wait exits with 3 only for a lost slot.
# Trigger: an applier with a wrong dsn has exited. The dsn is corrected, and wait starts just before the next applier connects.
#   CONTROL=1 omits the applier with the wrong dsn.
# Expected: wait exits with 3 while no applier is started, and succeeds afterwards. The wrong database is unchanged.
# Actual: wait exits with 3 at once, and advises a resync.
# Cause: a relay reports its refusal until it admits a stream, and waitForPosition (cli/status/wait.go) takes that as final.
. "$(dirname "$0")/../lib.sh"
start_servers
query_publisher "CREATE TABLE parcel (id int PRIMARY KEY); CREATE PUBLICATION p FOR TABLE parcel"
query_subscriber "CREATE DATABASE other"
start_replication
wait_until 20 has_result "$PUBLISHER_PORT" "SELECT state FROM pgfanout.slots" active || fail_setup "active slot"
stop_applier
if ! is_control; then
  sed "/port=$SUBSCRIBER_PORT/s/dbname=postgres/dbname=other/" pgfanout.toml >wrong.toml
  timeout 30 "$PGFANOUT" apply s --config wrong.toml >>applier.log 2>&1; [ $? = 3 ] || fail_setup "the wrong database was not refused"
  wait_for_subscriber 60; [ $? = 3 ] && ! grep -q -e --timeout wait.log || record_fault "the refusal did not end the wait"
  [ -z "$(query_subscriber '\c other' "SELECT to_regnamespace('pgfanout')")" ] || record_fault "the wrong database has the schema pgfanout"
fi
wait_for_subscriber 30 & wait_pid=$!
sleep 0.5
start_applier
wait "$wait_pid" || record_fault "$(cat wait.log)"
exit_with_result
