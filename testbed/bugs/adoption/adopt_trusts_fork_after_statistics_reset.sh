#!/usr/bin/env bash
# Promise: P1 (exactly once), A1.
# Trigger: a promoted base backup has applied commits through a built-in subscription, which is dropped. The server then crashes,
#   which resets its statistics. CONTROL=1 restarts it cleanly.
# Expected: `adopt` neither advises nor accepts the LSN of the promotion.
# Actual: it refuses the correct LSN because of a later TRUNCATE, advises that of the promotion, and commits are applied twice.
# Cause: internal/cli/adopt/fork.go, wasSliceWritten, takes absent statistics for proof of no write, also after a crash.
. "$(dirname "$0")/../lib.sh"
start_server publisher "$PUBLISHER_PORT"
query_publisher "CREATE TABLE events (id int)" "CREATE TABLE staging (id int)" "CREATE PUBLICATION p FOR TABLE events, staging"
write_config; start_relay
wait_until 30 is_relay_streaming 2>/dev/null || fail_setup relay
create_base_backup "$PUBLISHER_PORT" subscriber "$SUBSCRIBER_PORT" -R
run_pg_ctl subscriber start && has_result "$SUBSCRIBER_PORT" "SELECT pg_promote()" t || fail_setup "promote the backup"
query_subscriber "CREATE SUBSCRIPTION builtin CONNECTION '$(format_dsn "$PUBLISHER_PORT")' PUBLICATION p WITH (copy_data = false)" 2>/dev/null
query_publisher "INSERT INTO events VALUES (1)"
wait_until 30 has_result "$SUBSCRIBER_PORT" "SELECT count(*) FROM events" 1 || fail_setup "built-in subscription"
query_subscriber "DROP SUBSCRIPTION builtin" 2>/dev/null
if is_control; then SHUTDOWN_MODE=fast; else SHUTDOWN_MODE=immediate; fi
run_pg_ctl subscriber -m "$SHUTDOWN_MODE" restart || fail_setup restart
LSN=$(query_publisher "SELECT pg_current_wal_lsn()")
query_publisher "TRUNCATE staging"

if ! run_command adopt s --lsn "$LSN"; then
  ADVISED_LSN=$(grep -oP 'so use --lsn \K[0-9A-F/]+' command.out) || exit_with_result
  run_command adopt s --lsn "$ADVISED_LSN" || exit_with_result
fi
start_applier
run_command wait --timeout 20s && expect_equal_rows "SELECT id FROM events ORDER BY id"
exit_with_result
