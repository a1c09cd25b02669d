#!/usr/bin/env bash
# Promise: D3 (schema_changes = "all" follows plain indexes), R4 (processes retry), K14.
# Trigger: the subscriber's volume lacks the space for an index when CREATE UNIQUE INDEX CONCURRENTLY arrives. Space is freed afterwards.
#   The control does not fill the volume.
# Expected: the index is built once there is space, or `status` reports the cause.
# Actual: the statement is discarded with a log line. An invalid index remains and enforces nothing, and `status` and `wait` exit with 0.
# Cause: internal/apply/monitor/concurrent.go takes every SQLSTATE outside classes 08 and 57 for a permanent rejection, also 53100 (disk_full).
. "$(dirname "$0")/../lib.sh"
create_volume subscriber 400M
start_servers
query_both "CREATE TABLE t (id int PRIMARY KEY, value bytea)"
query_publisher "CREATE PUBLICATION p FOR TABLE t" "$(format_insert t 1 20000)"
SUBSCRIPTION_KEYS='schema_changes = "all"' start_replication
query_subscriber "SELECT pg_switch_wal()" CHECKPOINT >/dev/null
is_control || fill_volume subscriber $((4 << 20))
query_publisher "CREATE UNIQUE INDEX CONCURRENTLY t_value ON t (value)"
is_control || wait_until 30 grep -q "No space left" subscriber.log || fail_setup "the index build did not fail"
rm -f subscriber/filler
query_publisher "INSERT INTO t VALUES (0)"
if ! wait_until 30 has_result "$SUBSCRIBER_PORT" "SELECT indisvalid FROM pg_index WHERE indexrelid = to_regclass('t_value')" t &&
  wait_for_subscriber 20 && "$PGFANOUT" status >status.log; then
  grep omitted applier.log
  record_fault "index t_value is not valid, but status and wait exit with 0: $(print_status)"
fi
exit_with_result
