#!/usr/bin/env bash
# Promise: D10 (a table that is dropped or replaced on the subscriber makes it `blocked` and fails `wait`), I1.
# Trigger: after `adopt`, and before the table's next row change, the table is dropped and created again on the subscriber; the publisher then
#   inserts a row. VARIANT=column replaces a column instead, and VARIANT=restore does that after a dump and restore. CONTROL=1 updates one row first.
# Effect: the subscription is `streaming` and `wait` succeeds, although all earlier rows or values are missing.
# Cause: IsTableReplaced (internal/apply/store/tables.go) and checkColumnNumbers (internal/apply/direct/columns.go) need rows of pgfanout.replicated_columns,
#   which `adopt` does not write and a restore invalidates. The INSERT claims the empty table, which ends the stop of check_table_files.
. "$(dirname "$0")/../lib.sh"
start_servers
query_both "CREATE TABLE t (id int PRIMARY KEY, note text)"
query_publisher "INSERT INTO t VALUES (1, 'a'), (2, 'b')" "CREATE PUBLICATION p FOR TABLE t"
start_subscription
if is_control; then query_publisher "UPDATE t SET note = note WHERE id = 1"; wait_for_subscriber 30 || fail_setup "UPDATE"; fi
if [ -z "${VARIANT:-}" ]; then
  query_subscriber "DROP TABLE t; CREATE TABLE t (id int PRIMARY KEY, note text)"
  wait_until 20 has_state blocked || fail_setup "the replaced table is not noticed"
else
  query_subscriber "ALTER TABLE t DROP note; ALTER TABLE t ADD note text"
fi
query_publisher "INSERT INTO t VALUES (3, 'c')"
is_current_or_failed() { wait_for_subscriber 1 || [ "$(get_status_field error_lsn)" != null ]; }
wait_until 20 is_current_or_failed
print_status
if wait_for_subscriber 2; then record_fault "wait succeeds, but the subscriber has $(query_subscriber "SELECT array_agg(t ORDER BY id) FROM t")"; fi
exit_with_result
