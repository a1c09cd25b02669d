#!/usr/bin/env bash
# Promise: P3, P4: a prepared transaction ends with the publisher's outcome, and only a real conflict stops a subscription.
# Trigger: a table gets another row filter and leaves the publication before its copy, while a transaction that has updated a row of only
#   the new filter is in doubt. VARIANT=widened removes the filter after the PREPARE, and a copy of another table resends the transaction.
#   CONTROL=1 lets the copy finish before the removal.
# Expected: the subscription becomes current, by itself or after the printed `resync --table`.
# Actual: it stops with "the row does not exist", although only the applier has written the subscriber.
# Cause: ReadDeparture in internal/relay/stream/resend.go returns the slice at the departure, without Departure.canceled. The Prepare
#   entry therefore has the rows of a filter that no copy has delivered.
. "$(dirname "$0")/../lib.sh"
PREPARE_SQL="BEGIN; UPDATE item SET amount = 1; INSERT INTO other VALUES (1); PREPARE TRANSACTION 'payment'"
start_servers
query_both "CREATE TABLE item (id int PRIMARY KEY, amount int); CREATE TABLE other (id int PRIMARY KEY)"
query_publisher "INSERT INTO item VALUES (1, 0), (2, 0)" "CREATE PUBLICATION p FOR TABLE item WHERE (id = 1), other"
start_replication
is_control || stop_applier
if [ "${VARIANT:-}" = widened ]; then
  run_statements "$PREPARE_SQL" "ALTER PUBLICATION p SET TABLE item, other" "ALTER PUBLICATION p DROP TABLE item"
  is_control || start_applier
  wait_until 20 wait_for_subscriber 10
  run_statements "ALTER PUBLICATION p SET TABLE other WHERE (id > 0)"
else
  run_statements "ALTER PUBLICATION p SET TABLE item WHERE (id = 2), other" "$PREPARE_SQL" "ALTER PUBLICATION p DROP TABLE item"
  is_control || start_applier
fi
wait_until 10 wait_for_subscriber 10
run_statements "COMMIT PREPARED 'payment'"
if ! wait_until 15 wait_for_subscriber 10; then
  print_status
  if remedy=$(print_status | grep -o -m 1 'resync s --table [a-z.]*'); then "$PGFANOUT" $remedy; fi
  wait_until 15 wait_for_subscriber 10 || record_fault "the subscription is not current: $("$PGFANOUT" status 2>&1)"
fi
has_result "$SUBSCRIBER_PORT" "SELECT id FROM other" 1 || record_fault "the table other lacks its row"
exit_with_result
