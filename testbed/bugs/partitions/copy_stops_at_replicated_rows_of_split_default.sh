#!/bin/bash
# Promise: C1 (a table is copied automatically after ATTACH PARTITION), T4 (other partitioning works).
# Trigger: the subscriber has its own partition in the range of the publisher's default one, and only the stream has written it. While the
#   copy after ATTACH PARTITION is pending, the publisher updates one of those rows; only the leaves have primary keys.
#   With VARIANT=renamed the root has the key, and is renamed after a DELETE. VARIANT=truncated truncates the default partition. CONTROL=1 only attaches.
# Expected: the copy completes.
# Actual: it stops with "a partition that only the subscriber has contains rows that the publisher lacks".
# Cause: listLocalPartitions (apply/copier/localpartitions.go) requires a released key for each such row. An UPDATE below a root without a key and
#   TRUNCATE released none, and requestReleasedKeys looked for the root under a name that the subscriber does not have yet.
. "$(dirname "$0")/../lib.sh"
start_servers
root_key=", PRIMARY KEY (id)" leaf_key=""
case ${VARIANT:-} in
  renamed) change_sql="DELETE FROM event WHERE id = 11; ALTER TABLE event RENAME TO history" ;;
  truncated) change_sql="TRUNCATE other" ;;
  *) change_sql="UPDATE event SET note = 'new' WHERE id = 11" root_key="" leaf_key="(PRIMARY KEY (id))" ;;
esac
! is_control || change_sql=""
query_both "CREATE TABLE event (id int NOT NULL, note text $root_key) PARTITION BY RANGE (id);
  CREATE TABLE low PARTITION OF event $leaf_key FOR VALUES FROM (0) TO (10); CREATE TABLE other PARTITION OF event $leaf_key DEFAULT"
query_subscriber "CREATE TABLE archive PARTITION OF event $leaf_key FOR VALUES FROM (10) TO (100)"
query_publisher "INSERT INTO event VALUES (1), (11), (12)" "CREATE TABLE high (LIKE low INCLUDING ALL)" \
  "CREATE PUBLICATION p FOR TABLE event WITH (publish_via_partition_root)"
start_replication
query_publisher "ALTER TABLE event ATTACH PARTITION high FOR VALUES FROM (500) TO (600); $change_sql" || fail_setup "attachment"
wait_for_subscriber 15 && "$PGFANOUT" verify s || record_fault "the copy has not completed: $(print_status)"
exit_with_result
