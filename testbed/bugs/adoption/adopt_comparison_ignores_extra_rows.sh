#!/usr/bin/env bash
# Promise: P1 (exactly once), A1 (journal/bugs/adopt-unproven-lsn.md: the subscriber must have the rows of --lsn).
# Trigger: a dump of an insert-only table is adopted with an LSN before its last INSERT.
#   VARIANT=delete: the publication omits only TRUNCATE, and the LSN follows a DELETE that the dump lacks.
# Expected: `adopt` refuses, as it does if all actions are published (the control).
# Actual: `adopt` and `wait` exit with 0. The INSERT is applied twice, or the DELETE never.
# Cause: internal/cli/adopt/ownership.go, compareRows, relies on IsSkipped for such a table, but verify now compares it and ignores its extra rows.
. "$(dirname "$0")/../lib.sh"
start_servers
if is_control; then ACTIONS="insert, update, delete, truncate"; elif [ "${VARIANT:-}" = delete ]; then ACTIONS="insert, update, delete"; else ACTIONS=insert; fi
query_publisher "CREATE TABLE events (id int)" "ALTER TABLE events REPLICA IDENTITY FULL" "INSERT INTO events VALUES (1)" \
  "CREATE PUBLICATION p FOR TABLE events WITH (publish = '$ACTIONS')"
write_config; start_relay
wait_until 30 is_relay_streaming 2>/dev/null || fail_setup relay
restore_dump() { "$PG_BIN/pg_dump" -t events "$(format_dsn "$PUBLISHER_PORT")" | query_subscriber >/dev/null || fail_setup "restore the dump"; }
read_lsn() { LSN=$(query_publisher "SELECT pg_current_wal_lsn()"); }
if [ "${VARIANT:-}" = delete ]; then
  restore_dump; query_publisher "DELETE FROM events"; read_lsn
else
  read_lsn; query_publisher "INSERT INTO events VALUES (2)"; restore_dump
fi

run_command adopt s --lsn "$LSN" || exit_with_result
start_applier
run_command wait --timeout 20s && expect_equal_rows "SELECT id FROM events ORDER BY id"
exit_with_result
