#!/usr/bin/env bash
# Promise: A5 (no commit of the slice follows a promotion), P1.
# Trigger: a forgotten job connects, commits to the slice and disconnects every 45 s. CONTROL=1 does so every second.
# Expected: a refusal, or the publisher rejects the job's next write.
# Actual: "it is ready for writes" and exit code 0. The job's next commit never arrives.
# Cause: the quiet period ends after at most 30 s, and promote does not block the publisher's writers.
. "$(dirname "$0")/../lib.sh"
start_servers
query_both "CREATE TABLE orders (id int PRIMARY KEY)"; query_publisher "CREATE PUBLICATION p FOR TABLE orders"
start_replication
interval_seconds=45; is_control && interval_seconds=1
for id in $(seq 1000); do query_publisher "INSERT INTO orders VALUES ($id)"; sleep "$interval_seconds"; done >job.log 2>&1 &
wait_until 150 has_result "$SUBSCRIBER_PORT" "SELECT count(*) > 2 FROM orders" t || fail_setup load
if run_command promote s; then
  row_count=$(query_subscriber "SELECT count(*) FROM orders")
  has_job_run() { grep -q "has been promoted" job.log || has_result "$PUBLISHER_PORT" "SELECT count(*) > $row_count FROM orders" t; }
  wait_until 90 has_job_run || fail_setup "the job has ended"
  expect_equal_rows "SELECT count(*) FROM orders"
fi
exit_with_result
