#!/usr/bin/env bash
# Promise: A5 and docs/moving.md: if the slice's commits have paused repeatedly in their last minute, promote needs twice that pause without a commit.
# Trigger: a writer commits every 5 s, while an unpublished table gets 8 MB of WAL a second. CONTROL=1 omits that WAL.
# Expected: promote refuses.
# Actual: "it is ready for writes", and the subscriber never receives the writer's next commit.
# Cause: readCommitTimes (cli/quietperiod.go) reads only the last 64 MiB of the whole cluster's WAL, however little of it the slice has.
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
run_writer &
wait_until 60 test -e started || fail_setup writer
if "$PGFANOUT" promote s 2>promote.log; then
  sleep 5
  query="SELECT count(*) FROM parcel"
  record_fault "promote succeeded beside the writer; the publisher has $(query_publisher "$query") rows, and the subscriber $(query_subscriber "$query")"
else
  grep "stop its writers" promote.log || fail_setup "another refusal"
fi
exit_with_result
