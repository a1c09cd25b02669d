#!/usr/bin/env bash
# Promise: I2 (others' data never changes), D4, D13; "The subscriber's own table, column or other object has the new name" stops (docs/schema-changes.md).
# Trigger: after `adopt`, or with VARIANT=restore after a dump and restore of the subscriber, and before the table's next row change, the publisher
#   renames a column to the name of a subscriber-only column. CONTROL=1 updates one row first.
# Effect: an automatic copy silently overwrites every subscriber-only value; the subscription stays `streaming`.
# Cause: RenameColumns (internal/apply/ddl/column.go) requests a copy without CopyReason.LocalColumn if pgfanout.replicated_columns has no valid record.
. "$(dirname "$0")/../lib.sh"
start_servers
query_both "CREATE TABLE t (id int PRIMARY KEY, remark text)"
query_publisher "INSERT INTO t VALUES (1, 'publisher'), (2, 'publisher')" "CREATE PUBLICATION p FOR TABLE t"
query_subscriber "ALTER TABLE t ADD note text"
start_subscription
query_subscriber "UPDATE t SET note = 'local'"
if is_control; then query_publisher "UPDATE t SET remark = remark WHERE id = 1"; fi
query_publisher "ALTER TABLE t RENAME remark TO note"
wait_until 30 has_settled || fail_setup "neither applied nor blocked"
print_status
actual=$(query_subscriber "SELECT string_agg(note, ',') FROM t")
[ "$actual" = local,local ] || record_fault "subscriber-only column note: expected local,local, actual $actual"
exit_with_result
