#!/usr/bin/env bash
# Promise: I1 (whatever makes no progress says why within 10 s).
# Trigger: the publisher's backend that runs the COPY of a range is paused, as by a hung disk. CONTROL=1 does not pause it.
# Expected: the range is read again, or status fails with a cause.
# Actual: the state stays copying with a constant row count, status exits with 0, and no log has a warning.
# Cause: internal/publisher/snapshot.go:196 (CopyRows) has no timeout, and the applier's stall check covers only the subscriber.
. "$(dirname "$0")/../lib.sh"
start_servers
query_both "CREATE TABLE region (id int PRIMARY KEY)" "CREATE TABLE shipment (id int PRIMARY KEY, note text)"
query_publisher "CREATE PUBLICATION p FOR TABLE region" "INSERT INTO shipment SELECT generate_series(1, 100000), repeat('x', 800)"
SUBSCRIPTION_KEYS=$'max_copy_rate = "16MiB"\nmax_copy_connections = 1'
start_replication
query_publisher "ALTER PUBLICATION p ADD TABLE shipment"
find_copy_backend() {
  backend_pid=$(query_publisher "SELECT pid FROM pg_stat_progress_copy WHERE command = 'COPY TO' LIMIT 1"); [ -n "$backend_pid" ]
}
wait_until 20 find_copy_backend || fail_setup "no COPY on the publisher"
is_control || kill -STOP "$backend_pid"
is_complete_or_reported() {
  ! "$PGFANOUT" status --json >status.log 2>&1 || [ -n "$(get_status_field error)" ] || has_result "$SUBSCRIBER_PORT" "SELECT count(*) FROM shipment" 100000
}
wait_until 75 is_complete_or_reported || record_fault "no rows and no cause after 75 s: $(print_status)"
is_control || kill -CONT "$backend_pid"
exit_with_result
