#!/usr/bin/env bash
# Promise: C1, D7: valid changes of a publication need no operator.
# Trigger: in a backlog, publish_via_partition_root is turned off, a row is updated, and the root is unpublished. VARIANT=attached instead
#   attaches an empty table and inserts into it, and VARIANT=column adds a row filter and a column. CONTROL=1 awaits each statement.
# Expected: the subscription continues.
# Actual: it is blocked with "left the publication while it awaited a copy" until the printed resync --table.
# Cause: recordCanceledCopy (internal/publication/canceledcopy.go) has no proof that the change fits the subscriber's rows.
. "$(dirname "$0")/../lib.sh"
case ${VARIANT:-} in
  attached) STATEMENTS=("CREATE TABLE added (LIKE low INCLUDING ALL)" "ALTER TABLE event ATTACH PARTITION added DEFAULT" "INSERT INTO event VALUES (21)") ;;
  column) STATEMENTS=("ALTER PUBLICATION p SET TABLE event WHERE (id > 0), other" "ALTER TABLE event ADD note text") ;;
  *) STATEMENTS=("ALTER PUBLICATION p SET (publish_via_partition_root = false)") ;;
esac
STATEMENTS+=("UPDATE event SET amount = 1" "ALTER PUBLICATION p DROP TABLE event")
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
wait_for_subscriber 30 || record_fault "the subscription is not current: $(print_status)"
exit_with_result
