#!/usr/bin/env bash
# Promise: D4 (the repair SQL resumes the subscription, and local objects keep their meaning), K9.
# Trigger: a subscriber is restored from a dump and resynced. In the skipped range, the publisher has dropped the column amount and given its name to
#   the later column amount_new. A view reads only quantity, which lies between them. CONTROL=1 omits the restore.
# Effect: the resync stops at a "missed exchange of names" that never took place. Its repair SQL exchanges amount and quantity,
#   after which the view permanently returns the amounts as quantities, while `wait` and `verify` succeed.
# Cause: checkRestoredOrder (internal/apply/missedrenames.go) removes amount_new from actualNames and keeps the dropped column's counterpart,
#   so both lists have the same names in another order.
. "$(dirname "$0")/../lib.sh"
has_new_repair_sql() { repair_sql=$(get_status_field failure.repair_sql); [ "$repair_sql" != null ] && [ "$repair_sql" != "$previous_repair_sql" ]; }
is_current_or_repairable() { repair_sql=null; wait_for_subscriber 1 || has_new_repair_sql; }
start_servers
query_both "CREATE TABLE item (id int PRIMARY KEY, amount int, quantity int, amount_new int)"
query_subscriber "CREATE VIEW quantities AS SELECT quantity FROM item"
query_publisher "INSERT INTO item VALUES (1, 10, 3, 1000)" "CREATE PUBLICATION p FOR TABLE item"
start_replication
stop_applier
is_control || restore_subscriber
query_publisher "ALTER TABLE item DROP amount" "ALTER TABLE item RENAME amount_new TO amount"
"$PGFANOUT" resync s || fail_setup "resync"
start_applier
previous_repair_sql=
for _ in 1 2 3; do
  wait_until 40 is_current_or_repairable || fail_setup "neither current nor blocked with repair SQL: $(print_status)"
  [ "$repair_sql" != null ] || break
  echo "repair SQL: $repair_sql"
  query_subscriber "$repair_sql" || fail_setup "the repair SQL"
  previous_repair_sql=$repair_sql
done
wait_for_subscriber 20 && "$PGFANOUT" verify s || fail_setup "the resync has not ended: $(print_status)"
actual=$(query_subscriber "TABLE quantities")
[ "$actual" = 3 ] || record_fault "view quantities: expected 3, actual $actual; $(print_status)"
exit_with_result
