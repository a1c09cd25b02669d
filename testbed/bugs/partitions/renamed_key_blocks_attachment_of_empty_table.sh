#!/usr/bin/env bash
# Promise: D1, D7: renames and attachments commit with their transaction.
# Trigger: one transaction renames the key column of a published root and of an empty published table, and attaches that table.
#   With VARIANT=column the table has a row and another column is renamed. CONTROL=1 attaches it in a later transaction.
# Expected: the subscriber's root has the publisher's columns, and the subscription continues.
# Actual: the subscription is blocked with "multiple primary keys". In the variant, the root silently gets a second column under the former name, which no change updates.
# Cause: the table leaves the slice with its former column names, and attachMember (internal/apply/alter/members.go) aligns it with the root by name.
. "$(dirname "$0")/../lib.sh"
start_servers
column=id
query_both "CREATE TABLE event (id int PRIMARY KEY, amount int) PARTITION BY LIST (id)"
set_up_publisher "CREATE TABLE staged (id int PRIMARY KEY, amount int)" "CREATE PUBLICATION p FOR ALL TABLES WITH (publish_via_partition_root)"
[ "${VARIANT:-}" != column ] || { column=amount; set_up_publisher "INSERT INTO staged VALUES (1, 1)"; }
start_replication
rename_sql="ALTER TABLE event RENAME $column TO renamed; ALTER TABLE staged RENAME $column TO renamed"
attach_sql="ALTER TABLE event ATTACH PARTITION staged FOR VALUES IN (1, 2)"
if is_control; then set_up_publisher "$rename_sql" "$attach_sql"; else set_up_publisher "$rename_sql; $attach_sql"; fi
set_up_publisher "INSERT INTO event VALUES (2, 2)"
expect_no_stop
if [ "$FAULT_COUNT" != 0 ]; then
  set_up_subscriber "ALTER TABLE staged RENAME $column TO renamed"
  wait_for_subscriber 20 && echo "the rename on the subscriber resumes the subscription" || print_status
fi
expect_equal_rows "SELECT row_to_json(event) FROM event ORDER BY event"
exit_with_result
