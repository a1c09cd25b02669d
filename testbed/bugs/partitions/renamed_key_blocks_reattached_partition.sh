#!/usr/bin/env bash
# Promise: C1, C4, D4: a copy completes under column and partition changes, and repair SQL resumes a stop.
# Trigger: only the leaves of a root in a FOR ALL TABLES publication have primary keys. In a backlog, a table is attached, detached and attached again,
#   and then the root's key column is renamed. VARIANT=swap exchanges its name with another column's. VARIANT=detached also renames it in between.
#   CONTROL=1 attaches the table only once.
# Expected: the copy completes, and the partition has the publisher's key.
# Actual: the copy stops with `column "id" of relation "high" does not exist`, as does the repair SQL.
#   In VARIANT=swap the partition gets its key on the other column, so a valid row is a conflict.
# Cause: renameMemberColumns (internal/apply/alter/constraints.go) takes every table in changedTables for one that has left the root, also after its return.
. "$(dirname "$0")/../lib.sh"
start_servers
query_both "CREATE TABLE event (id int NOT NULL, note text) PARTITION BY RANGE (id)" "CREATE TABLE low PARTITION OF event (PRIMARY KEY (id)) FOR VALUES FROM (0) TO (10)"
query_publisher "INSERT INTO event VALUES (1)" "CREATE TABLE high (LIKE low INCLUDING ALL)" "INSERT INTO high VALUES (11, 'a')" \
  "CREATE PUBLICATION p FOR ALL TABLES WITH (publish_via_partition_root)" || fail_setup schema
start_replication
stop_applier
attach_sql="ALTER TABLE event ATTACH PARTITION high FOR VALUES FROM (10) TO (20)"
query_publisher "$attach_sql" && { is_control || query_publisher "ALTER TABLE event DETACH PARTITION high"; } || fail_setup partition
if [ "${VARIANT:-}" = detached ] && ! is_control; then
  query_publisher "ALTER TABLE event RENAME id TO code" "ALTER TABLE high RENAME id TO code" "$attach_sql" "ALTER TABLE event RENAME code TO number"
elif ! { is_control || query_publisher "$attach_sql"; }; then fail_setup attachment
elif [ "${VARIANT:-}" = swap ]; then query_publisher "ALTER TABLE event RENAME note TO remark" "ALTER TABLE event RENAME id TO note" "ALTER TABLE event RENAME remark TO id"
else query_publisher "ALTER TABLE event RENAME id TO number"; fi || fail_setup rename
start_applier
wait_until 30 is_current_or_stopped 1 && query_publisher "INSERT INTO high VALUES (12, 'a')" && wait_until 30 is_current_or_stopped 1 || fail_setup "neither current nor stopped"
if ! wait_for_subscriber 5; then record_fault "the subscription stops: $(print_status)"; else "$PGFANOUT" verify s || record_fault "the rows differ"; fi
key_sql="SELECT pg_get_constraintdef(oid) FROM pg_constraint WHERE conrelid = 'high'::regclass AND contype IN ('p', 'u')"
has_result "$SUBSCRIBER_PORT" "$key_sql" "$(query_publisher "$key_sql")" || record_fault "keys of the partition: actual '$(query_subscriber "$key_sql")'"
exit_with_result
