#!/usr/bin/env bash
# Promise: P1, P2: a transaction that commits while its tables are published arrives whole.
# Trigger: one transaction attaches a table with rows below a published root and writes another table. The root then leaves the
#   publication before its copy. VARIANT=hash drops a hash partition instead. CONTROL=1 lets the copy finish before the removal.
# Expected: the subscriber has the whole transaction, or stops before it until the printed `resync --table`.
# Actual: it has only the row of the other table. The state is streaming, and wait exits with 0.
# Cause: recordCanceledCopy in internal/publication/canceledcopy.go only sets isOutdated, so just a later row change stops the
#   subscription, although the schema change itself has added or removed rows.
. "$(dirname "$0")/../lib.sh"
start_servers
if [ "${VARIANT:-}" = hash ]; then
  query_publisher "CREATE TABLE item (id int PRIMARY KEY) PARTITION BY HASH (id)" "CREATE TABLE item_1 PARTITION OF item FOR VALUES WITH (MODULUS 1, REMAINDER 0)"
  change_sql="DROP TABLE item_1" expected_counts="0|1"
else
  query_publisher "CREATE TABLE item (id int PRIMARY KEY) PARTITION BY RANGE (id)" "CREATE TABLE item_1 (id int PRIMARY KEY)"
  change_sql="ALTER TABLE item ATTACH PARTITION item_1 FOR VALUES FROM (0) TO (10)" expected_counts="1|1"
fi
query_publisher "INSERT INTO item_1 VALUES (1); CREATE TABLE other (id int PRIMARY KEY)" "CREATE PUBLICATION p FOR TABLE item, other WITH (publish_via_partition_root)"
start_replication
is_control || stop_applier
for statement in "$change_sql; INSERT INTO other VALUES (1)" "ALTER PUBLICATION p DROP TABLE item"; do
  query_publisher "$statement" && { ! is_control || wait_for_subscriber 30; } || fail_setup "$statement"
done
is_control || start_applier
if wait_until 10 wait_for_subscriber 10; then
  row_counts=$(query_subscriber "SELECT (SELECT count(*) FROM item), count(*) FROM other")
  [ "$row_counts" = "$expected_counts" ] || record_fault "the row counts of item and other are $row_counts, expected $expected_counts"
else
  if remedy=$(print_status | grep -o -m 1 'resync s --table [a-z.]*'); then "$PGFANOUT" $remedy; fi
  wait_until 20 wait_for_subscriber 10 || record_fault "the subscription is not current: $(print_status)"
fi
exit_with_result
