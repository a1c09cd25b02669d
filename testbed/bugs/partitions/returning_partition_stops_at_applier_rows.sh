#!/bin/bash
# Promise: C1: a table that enters the slice is copied automatically. D15 stops only at rows that the subscriber has written.
# Trigger: a publication lists the default partition instead of its root, the publisher widens a column, and a nested leaf is published again.
#   VARIANT=routed: the applier writes a row of the default partition to a member that the publisher has detached. The root leaves
#   the slice, and returns with that member attached again. CONTROL=1 omits the type change, or that row.
# Expected: the table is copied.
# Actual: blocked at "rows that were written on the subscriber while it was outside the slice", although only the applier has written them.
# Cause: the retirement of a member is not renewed when the applier's DDL rewrites it. In the variant, requireUnwrittenMembers
#   (apply/alter/departedmembers.go) also counts the rows that the applier has routed to a retired member.
. "$(dirname "$0")/../lib.sh"
start_servers
query_both "CREATE TABLE item (id int); CREATE TABLE event (id int PRIMARY KEY, amount int) PARTITION BY RANGE (id); CREATE TABLE other PARTITION OF event DEFAULT;
  CREATE TABLE year_1 PARTITION OF event FOR VALUES FROM (0) TO (20) PARTITION BY RANGE (id); CREATE TABLE day_1 PARTITION OF year_1 FOR VALUES FROM (0) TO (10);
  CREATE TABLE year_2 PARTITION OF event FOR VALUES FROM (20) TO (30)"
query_publisher "INSERT INTO event VALUES (1, 1)" "CREATE PUBLICATION p FOR TABLE event, item WITH (publish_via_partition_root)" || fail_setup "publication"
start_replication
statements=("ALTER PUBLICATION p SET TABLE other" "ALTER TABLE event ALTER amount TYPE bigint" "ALTER PUBLICATION p ADD TABLE day_1")
[ "${VARIANT:-}" != routed ] || statements=("ALTER TABLE event DETACH PARTITION year_2" "INSERT INTO event VALUES (21, 1)" "ALTER PUBLICATION p DROP TABLE event"
  "INSERT INTO year_2 TABLE other; DELETE FROM other; ALTER TABLE event ATTACH PARTITION year_2 FOR VALUES FROM (20) TO (30)" "ALTER PUBLICATION p ADD TABLE event")
! is_control || unset 'statements[1]'
for statement in "${statements[@]}" "UPDATE event SET amount = 2"; do
  query_publisher "$statement" || fail_setup "$statement"
  wait_for_subscriber 15 || { record_fault "stopped: $(print_status)"; exit_with_result; }
done
has_result "$SUBSCRIBER_PORT" "TABLE day_1" "1|2" || record_fault "day_1: expected 1|2, actual $(query_subscriber "TABLE day_1")"
exit_with_result
