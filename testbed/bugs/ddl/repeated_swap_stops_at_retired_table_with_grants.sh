#!/usr/bin/env bash
# Promise: D14: a table swap appears in one step.
# Trigger: a retired item_old has a grant that item lacks. In a backlog, a swap renames item to item_old, which is then updated and unpublished.
#   CONTROL=1 awaits each statement.
# Expected: the subscription continues.
# Actual: it is blocked with "left the publication while it awaited a copy" until the printed resync --table.
# Cause: reuseTable (internal/apply/alter/tablenames.go) keeps the table with the grant, and relies on a copy that the removal cancels.
. "$(dirname "$0")/../lib.sh"
STATEMENTS=("CREATE TABLE item_new (LIKE item INCLUDING ALL); INSERT INTO item_new TABLE item"
  "ALTER TABLE item RENAME TO item_old; ALTER TABLE item_new RENAME TO item; ALTER PUBLICATION p ADD TABLE item"
  "UPDATE item_old SET amount = 1" "ALTER PUBLICATION p DROP TABLE item_old")
start_servers
query_publisher "CREATE TABLE item (id int PRIMARY KEY, amount int); CREATE TABLE item_old (LIKE item INCLUDING ALL)" "INSERT INTO item VALUES (1, 0)" \
  "CREATE PUBLICATION p FOR TABLE item, item_old" || fail_setup "schema"
start_replication
query_subscriber "GRANT SELECT ON item_old TO PUBLIC" && query_publisher "DROP TABLE item_old" && wait_for_subscriber 30 || fail_setup "retirement"
is_control || stop_applier
for statement in "${STATEMENTS[@]}"; do
  query_publisher "$statement" && { ! is_control || wait_for_subscriber 30; } || fail_setup "$statement"
done
is_control || start_applier
wait_for_subscriber 30 || record_fault "the subscription is not current: $(print_status)"
exit_with_result
