#!/usr/bin/env bash
# Promise: C1, C4, D4: a table that is attached below a root is copied, also under column changes, and repair SQL resumes a stop.
# Trigger: only the leaves of a published root have primary keys. In a backlog, a table is attached, and then the key column is renamed.
#   CONTROL=1 lets the copy finish in between. VARIANT=swap gives the former name to another column.
# Expected: the copy completes.
# Actual: it stops with `column "id" of relation "high" does not exist`, and the repair SQL fails with the same error.
# Cause: changedTable.members (apply/alter/constraints.go) keeps the column names of the attachment until the end of the entry.
. "$(dirname "$0")/../lib.sh"
start_servers
query_both "CREATE TABLE event (id int NOT NULL, note text) PARTITION BY RANGE (id)" "CREATE TABLE low PARTITION OF event (PRIMARY KEY (id)) FOR VALUES FROM (0) TO (10)"
query_publisher "INSERT INTO event VALUES (1)" "CREATE TABLE high (LIKE low INCLUDING ALL)" "CREATE PUBLICATION p FOR TABLE event WITH (publish_via_partition_root)"
start_replication
is_control || stop_applier
query_publisher "ALTER TABLE event ATTACH PARTITION high FOR VALUES FROM (10) TO (20)" && { ! is_control || wait_for_subscriber 30; } || fail_setup "attachment"
query_publisher "ALTER TABLE event RENAME id TO event_id"
[ "${VARIANT:-}" != swap ] || query_publisher "ALTER TABLE event RENAME note TO id"
is_control || start_applier
wait_for_subscriber 60 || record_fault "the subscription is not current: $(print_status)"
has_result "$SUBSCRIBER_PORT" "SELECT pg_get_constraintdef(oid) FROM pg_constraint WHERE conname = 'high_pkey'" "PRIMARY KEY (event_id)" ||
  record_fault "the partition lacks its primary key on event_id"
exit_with_result
