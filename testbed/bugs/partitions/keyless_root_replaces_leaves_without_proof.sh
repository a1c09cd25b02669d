#!/bin/bash
# Promise: C1 (an automatic copy stops if it could delete data that only the subscriber has), C6.
# Trigger: publish_via_partition_root is turned on for an operator's tree whose root has no key. The subscriber has inserted rows that equal
#   a replicated one. With VARIANT=exchanged only the leaves have primary keys, and two rows with subscriber-only values exchange those
#   before the copy. CONTROL=1 does neither.
# Expected: the subscription stops, or the subscriber keeps its rows, and each value stays with its row.
# Actual: the copy deletes the subscriber's rows or exchanges the values, and the state is streaming.
# Cause: replacesLeaves (apply/copier/localpartitions.go) accepts a root without a key, for which the relay tracks nothing, and
#   GetLocalRowCheckSQL (apply/target/localrows.go) uses EXCEPT, which ignores the number of equal rows.
. "$(dirname "$0")/../lib.sh"
start_servers
query_both "CREATE TABLE event (day int, id int) PARTITION BY LIST (day); CREATE TABLE day_1 PARTITION OF event FOR VALUES IN (1)"
[ "${VARIANT:-}" != exchanged ] || { query_both "ALTER TABLE day_1 ADD PRIMARY KEY (id)"; query_subscriber "ALTER TABLE event ADD note text"; }
query_publisher "INSERT INTO event VALUES (1, 1), (1, 2)" "CREATE PUBLICATION p FOR TABLE event"
start_replication
publisher_sql="ALTER PUBLICATION p SET (publish_via_partition_root)" query="SELECT count(*) FROM event" expected=2
if is_control; then :
elif [ "${VARIANT:-}" = exchanged ]; then
  query_subscriber "UPDATE event SET note = id" || fail_setup "local values"
  publisher_sql+="; UPDATE event SET id = 3 WHERE id = 1; UPDATE event SET id = 1 WHERE id = 2; UPDATE event SET id = 2 WHERE id = 3"
  query="SELECT array_agg(note ORDER BY id) FROM event" expected="{2,1}"
else
  query_subscriber "INSERT INTO event VALUES (1, 1), (1, 1)" || fail_setup "local rows"
  expected=4
fi
query_publisher "$publisher_sql" || fail_setup "publication"
if wait_for_subscriber 15; then
  actual=$(query_subscriber "$query")
  [ "$actual" = "$expected" ] || record_fault "$query: expected $expected, actual $actual"
else
  has_state blocked || fail_setup "copy: $(print_status)"
fi
exit_with_result
