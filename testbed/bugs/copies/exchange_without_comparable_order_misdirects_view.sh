#!/usr/bin/env bash
# Promise: D4 (local objects keep their meaning).
# Trigger: two columns exchange their names between the publication of a root and that of its leaf. With VARIANT=child, they are the own columns of an
#   inheritance child, and a resync skips the exchange and a restore of the publisher. CONTROL=1 lets the stream deliver the exchange.
# Effect: a view of the subscriber reads each column in place of the other, and `wait` and `verify` succeed.
# Cause: the records have the attnums of another table. A leaf need not have its root's column order, and a restore moves the columns of a child.
. "$(dirname "$0")/../lib.sh"
start_servers
if [ "${VARIANT:-}" = child ]; then
  query_both "CREATE TABLE parent (id int PRIMARY KEY); CREATE TABLE member (first int, second int, PRIMARY KEY (id)) INHERITS (parent)"
  altered_table=member
else
  query_both "CREATE TABLE parent (id int PRIMARY KEY, first int, second int) PARTITION BY LIST (id); CREATE TABLE member PARTITION OF parent DEFAULT"
  altered_table=parent
fi
query_both "CREATE TABLE other (id int)" "CREATE VIEW firsts AS SELECT first FROM member"
set_up_publisher "INSERT INTO member VALUES (1, 10, 20)" "CREATE PUBLICATION p FOR TABLE parent WITH (publish_via_partition_root)"
start_replication
exchange_sql="ALTER TABLE $altered_table RENAME first TO former; ALTER TABLE $altered_table RENAME second TO first; ALTER TABLE $altered_table RENAME former TO second"
! is_control || { set_up_publisher "$exchange_sql"; require_subscriber; exchange_sql="SELECT"; }
if [ "${VARIANT:-}" = child ]; then
  stop_applier
  set_up_publisher "$exchange_sql"
  restore_publisher
  wait_until 40 is_ready_for_resync && run_command resync s || fail_setup resync
  start_applier
else
  set_up_publisher "ALTER PUBLICATION p SET TABLE other" "$exchange_sql" "ALTER PUBLICATION p SET TABLE member"
fi
exit_if_blocked
expect_equal_rows "TABLE firsts"
exit_with_result
