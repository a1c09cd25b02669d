#!/usr/bin/env bash
# Promise: D4 (the repair SQL resumes the subscription), P5 (resync recovers it).
# Trigger: a parent drops a column that its inheritance child keeps. In the range that a resync skips, the child drops it too, and the parent
#   adds a column of that name. CONTROL=1 lets the child keep its column.
# Effect: the resync is blocked with SQLSTATE 42701, and its repair SQL fails in the same way.
# Cause: listRetiredColumnReceivers (internal/apply/alter/inheritedcolumns.go) lets the child keep the name, and the child's change then adds that name.
. "$(dirname "$0")/../lib.sh"
start_servers
query_both "CREATE TABLE item (id int PRIMARY KEY, note text)" "CREATE TABLE child (PRIMARY KEY (id)) INHERITS (item)"
query_publisher "INSERT INTO item VALUES (1, 'a')" "INSERT INTO child VALUES (2, 'b')" "CREATE PUBLICATION p FOR ALL TABLES" || fail_setup publication
start_replication
query_publisher "ALTER TABLE ONLY item DROP note"
wait_for_subscriber 20 || fail_setup "DROP COLUMN"
stop_applier
is_control || query_publisher "ALTER TABLE child DROP note"
query_publisher "ALTER TABLE item ADD note text"
"$PGFANOUT" resync s || fail_setup resync
start_applier
wait_until 25 has_settled || fail_setup "neither current nor blocked"
if has_state blocked; then
  query_subscriber "$(get_status_field failure.repair_sql)" && wait_for_subscriber 20 || record_fault "the repair SQL does not resume the subscription: $(print_status)"
fi
exit_with_result
