#!/usr/bin/env bash
# Promise: C1, D15: a table that returns to the slice is copied automatically, unless the subscriber has written it.
# Trigger: in one backlog a retired table returns, is rewritten by ALTER COLUMN TYPE, leaves and returns again. CONTROL=1 omits the rewrite.
# Expected: the table is copied.
# Actual: the subscription is blocked with "it has rows that were written on the subscriber". The printed resync works.
# Cause: renewRetirements (internal/apply/alter/retirement.go) missed the row versions of the applier's own conversion.
. "$(dirname "$0")/../lib.sh"
start_servers
query_publisher "CREATE TABLE item (id int PRIMARY KEY, amount int); CREATE TABLE other (id int PRIMARY KEY)" \
  "INSERT INTO item VALUES (1, 1)" "CREATE PUBLICATION p FOR TABLE item, other"
start_replication
query_publisher "ALTER PUBLICATION p DROP TABLE item" && wait_for_subscriber 20 || fail_setup "the first removal"
stop_applier
query_publisher "ALTER PUBLICATION p ADD TABLE item"
is_control || query_publisher "ALTER TABLE item ALTER amount TYPE bigint"
query_publisher "ALTER PUBLICATION p DROP TABLE item" "UPDATE item SET amount = 2" "ALTER PUBLICATION p ADD TABLE item"
start_applier
wait_until 20 wait_for_subscriber 10 || record_fault "the subscription is not current: $(print_status)"
has_result "$SUBSCRIBER_PORT" "SELECT amount FROM item" 2 || record_fault "the table item was not copied"
exit_with_result
