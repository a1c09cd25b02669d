#!/usr/bin/env bash
# Promise: D2 (a removed table keeps its data), P2 (a copy appears in one transaction).
# Trigger: an operator's table leaves the publication, a column changes from int to bool, and the table returns. It is removed again before its copy.
#   CONTROL=1 converts no column.
# Effect: the table is empty from its return until its copy. Without that copy, it silently loses all rows.
# Cause: claimUnconvertedColumns (internal/apply/alter/missedcolumns.go) records the column as created by the applier, whose conversion empties the table.
. "$(dirname "$0")/../lib.sh"
start_servers
query_both "CREATE TABLE item (id int PRIMARY KEY, flag int)" "CREATE TABLE other (id int PRIMARY KEY)"
query_publisher "INSERT INTO item VALUES (1, 5)" "CREATE PUBLICATION p FOR TABLE item, other" || fail_setup publication
start_replication
query_publisher "ALTER PUBLICATION p DROP TABLE item"
is_control || query_publisher "ALTER TABLE item ALTER flag TYPE bool USING flag > 0"
wait_for_subscriber 20 || fail_setup removal
stop_applier
query_publisher "ALTER PUBLICATION p ADD TABLE item" "ALTER PUBLICATION p DROP TABLE item"
start_applier
wait_until 30 has_settled || fail_setup "neither current nor blocked"
has_result "$SUBSCRIBER_PORT" "SELECT count(*) FROM item" 1 || record_fault "table item is empty: $(print_status)"
exit_with_result
