#!/usr/bin/env bash
# Promise: P2, D2, I2: a table that leaves the slice keeps its data, and loses only rows that the publisher has removed.
# Trigger: an integer column becomes timestamptz by USING while its table is outside the publication. In a backlog, the table
#   returns and leaves again. CONTROL=1 lets the copy finish in between.
# Expected: the subscriber has the row in its former or its new version.
# Actual: its table is silently empty.
# Cause (inferred): after claimUnconvertedColumns (internal/apply/alter/missedcolumns.go), the conversion empties the table, and relies on the canceled copy.
. "$(dirname "$0")/../lib.sh"
start_servers
query_both "CREATE TABLE item (id int PRIMARY KEY, created_at int)"
query_publisher "INSERT INTO item VALUES (1, 1)" "CREATE PUBLICATION p FOR TABLE item"
start_replication
query_publisher "ALTER PUBLICATION p DROP TABLE item" "ALTER TABLE item ALTER created_at TYPE timestamptz USING to_timestamp(created_at)" &&
  wait_for_subscriber 30 || fail_setup "removal"
is_control || stop_applier
query_publisher "ALTER PUBLICATION p ADD TABLE item" && { ! is_control || wait_for_subscriber 15 || has_state blocked; } || fail_setup "return"
query_publisher "ALTER PUBLICATION p DROP TABLE item"
is_control || start_applier
wait_for_subscriber 15
has_result "$SUBSCRIBER_PORT" "SELECT count(*) FROM item" 1 || record_fault "the subscriber's table is empty: $(print_status)"
exit_with_result
