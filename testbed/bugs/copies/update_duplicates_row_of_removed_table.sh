#!/usr/bin/env bash
# Promise: P1, P2: a change arrives exactly once, and a subscriber shows only what the publisher has had.
# Trigger: a table gets a narrower row filter on a key column, an UPDATE moves a row into that filter, and the table leaves the
#   publication before its copy. VARIANT=keyless uses a table without a key. CONTROL=1 lets the copy finish before the UPDATE.
# Expected: the retired table has the row at most once, or the subscription stops until the printed `resync --table`.
# Actual: it silently has both versions of the row. verify does not compare a retired table.
# Cause: intersectTargets in internal/publication/canceledcopy.go assumes that the subscriber has only the rows of both filters. It
#   has all rows of the earlier one, so the UPDATE becomes an INSERT beside the old version.
. "$(dirname "$0")/../lib.sh"
IDENTITY_SQL="ADD PRIMARY KEY (region, id)"
[ "${VARIANT:-}" != keyless ] || IDENTITY_SQL="REPLICA IDENTITY FULL"
start_servers
query_both "CREATE TABLE item (id int, region int); ALTER TABLE item $IDENTITY_SQL; CREATE TABLE other (id int PRIMARY KEY)"
query_publisher "INSERT INTO item VALUES (1, 2)" "CREATE PUBLICATION p FOR TABLE item, other"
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
