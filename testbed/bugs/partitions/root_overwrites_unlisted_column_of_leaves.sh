#!/bin/bash
# Promise: D13 (a newly published column stops if the subscriber has its own values under that name), C1, C6.
# Trigger: the leaves of an operator's tree are published with a column list, and the subscriber fills an unlisted column. The publication
#   then lists their root, with all columns. CONTROL=1 lists the leaves with all columns.
# Expected: the subscription stops, and the values remain.
# Actual: the automatic copy overwrites them, and the state is streaming.
# Cause: replacesLeaves (apply/copier/localpartitions.go) accepts the rows of the leaves, but an entering root has no earlier version,
#   so none of its columns is examined as a new one.
. "$(dirname "$0")/../lib.sh"
start_servers
tree_sql="CREATE TABLE event (id int PRIMARY KEY, note text) PARTITION BY RANGE (id); CREATE TABLE low PARTITION OF event FOR VALUES FROM (0) TO (10);
  CREATE TABLE high PARTITION OF event FOR VALUES FROM (10) TO (20)"
query_both "$tree_sql"
query_publisher "INSERT INTO event VALUES (1, 'publisher'), (11, NULL)" "CREATE PUBLICATION p FOR TABLE low (id), high (id) WITH (publish_via_partition_root)"
start_replication
query_subscriber "UPDATE event SET note = 'local'" || fail_setup "local values"
listed_tables=event
! is_control || listed_tables="low, high"
query_publisher "ALTER PUBLICATION p SET TABLE $listed_tables" || fail_setup "publication"
wait_until 15 has_state blocked || record_fault "expected the state blocked, actual $(print_status)"
row_count=$(query_subscriber "SELECT count(*) FROM event WHERE note = 'local'")
[ "$row_count" = 2 ] || record_fault "$row_count of 2 local values remain"
exit_with_result
