#!/bin/bash
# Promise: C1: a table that enters the slice is copied automatically. D15 stops only at rows that the subscriber has written.
# Trigger: a root leaves a publication, a later transaction publishes a nested leaf of it, and the root then replaces that leaf.
#   VARIANT=resync lists the leaf in one step, and then runs resync. CONTROL=1 lists it in one step, without resync.
# Expected: the root is copied.
# Actual: blocked at "rows that were written on the subscriber while it was outside the slice", although only the applier has written them.
# Cause: the root is retired while the subscription writes its nested leaf, whose rows therefore count as later rows.
. "$(dirname "$0")/../lib.sh"
set_publication() { query_publisher "ALTER PUBLICATION p $1" "UPDATE event SET amount = amount + 1" && wait_for_subscriber 20; }
start_servers
query_both "CREATE TABLE event (id int PRIMARY KEY, amount int) PARTITION BY RANGE (id);
  CREATE TABLE year_1 PARTITION OF event FOR VALUES FROM (0) TO (20) PARTITION BY RANGE (id); CREATE TABLE day_1 PARTITION OF year_1 FOR VALUES FROM (0) TO (10)"
query_publisher "INSERT INTO event VALUES (1, 1)" "CREATE PUBLICATION p FOR TABLE event WITH (publish_via_partition_root)" || fail_setup "publication"
start_replication
is_control || [ "${VARIANT:-}" = resync ] || set_publication "DROP TABLE event" || fail_setup "removal of the root"
set_publication "SET TABLE day_1" || fail_setup "publication of the leaf"
if ! is_control && [ "${VARIANT:-}" = resync ]; then
  stop_applier
  "$PGFANOUT" resync s >resync.log 2>&1 || fail_setup "resync"
  start_applier
  set_publication "SET TABLE day_1" && set_publication "SET TABLE day_1" || fail_setup "writes after resync"
fi
set_publication "SET TABLE event" || record_fault "stopped: $(print_status)"
has_result "$SUBSCRIBER_PORT" "TABLE event" "$(query_publisher "TABLE event")" || record_fault "event differs from the publisher's"
exit_with_result
