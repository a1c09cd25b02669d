#!/usr/bin/env bash
# Promise: D1: a dropped constraint follows.
# Trigger: a parent drops a column with ONLY, and its child renames it. Later the parent drops a CHECK constraint, and the child gets a row
#   that violates it. CONTROL=1 omits the column changes.
# Expected: the row arrives.
# Actual: a conflict without repair SQL; the subscriber's child still has the constraint.
# Cause: SuspendLinks (internal/apply/ddl/inheritance.go) makes the child's constraints local, so the parent's DROP CONSTRAINT leaves them.
. "$(dirname "$0")/../lib.sh"
start_servers
query_both "CREATE TABLE item (id int PRIMARY KEY, amount int CHECK (amount > 0), note text)" "CREATE TABLE child (PRIMARY KEY (id)) INHERITS (item)"
query_publisher "CREATE PUBLICATION p FOR ALL TABLES"
start_replication
is_control || query_publisher "ALTER TABLE ONLY item DROP note" "ALTER TABLE child RENAME note TO remark"
query_publisher "ALTER TABLE item DROP CONSTRAINT item_amount_check" "INSERT INTO child VALUES (1, -1)" || fail_setup "DDL"
wait_for_subscriber 15 || record_fault "the subscription is not current: $(print_status)"
exit_with_result
