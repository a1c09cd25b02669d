#!/usr/bin/env bash
# Promise: L1: a relay needs 512 MiB and an applier 256 MiB, each plus twice the largest row.
# Trigger: Copy 8 tables that each have two rows of 100 MiB.
# Expected: the relay stays below 712 MiB, and the applier below 456 MiB.
# Actual: both exceed their bounds.
# Cause: internal/relay/copysource/rows.go and ranges.go read the rows of all ranges at once, outside the budget for large rows; the applier loads them
#   likewise.
. "$(dirname "$0")/../lib.sh"
start_servers
query_both "CREATE TABLE t (id int PRIMARY KEY)" "CREATE SCHEMA documents"; set_up_publisher "CREATE PUBLICATION p FOR TABLE t"
start_replication
if is_control; then row_size=1; else row_size=100; fi # MiB
for number in 1 2 3 4 5 6 7 8; do
  query_both "CREATE TABLE documents.t$number (id int PRIMARY KEY, content text)"
  set_up_publisher "INSERT INTO documents.t$number SELECT generate_series(1, 2), repeat('x', $row_size * 1024 * 1024)"
done
set_up_publisher "ALTER PUBLICATION p ADD TABLES IN SCHEMA documents"
wait_for_subscriber 90 || fail_setup "pgfanout wait: $(cat wait.log)"
# expect_peak_memory NAME PID LIMIT_MIB
expect_peak_memory() {
  local peak; peak=$(awk '/VmHWM/ { print int($2 / 1024) }' "/proc/$2/status")
  [ "$peak" -le "$3" ] || record_fault "the $1 used $peak MiB, expected at most $3 MiB"
}
expect_peak_memory relay "$RELAY_PID" $((512 + 2 * row_size))
expect_peak_memory applier "$APPLIER_PID" $((256 + 2 * row_size))
exit_with_result
