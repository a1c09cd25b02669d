#!/usr/bin/env bash
# Promise: A4, A5 (promote refuses while rows are missing), P1.
# Trigger: the dsn of promote names a restored backup of the subscriber, while the applier still writes the original. The relay has deleted
#   the segments with the commits that the backup lacks.
# Expected: a refusal, as while the change log has those commits (the control).
# Actual: "it is ready for writes" with 0 of 100 rows, and the slot of the healthy subscriber is dropped.
# Cause: internal/cli/cutover.go:131 raises the start of the examined range to FloorLSN, even above the subscriber's position. checkRows
#   never compares that position with the LSN for which promote has waited.
. "$(dirname "$0")/../lib.sh"
start_servers
query_both "CREATE TABLE orders (id int PRIMARY KEY)"
query_publisher "CREATE TABLE others (note text)" "CREATE PUBLICATION p FOR TABLE orders" "CREATE PUBLICATION q FOR TABLE others"
RELAY_KEYS='segment_size = "64KiB"' start_replication
create_base_backup "$SUBSCRIBER_PORT" restored "$BUILTIN_PORT"
run_pg_ctl restored start || fail_setup "start of the backup"
sed "s/port=$SUBSCRIBER_PORT/port=$BUILTIN_PORT/" pgfanout.toml >restored.toml
query_publisher "INSERT INTO orders SELECT generate_series(1, 100)"
commit_lsn=$(query_publisher "SELECT pg_current_wal_lsn()")
advance_log_floor() {
  query_publisher "INSERT INTO others SELECT md5(id::text) FROM generate_series(1, 5000) id"
  has_result "$PUBLISHER_PORT" "SELECT '$("$PGFANOUT" status --json | jq -r '.relays[0].floor_lsn')'::pg_lsn > '$commit_lsn'" t
}
is_control || wait_until 70 advance_log_floor || fail_setup "the relay did not delete its segment"
if run_command promote s -c restored.toml; then
  has_result "$BUILTIN_PORT" "SELECT count(*) FROM orders" 100 || record_fault "the promoted database lacks the 100 orders"
fi
exit_with_result
