#!/usr/bin/env bash
# Promise: A5 (promote refuses if "the publisher still commits to the slice"), P1.
# Trigger: a forgotten job commits to the slice once a second, and has an open transaction with a new row at all times.
# Expected: a refusal, as for a job that commits every millisecond (the control).
# Actual: "it is ready for writes" and exit code 0, without a warning. The slot is dropped, and the later commits never arrive.
# Cause: internal/cli/cutover.go:82 (checkRows) sees only a commit in the few milliseconds between the fence and its own read of the
#   publisher's LSN. It considers neither open transactions nor the commits during the later comparison of schema and sequences.
. "$(dirname "$0")/../lib.sh"
start_servers
query_both "CREATE TABLE orders (id int PRIMARY KEY)"; query_publisher "CREATE PUBLICATION p FOR TABLE orders"
start_replication
interval_seconds=1; is_control && interval_seconds=0.001
query_publisher "DO \$\$ BEGIN FOR id IN 1..1000000 LOOP INSERT INTO orders VALUES (id); PERFORM pg_sleep($interval_seconds); COMMIT; END LOOP; END \$\$" 2>/dev/null &
wait_until 30 has_result "$SUBSCRIBER_PORT" "SELECT count(*) > 2 FROM orders" t || fail_setup load

attempt_count=6; is_control && attempt_count=1
for _ in $(seq "$attempt_count"); do
  if run_command promote s; then
    record_fault "promoted while the publisher commits every $interval_seconds s"
    break
  fi
done
exit_with_result
