#!/usr/bin/env bash
# Promise: A5: no commit of the slice follows a promotion.
# Trigger: a writer commits every 5 s, each time on a new connection. VARIANT=batch commits 20 transactions each time.
#   CONTROL=1 stops it after its third run.
# Expected: the publisher rejects the writer's next run, or promote refuses, and succeeds once the writer has stopped.
# Actual: "it is ready for writes", and the subscriber never receives the writer's next commit.
# Cause: waitForQuietPeriod takes 3 s without a commit for the end of the writers, and nothing blocks them afterwards.
. "$(dirname "$0")/../lib.sh"
run_writer() {
  local run_count=0 transaction_count=1
  [ "${VARIANT:-}" != batch ] || transaction_count=20
  until [ -e stop ]; do
    yes "INSERT INTO parcel SELECT count(*) FROM parcel;" | head -n "$transaction_count" | query_publisher 2>>writer.log
    [ $((++run_count)) != 3 ] || { touch started; ! is_control || return 0; }
    sleep 5
  done
}
start_servers
query_publisher "CREATE TABLE parcel (id int PRIMARY KEY); CREATE PUBLICATION p FOR TABLE parcel"
start_replication
run_writer & writer_pid=$!
wait_until 60 test -e started || fail_setup writer
if ! is_control; then
  if "$PGFANOUT" promote s 2>promote.log; then
    wait_until 30 grep -q "has been promoted" writer.log || record_fault "promote succeeded, and the writer continues"
  else
    grep "stop its writers" promote.log || fail_setup "another refusal"
  fi
  touch stop
fi
wait "$writer_pid"
"$PGFANOUT" promote s || record_fault "promote failed after the writer had stopped"
query="SELECT count(*) FROM parcel"
has_result "$SUBSCRIBER_PORT" "$query" "$(query_publisher "$query")" || record_fault "the subscriber lacks rows"
exit_with_result
