#!/usr/bin/env bash
# Promise: C1, C6: a table that returns with a narrower column list is copied, unless rows have taken each other's keys.
# Trigger: while it is outside the publication, `UPDATE item SET stock = stock + 1` gives one row the former value of another. No key changes.
#   CONTROL=1 adds 100 instead.
# Expected: the table is copied.
# Actual: it stops with "rows have taken the keys of others".
# Cause: GetMovedKeyCheckSQL (internal/apply/target/succession.go) takes one coincidence as evidence; it needs no exchange.
. "$(dirname "$0")/../lib.sh"
start_servers
query_both "CREATE TABLE item (id int PRIMARY KEY, stock int, cost int)"
query_publisher "INSERT INTO item VALUES (1, 5, 10), (2, 6, 20)" "CREATE PUBLICATION p FOR TABLE item"
start_replication
query_publisher "ALTER PUBLICATION p DROP TABLE item" "UPDATE item SET stock = stock + $(is_control && echo 100 || echo 1)" \
  "ALTER PUBLICATION p ADD TABLE item (id, stock)" || fail_setup "DDL"
wait_for_subscriber 15 || record_fault "the subscription is not current: $(print_status)"
exit_with_result
