#!/usr/bin/env bash
# Promise: C1, P4: a table that leaves the slice before its copy gets the changes of the rows that both definitions have, and only a
#   real conflict stops a subscription.
# Trigger: a table gets a narrower row filter, an UPDATE moves a row into that filter, and the table leaves the publication before its
#   copy. VARIANT=dropped drops the table instead. CONTROL=1 keeps it published.
# Expected: the subscription becomes current, by itself or after the printed `resync --table`.
# Actual: it stops with a duplicate primary key, although only the applier has written the subscriber.
# Cause: intersectTargets in internal/publication/canceledcopy.go assumes that the subscriber has only the rows of both filters. It
#   has all rows of the earlier one, so the UPDATE becomes an INSERT of an existing row.
. "$(dirname "$0")/../lib.sh"
start_servers
query_both "CREATE TABLE item (id int PRIMARY KEY, region int); ALTER TABLE item REPLICA IDENTITY FULL; CREATE TABLE other (id int PRIMARY KEY)"
query_publisher "INSERT INTO item VALUES (1, 1), (2, 2)" "CREATE PUBLICATION p FOR TABLE item, other"
start_replication
stop_applier
REMOVAL_SQL="ALTER PUBLICATION p DROP TABLE item"
[ "${VARIANT:-}" != dropped ] || REMOVAL_SQL="DROP TABLE item"
query_publisher "ALTER PUBLICATION p SET TABLE item WHERE (region = 1), other" \
  "UPDATE item SET region = 1 WHERE id = 2; INSERT INTO other VALUES (1)" || fail_setup UPDATE
is_control || query_publisher "$REMOVAL_SQL" || fail_setup "$REMOVAL_SQL"
start_applier
if ! wait_until 10 wait_for_subscriber 10; then
  print_status
  if remedy=$(print_status | grep -o -m 1 'resync s --table [a-z.]*'); then "$PGFANOUT" $remedy; fi
  wait_until 20 wait_for_subscriber 10 || record_fault "the subscription is not current: $(print_status)"
fi
has_result "$SUBSCRIBER_PORT" "SELECT id FROM other" 1 || record_fault "the table other lacks its row"
exit_with_result
