#!/usr/bin/env bash
# Promise: C1, D4: a table that is attached below a root is created with its keys.
# Trigger: only the leaves of a published root have primary keys. In a backlog, a table is attached and then renamed.
#   With VARIANT=reuse a partition without a key takes its former name. CONTROL=1 lets the copy finish in between.
# Expected: the subscriber's partition has its primary key.
# Actual: it has none, and wait exits with 0.
# Cause: changedTable.members (internal/apply/alter/constraints.go) keeps the table name of the attachment, so AddKeys finds no table.
. "$(dirname "$0")/../lib.sh"
start_servers
query_both "CREATE TABLE event (id int NOT NULL, note text) PARTITION BY RANGE (id)" "CREATE TABLE low PARTITION OF event (PRIMARY KEY (id)) FOR VALUES FROM (0) TO (10)"
query_publisher "CREATE TABLE staged (LIKE low INCLUDING ALL)" "INSERT INTO staged VALUES (11)" "CREATE PUBLICATION p FOR TABLE event WITH (publish_via_partition_root)" || fail_setup schema
start_replication
is_control || stop_applier
query_publisher "ALTER TABLE event ATTACH PARTITION staged FOR VALUES FROM (10) TO (20)" && { ! is_control || wait_for_subscriber 30; } || fail_setup attachment
query_publisher "ALTER TABLE staged RENAME TO high" || fail_setup rename
[ "${VARIANT:-}" != reuse ] || query_publisher "CREATE TABLE staged PARTITION OF event FOR VALUES FROM (20) TO (30)" "INSERT INTO event VALUES (21), (21)" || fail_setup reuse
is_control || start_applier
wait_for_subscriber 30 || record_fault "the subscription is not current: $(print_status)"
has_result "$SUBSCRIBER_PORT" "SELECT count(*) FROM pg_index WHERE indrelid = 'high'::regclass AND indisprimary" 1 || record_fault "the partition lacks its primary key"
"$PGFANOUT" verify s --schema; echo "verify --schema: exit code $?"
exit_with_result
