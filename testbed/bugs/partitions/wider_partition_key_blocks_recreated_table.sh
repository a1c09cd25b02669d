#!/usr/bin/env bash
# Promise: D1, D2, D4: a table whose name is reused becomes NAME_retired_N, and a stop has repair SQL that resumes it.
# Trigger: the publisher widens a partition key from integer to bigint. PostgreSQL cannot alter it, so the migration creates the table again.
#   The subscriber has a column grant on the table, or with VARIANT=table a table grant. VARIANT=root has no grant, but publishes the root, which is partitioned there too.
#   CONTROL=1 keeps the key's type.
# Expected: the former table is retired, and the new one receives the rows.
# Actual: the subscription is blocked with `cannot alter column "id" because it is part of the partition key`, and has no repair SQL.
# Cause: acquireName (internal/apply/alter/tablenames.go) reuses the retired table, because CanSucceed and HasKeyOf do not compare the types of the partition key.
. "$(dirname "$0")/../lib.sh"
start_servers
variant=${VARIANT:-} key_type=bigint
! is_control || key_type=int
# format_creation_sql TABLE KEY_TYPE
format_creation_sql() { echo "CREATE TABLE $1 (id $2 PRIMARY KEY, amount int) PARTITION BY RANGE (id); CREATE TABLE $1_low PARTITION OF $1 FOR VALUES FROM (0) TO (100)"; }
[ "$variant" != root ] || query_subscriber "$(format_creation_sql event int)" || fail_setup "root of the subscriber"
query_publisher "$(format_creation_sql event int)" "INSERT INTO event VALUES (1, 1)" "CREATE PUBLICATION p FOR ALL TABLES $([ "$variant" != root ] || echo "WITH (publish_via_partition_root)")" || fail_setup schema
start_replication
[ "$variant" = root ] || query_subscriber "CREATE ROLE reader" "GRANT SELECT $([ "$variant" = table ] || echo "(id)") ON event TO reader" || fail_setup grant
query_publisher "DROP TABLE event; $(format_creation_sql event $key_type)" "INSERT INTO event VALUES (2, 2)" || fail_setup migration
wait_until 30 is_current_or_stopped 1 || fail_setup "neither current nor stopped"
if ! wait_for_subscriber 5; then record_fault "the subscription stops: $(print_status)"; else "$PGFANOUT" verify s || record_fault "the rows differ"; fi
! is_control || [ "$variant" = root ] || has_result "$SUBSCRIBER_PORT" "SELECT has_column_privilege('reader', 'event', 'id', 'SELECT')" t || record_fault "the grant is lost"
exit_with_result
