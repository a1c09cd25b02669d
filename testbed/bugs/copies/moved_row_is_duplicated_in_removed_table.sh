#!/usr/bin/env bash
# Promise: P1, P2: a change arrives exactly once, and a subscriber shows only what the publisher has had.
# Trigger: in a backlog, a published root gets a narrower row filter, a prepared transaction moves a row into that filter and into another
#   partition, the root leaves the publication, and the transaction commits. CONTROL=1 lets the copy finish before the UPDATE.
# Expected: the subscriber has the row at most once, or the subscription stops until the printed `resync --table`.
# Actual: it silently has both versions of the row.
# Cause: processRow in internal/publication/row.go compared the pointers to the targets of two routes, which differ for those of
#   restoreDepartedTarget (departure.go), so the DELETE was rejected and the INSERT passed.
. "$(dirname "$0")/../lib.sh"
STATEMENTS=("ALTER PUBLICATION p SET TABLE item WHERE (region = 1), other" "BEGIN; UPDATE item SET region = 1; PREPARE TRANSACTION 'move'"
  "ALTER PUBLICATION p DROP TABLE item" "COMMIT PREPARED 'move'")
start_servers
query_both "CREATE TABLE item (id int, region int, PRIMARY KEY (region, id)) PARTITION BY LIST (region)" "CREATE TABLE other (id int PRIMARY KEY)" \
  "CREATE TABLE item_1 PARTITION OF item FOR VALUES IN (1)" "CREATE TABLE item_2 PARTITION OF item FOR VALUES IN (2)"
query_publisher "INSERT INTO item VALUES (1, 2)" "CREATE PUBLICATION p FOR TABLE item, other WITH (publish_via_partition_root)"
start_replication
is_control || stop_applier
for statement in "${STATEMENTS[@]}"; do
  query_publisher "$statement" && { ! is_control || wait_for_subscriber 30; } || fail_setup "$statement"
done
is_control || start_applier
if ! wait_until 10 wait_for_subscriber 10; then
  if remedy=$(print_status | grep -o -m 1 'resync s --table [a-z0-9_.]*'); then "$PGFANOUT" $remedy; fi
  wait_until 20 wait_for_subscriber 10 || record_fault "the subscription is not current: $(print_status)"
fi
has_result "$SUBSCRIBER_PORT" "SELECT count(*) <= 1 FROM item" t ||
  record_fault "the publisher has only ever had one row, but the subscriber has $(query_subscriber "SELECT string_agg(item::text, ' ') FROM item")"
exit_with_result
