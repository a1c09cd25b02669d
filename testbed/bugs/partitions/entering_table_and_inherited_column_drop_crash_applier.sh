#!/usr/bin/env bash
# Promise: C1, D3, I1: a table that enters the slice is copied, and a dropped column follows, or `status` says why the subscription stops.
# Trigger: with schema_changes = "all", one transaction drops a column of an inheritance parent and adds an unrelated table to the publication.
#   VARIANT=additive gives its name to another column, with the default setting. VARIANT=returning drops it while the parent and
#   its child are outside the publication. CONTROL=1 omits the child.
# Expected: the subscription follows.
# Actual: the applier panics at each start, and the state is `disconnected`.
# Cause: DropsColumn (internal/apply/ddl/inheritance.go) dereferences Before, but DescribeDroppedColumns sets DroppedColumns in changes without one.
. "$(dirname "$0")/../lib.sh"
SUBSCRIPTION_KEYS='schema_changes = "all"'
case ${VARIANT:-} in
  returning) STATEMENTS=("ALTER PUBLICATION p DROP TABLE item" "ALTER TABLE item DROP note" "ALTER PUBLICATION p ADD TABLE item") ;;
  additive) SUBSCRIPTION_KEYS= STATEMENTS=("ALTER TABLE item DROP note; ALTER TABLE item RENAME remark TO note; ALTER PUBLICATION p ADD TABLE other") ;;
  *) STATEMENTS=("ALTER TABLE item DROP note; ALTER PUBLICATION p ADD TABLE other") ;;
esac
start_servers
query_both "CREATE TABLE item (id int PRIMARY KEY, note text, remark text)" "CREATE TABLE other (id int PRIMARY KEY)"
is_control || query_both "CREATE TABLE child (PRIMARY KEY (id)) INHERITS (item)"
query_publisher "INSERT INTO item VALUES (1, 'a')" "CREATE PUBLICATION p FOR TABLE item"
start_replication
query_publisher "${STATEMENTS[@]}" || fail_setup "DDL"
wait_for_subscriber 10 || { grep -q '^panic' applier.log && start_applier; wait_for_subscriber 10; } || record_fault "the subscription is not current: $(print_status)"
! grep -q '^panic' applier.log || record_fault "the applier has panicked $(grep -c '^panic' applier.log) times"
exit_with_result
