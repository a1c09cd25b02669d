#!/usr/bin/env bash
# Promise: D2, W13: a table that leaves the slice keeps its data; "all" drops only what the publisher has dropped.
# Trigger: with schema_changes = "all", partitions that are published under their own names leave the publication. The publisher detaches one,
#   drops a column of the parent, and publishes the parent again. CONTROL=1 makes the same changes inside the slice.
# Expected: the detached table keeps the column, as on the publisher.
# Actual: it silently loses the column and its values.
# Cause: selectUnsharedColumns (internal/apply/alter/missedcolumns.go) ignores retired siblings, and the drop precedes their detachment.
. "$(dirname "$0")/../lib.sh"
start_servers
query_both "CREATE TABLE event (id int PRIMARY KEY, note text) PARTITION BY RANGE (id)" "CREATE TABLE low PARTITION OF event FOR VALUES FROM (0) TO (10)" \
  "CREATE TABLE high PARTITION OF event FOR VALUES FROM (10) TO (20)"
query_publisher "INSERT INTO event VALUES (1, 'archived'), (11, 'b')" "CREATE PUBLICATION p FOR TABLE event"
SUBSCRIPTION_KEYS='schema_changes = "all"' start_replication
is_control || query_publisher "ALTER PUBLICATION p DROP TABLE event"
query_publisher "ALTER TABLE event DETACH PARTITION low" "ALTER TABLE event DROP note" "ALTER PUBLICATION p SET TABLE event" || fail_setup "DDL"
wait_for_subscriber 15 || record_fault "the subscription is not current: $(print_status)"
has_result "$SUBSCRIBER_PORT" "TABLE low" "1|archived" || record_fault "expected 1|archived in low, but the subscriber has $(query_subscriber "TABLE low")"
exit_with_result
