#!/usr/bin/env bash
# Promise: P1, P2: a retired table has the whole transactions that were written while it was published.
# Trigger: the subscriber has a root as an ordinary table. In a backlog it gets a row filter, is updated, and is replaced by one of its leaves.
#   VARIANT=prepared omits the filter, and prepares the UPDATE. CONTROL=1 awaits each statement, and prepares none.
# Expected: the retired root has the whole UPDATE.
# Actual: it silently has only the part in the other partition. The rest is only in the leaf's new table.
# Cause: newCanceledRoute and restoreDepartedTarget (internal/publication) omit the sources that stay in the slice. The relay does not know
#   whether the subscriber's leaf is a partition of its root.
. "$(dirname "$0")/../lib.sh"
STATEMENTS=("ALTER PUBLICATION p SET TABLE event WHERE (id > 0)" "UPDATE event SET amount = 1" "ALTER PUBLICATION p SET TABLE low")
if [ "${VARIANT:-}" = prepared ] && ! is_control; then
  STATEMENTS=("BEGIN; UPDATE event SET amount = 1; PREPARE TRANSACTION 'update'" "ALTER PUBLICATION p SET TABLE low" "COMMIT PREPARED 'update'")
fi
start_servers
query_publisher "CREATE TABLE event (id int PRIMARY KEY, amount int) PARTITION BY RANGE (id); CREATE TABLE other (id int PRIMARY KEY)" \
  "CREATE TABLE low PARTITION OF event FOR VALUES FROM (0) TO (10); CREATE TABLE high PARTITION OF event FOR VALUES FROM (10) TO (20)" \
  "INSERT INTO event VALUES (1, 0), (11, 0)" "CREATE PUBLICATION p FOR TABLE event, other WITH (publish_via_partition_root)" || fail_setup "schema"
start_replication
is_control || stop_applier
for statement in "${STATEMENTS[@]}"; do
  query_publisher "$statement" && { ! is_control || wait_for_subscriber 30; } || fail_setup "$statement"
done
is_control || start_applier
wait_for_subscriber 30 || fail_setup "the copy of low"
has_result "$SUBSCRIBER_PORT" "SELECT sum(amount) FROM event" 2 || record_fault "event has $(query_subscriber "SELECT array_agg(event ORDER BY id) FROM event")"
exit_with_result
