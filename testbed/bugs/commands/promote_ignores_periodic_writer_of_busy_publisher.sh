#!/usr/bin/env bash
# Promise: A5: no commit of the slice follows a promotion.
# Trigger: a writer commits every 5 s, while an unpublished table gets 8 MB of WAL a second. CONTROL=1 omits that WAL.
# Expected: promote refuses, or the publisher rejects the writer's next run.
# Actual: "it is ready for writes", and the subscriber never receives the writer's next commit.
# Cause: the search for the writers' pauses read only the last 64 MiB of the whole cluster's WAL, however little of it the slice has.
. "$(dirname "$0")/../lib.sh"
run_writer() {
  local run_count=0
  while query_publisher "INSERT INTO parcel SELECT count(*) FROM parcel"; do
    [ $((++run_count)) != 5 ] || touch started
    sleep 5 &
    is_control || [ "$run_count" -ge 5 ] || query_publisher "TRUNCATE document; INSERT INTO document SELECT repeat('x', 1000000) FROM generate_series(1, 40)"
    wait
  done
}
start_servers
query_publisher "CREATE TABLE parcel (id int PRIMARY KEY); CREATE TABLE document (body text); ALTER TABLE document ALTER body SET STORAGE EXTERNAL;
  CREATE PUBLICATION p FOR TABLE parcel" || fail_setup schema
start_replication
run_writer 2>writer.log &
wait_until 60 test -e started || fail_setup writer
if "$PGFANOUT" promote s 2>promote.log; then
  wait_until 30 grep -q "has been promoted" writer.log || record_fault "promote succeeded, and the writer continues"
  query="SELECT count(*) FROM parcel"
  has_result "$SUBSCRIBER_PORT" "$query" "$(query_publisher "$query")" || record_fault "the subscriber lacks rows"
else
  grep "stop its writers" promote.log || fail_setup "another refusal"
fi
exit_with_result
