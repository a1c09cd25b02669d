#!/usr/bin/env bash
# Promise: C1, C4, D4: a copy completes under column and partition changes, and repair SQL resumes a stop.
# Trigger: only the leaves of a published root have primary keys. In a backlog, a table is attached, detached and published by itself,
#   and then the root's key column is renamed. VARIANT=reuse gives it the name of another column. CONTROL=1 omits the rename.
# Expected: the copy completes, and the detached table keeps its key.
# Actual: the copy stops with `column "number" named in key does not exist`, as does the repair SQL.
#   In VARIANT=reuse the detached table gets a UNIQUE constraint that the publisher lacks, so a valid row is a conflict.
# Cause: renameMemberColumns (internal/apply/alter/constraints.go) also renames the columns of a member that has left the root.
. "$(dirname "$0")/../lib.sh"
start_servers
query_both "CREATE TABLE event (id int NOT NULL, note text) PARTITION BY RANGE (id)" "CREATE TABLE low PARTITION OF event (PRIMARY KEY (id)) FOR VALUES FROM (0) TO (10)"
query_publisher "INSERT INTO event VALUES (1)" "CREATE TABLE high (LIKE low INCLUDING ALL)" "INSERT INTO high VALUES (11, 'a')" \
  "CREATE PUBLICATION p FOR TABLE event WITH (publish_via_partition_root)" || fail_setup schema
start_replication
stop_applier
query_publisher "ALTER TABLE event ATTACH PARTITION high FOR VALUES FROM (10) TO (20)" "ALTER TABLE event DETACH PARTITION high" "ALTER PUBLICATION p ADD TABLE high" || fail_setup partition
if is_control; then :
elif [ "${VARIANT:-}" = reuse ]; then query_publisher "ALTER TABLE event RENAME note TO remark" "ALTER TABLE event RENAME id TO note"
else query_publisher "ALTER TABLE event RENAME id TO number"; fi || fail_setup rename
start_applier
wait_until 30 is_current_or_stopped 1 && query_publisher "INSERT INTO high VALUES (12, 'a')" && wait_until 30 is_current_or_stopped 1 || fail_setup "neither current nor stopped"
if ! wait_for_subscriber 5; then record_fault "the subscription stops: $(print_status)"; else "$PGFANOUT" verify s || record_fault "the rows differ"; fi
exit_with_result
