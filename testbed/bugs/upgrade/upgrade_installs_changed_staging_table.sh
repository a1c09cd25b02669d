#!/usr/bin/env bash
# Promise: P1 (exactly once), U1 (an unfinished copy may start again), I1.
# Trigger: 0.3.0 copies a table without a key that is written meanwhile, and a long query delays the swap. The operator upgrades at that time.
#   CONTROL=1 runs the current release from the start. Needs PGFANOUT_0_3_0.
# Expected: both servers have the same rows.
# Actual: the current release installs one INSERT several times. The state is streaming, and wait exits with 0.
# Cause: 0.3.0 committed the Copy entry's changes to the staging table and kept its snapshot_id. No migration resets pgfanout.copy_tables.snapshot_id,
#   so internal/apply/copier/reuse.go (findDiscardReason) keeps the table, and the changes apply again.
. "$(dirname "$0")/../lib.sh"
CURRENT_BINARY=$PGFANOUT
is_control || PGFANOUT=${PGFANOUT_0_3_0:-}
[ -n "$PGFANOUT" ] || fail_setup "PGFANOUT_0_3_0 is not set"
start_servers
query_both "CREATE TABLE orders (id int PRIMARY KEY)" "CREATE TABLE events (kind text, payload text)"
set_up_publisher "ALTER TABLE events REPLICA IDENTITY FULL" "CREATE PUBLICATION p FOR TABLE orders" \
  "INSERT INTO events SELECT 'old', i || repeat('x', 200) FROM generate_series(1, 30000) i"
SUBSCRIPTION_KEYS='max_copy_rate = "2MiB"' start_replication
query_subscriber "SELECT pg_sleep(100)" >/dev/null 2>&1 &
set_up_publisher "ALTER PUBLICATION p ADD TABLE events"
wait_until 30 has_result "$SUBSCRIBER_PORT" "SELECT count(*) > 0 FROM pgfanout.copy_tables WHERE snapshot_id <> 0" t || fail_setup "no staging table"
set_up_publisher "INSERT INTO events VALUES ('new', '')"
has_retried_or_finished() { has_log_lines applier.log "copying tables" 3 || wait_for_subscriber 1; }
wait_until 30 has_retried_or_finished || fail_setup "no swap"
stop_applier; kill "$RELAY_PID"; wait "$RELAY_PID"
sleep 2 # exceeds the timeout of a swap that the server is still running
set_up_subscriber "SELECT pg_cancel_backend(pid) FROM pg_stat_activity WHERE query = 'SELECT pg_sleep(100)'"
is_control || has_result "$SUBSCRIBER_PORT" "SELECT count(*) FROM events" 0 || fail_setup "0.3.0 has finished the copy"
PGFANOUT=$CURRENT_BINARY
"$PGFANOUT" relay relay1 >>relay.log 2>&1 &
start_applier
wait_until 30 wait_for_subscriber 5 || fail_setup "wait failed: $(print_status)"
expect_equal_rows "SELECT kind, count(*) FROM events GROUP BY 1 ORDER BY 1"
exit_with_result
