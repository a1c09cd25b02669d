#!/usr/bin/env bash
# Promise: U1, C1, C6, D4. REGRESSION: 0.3.0 passes.
# Trigger: under 0.3.0, the operator replaces a table that has a subscriber-only column, keeps the former as a backup, and runs resync --table.
#   After the upgrade, a wider row filter causes an automatic copy. CONTROL=1 runs the current release from the start. Needs PGFANOUT_0_3_0.
# Expected: the copy completes, and the current subscriber-only values stay.
# Actual: it is blocked ("the subscriber's public.item_backup has received its rows so far"). The repair SQL renames the live table and gives its
#   name to the backup, so that item has outdated subscriber-only values.
# Cause: 0.3.0 left the backup bound to the publisher's OID. internal/apply/alter/binding.go (requireUnusedTable) accepts another table only during a
#   requested copy (isHandedOver), even if that table is already bound to the same OID.
. "$(dirname "$0")/../lib.sh"
CURRENT_BINARY=$PGFANOUT
is_control || PGFANOUT=${PGFANOUT_0_3_0:-}
[ -n "$PGFANOUT" ] || fail_setup "PGFANOUT_0_3_0 is not set"
start_servers
query_both "CREATE TABLE item (id int PRIMARY KEY)"
set_up_subscriber "ALTER TABLE item ADD shelf text"
set_up_publisher "INSERT INTO item VALUES (1)" "CREATE PUBLICATION p FOR TABLE item WHERE (id < 10)"
start_replication
set_up_subscriber "UPDATE item SET shelf = 'old'" "ALTER TABLE item RENAME TO item_backup; CREATE TABLE item (LIKE item_backup INCLUDING ALL)"
"$PGFANOUT" resync s --table public.item >resync.log 2>&1 || fail_setup resync
set_up_publisher "INSERT INTO item VALUES (2)"
wait_until 20 wait_for_subscriber 5 || fail_setup "wait after resync: $(print_status)"
set_up_subscriber "UPDATE item SET shelf = 'new'"
stop_applier; kill "$RELAY_PID"; wait "$RELAY_PID"
PGFANOUT=$CURRENT_BINARY
"$PGFANOUT" relay relay1 >>relay.log 2>&1 &
start_applier
wait_until 20 wait_for_subscriber 5 || fail_setup "wait after the upgrade: $(print_status)"
set_up_publisher "ALTER PUBLICATION p SET TABLE item WHERE (id < 20)"
if ! wait_for_subscriber 10; then
  record_fault "wait failed: $(print_status)"
  query_subscriber "$(get_status_field error | sed 's/.*schema: //')"
  wait_for_subscriber 15
fi
SHELVES=$(query_subscriber "SELECT array_agg(shelf ORDER BY id) FROM item")
[ "$SHELVES" = "{new,new}" ] || record_fault "column shelf has $SHELVES, expected {new,new}: $(print_status)"
exit_with_result
