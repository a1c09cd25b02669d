#!/usr/bin/env bash
# Promise: I3 and C5: no table stops a subscription that does not receive it, and a copy waits for no prepared transaction.
# Trigger: Leave a transaction on an unpublished table prepared while the change log passes max_log_size. Add a table to the publication, and keep
#   writing.
# Expected: the slot of the current subscriber survives, and the table is copied at the latest after the verdict.
# Actual: the copy is blocked, restart_lsn stays at its start, and the slot is lost.
# Cause: internal/relay/copy.go:23 needs the log from the oldest open transaction of any table, and the waiting copy retains the log.
. "$(dirname "$0")/../lib.sh"
start_servers
query_both "CREATE TABLE t (id serial PRIMARY KEY, note text)" "CREATE TABLE added (id int PRIMARY KEY)"
set_up_publisher "CREATE TABLE unpublished (id int)" "CREATE PUBLICATION p FOR TABLE t" "INSERT INTO added VALUES (1)"
TOP_KEYS='max_log_size = "12MiB"' RELAY_KEYS='segment_size = "1MiB"'; start_configured_replication
# Each step adds about 1.2 MiB to the change log, and the subscriber confirms it before the next.
write_rows() {
  for step in $(seq 13); do
    set_up_publisher "INSERT INTO t (note) SELECT concat(gen_random_uuid(), gen_random_uuid(), gen_random_uuid(), gen_random_uuid()) FROM generate_series(1, 15000)"
    wait_until 3 has_result "$PUBLISHER_PORT" "SELECT state = 'lost' OR confirmed_lsn >= '$(query_publisher "SELECT pg_current_wal_lsn()")' FROM pgfanout.slots" t
  done
}
is_control || set_up_publisher "BEGIN; INSERT INTO unpublished VALUES (0); PREPARE TRANSACTION 'other'"
write_rows; require_subscriber
set_up_publisher "ALTER PUBLICATION p ADD TABLE added"; wait_for_outcome; echo "after ADD TABLE: $(print_status)"
write_rows
is_control || set_up_publisher "COMMIT PREPARED 'other'"
wait_for_subscriber 20 || { has_state lost || fail_setup "pgfanout wait: $(cat wait.log)"; record_fault "$(print_status)"; }
exit_with_result
