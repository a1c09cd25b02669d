#!/bin/bash
# Promise: C1 (a table that enters the slice is copied automatically), D3 (schema_changes = "all" drops columns).
# Trigger: the publication lists a partition instead of a root that is an ordinary table on the subscriber. The publisher drops a column and
#   deletes a row, and the root returns. VARIANT=unrelated lists an unrelated table meanwhile. CONTROL=1 drops no column.
# Expected: the copy completes, because the subscriber has written nothing.
# Actual: it stops, and reports the values of the dropped column as subscriber-only ones.
# Cause: the returning table kept the dropped column, and getPairingCheckSQL (apply/copier/install.go) checks its values.
. "$(dirname "$0")/../lib.sh"
start_servers
query_publisher "CREATE TABLE event (id int PRIMARY KEY, note text) PARTITION BY RANGE (id); CREATE TABLE low PARTITION OF event FOR VALUES FROM (0) TO (10)" \
  "INSERT INTO event VALUES (1, 'first'), (2, 'second')" "CREATE TABLE item (id int PRIMARY KEY)" \
  "CREATE PUBLICATION p FOR TABLE event WITH (publish_via_partition_root)" || fail_setup "schema"
SUBSCRIPTION_KEYS='schema_changes = "all"' start_replication
listed_table=low
[ "${VARIANT:-}" != unrelated ] || listed_table=item
query_publisher "ALTER PUBLICATION p SET TABLE $listed_table" && wait_for_subscriber 20 || fail_setup "narrower publication"
is_control || query_publisher "ALTER TABLE event DROP note"
query_publisher "DELETE FROM event WHERE id = 2" "ALTER PUBLICATION p SET TABLE event" || fail_setup "wider publication"
wait_for_subscriber 15 && "$PGFANOUT" verify s || record_fault "the copy has not completed: $(print_status)"
exit_with_result
