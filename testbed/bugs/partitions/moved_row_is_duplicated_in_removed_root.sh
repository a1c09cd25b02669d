#!/usr/bin/env bash
# Promise: P1, P2: a change arrives exactly once, and a subscriber shows only what the publisher has had.
# Trigger: a published root gets a narrower row filter, an UPDATE moves a row into that filter and into another partition, and the root
#   leaves the publication before its copy. CONTROL=1 lets the copy finish before the UPDATE.
# Expected: the retired table has the row at most once, or the subscription stops until the printed `resync --table`.
# Actual: it silently has both versions of the row.
# Cause: WAL has that UPDATE as a DELETE and an INSERT. intersectTargets in internal/publication/canceledcopy.go rejects the DELETE,
#   although the subscriber has the row, and only appendEnteringRow calls mayStoreRejectedRow.
. "$(dirname "$0")/../lib.sh"
start_servers
query_both "CREATE TABLE item (id int, region int, PRIMARY KEY (region, id)) PARTITION BY LIST (region)" "CREATE TABLE other (id int PRIMARY KEY)" \
  "CREATE TABLE item_1 PARTITION OF item FOR VALUES IN (1)" "CREATE TABLE item_2 PARTITION OF item FOR VALUES IN (2)"
query_publisher "INSERT INTO item VALUES (1, 2)" "CREATE PUBLICATION p FOR TABLE item, other WITH (publish_via_partition_root)"
start_replication
is_control || stop_applier
run_statements "ALTER PUBLICATION p SET TABLE item WHERE (region = 1), other" "UPDATE item SET region = 1" "ALTER PUBLICATION p DROP TABLE item"
is_control || start_applier
if ! wait_until 10 wait_for_subscriber 10; then
  if remedy=$(print_status | grep -o -m 1 'resync s --table [a-z.]*'); then "$PGFANOUT" $remedy; fi
  wait_until 20 wait_for_subscriber 10 || record_fault "the subscription is not current: $(print_status)"
fi
has_result "$SUBSCRIBER_PORT" "SELECT count(*) <= 1 FROM item" t ||
  record_fault "the publisher has only ever had one row, but the subscriber has $(query_subscriber "SELECT string_agg(item::text, ' ') FROM item")"
exit_with_result
