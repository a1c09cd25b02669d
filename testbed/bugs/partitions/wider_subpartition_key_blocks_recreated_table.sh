#!/usr/bin/env bash
# Promise: D1, D2, D4: a table whose name is reused becomes NAME_retired_N, and a stop has repair SQL that resumes it.
# Trigger: the publisher creates a published root again, in order to widen a column from integer to bigint. On the subscriber, that column is the key of
#   a partition that is partitioned itself, or with VARIANT=expression a part of the root's key expression. CONTROL=1 keeps the column's type.
# Expected: the former table is retired, and the new one receives the rows.
# Actual: the subscription is blocked with `cannot alter column "id" because it is part of the partition key`, and has no repair SQL.
# Cause: NeedsKeyConversion (internal/apply/ddl/conversion.go) examines only the plain key columns of the root.
. "$(dirname "$0")/../lib.sh"
start_servers
key_type=bigint
! is_control || key_type=int
# format_creation_sql KEY_TYPE
format_creation_sql() {
  echo "CREATE TABLE event (id $1, region int) PARTITION BY LIST (region); CREATE TABLE event_rest PARTITION OF event DEFAULT PARTITION BY RANGE (id);" \
    "CREATE TABLE event_leaf PARTITION OF event_rest DEFAULT"
}
if [ "${VARIANT:-}" = expression ]; then
  format_creation_sql() { echo "CREATE TABLE event (id $1, region int) PARTITION BY LIST ((id % 2)); CREATE TABLE event_rest PARTITION OF event DEFAULT"; }
fi
query_both "$(format_creation_sql int)"
set_up_publisher "INSERT INTO event VALUES (1, 1)" "CREATE PUBLICATION p FOR ALL TABLES WITH (publish_via_partition_root)"
start_replication
set_up_publisher "DROP TABLE event; $(format_creation_sql $key_type)" "INSERT INTO event VALUES (2, 2)"
expect_no_stop
if [ "$FAULT_COUNT" != 0 ]; then
  set_up_subscriber "ALTER TABLE event RENAME TO former_event"
  wait_for_subscriber 20 && echo "a rename on the subscriber resumes the subscription" || print_status
fi
expect_equal_rows "TABLE event"
exit_with_result
