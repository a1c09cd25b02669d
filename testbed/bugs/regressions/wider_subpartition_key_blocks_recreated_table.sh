#!/usr/bin/env bash
# Promise: D1, D2, D4: a table whose name is reused becomes NAME_retired_N, and a stop has repair SQL that resumes it.
# Trigger: a published root has two levels of partitions on both servers. The publisher creates it again with bigint instead of integer for the key
#   of the second level. CONTROL=1 keeps that type.
# Expected: the former table is retired, and the new one receives the rows.
# Actual: the subscription is blocked with `cannot alter column "id" because it is part of the partition key`, and has no repair SQL.
# Cause: acquireName (internal/apply/tablenames.go) reuses the retired table, because NeedsKeyConversion reads only the root's partition key.
. "$(dirname "$0")/../lib.sh"
start_servers
# format_creation_sql KEY_TYPE
format_creation_sql() {
  echo "CREATE TABLE event (region int, id $1, PRIMARY KEY (region, id)) PARTITION BY LIST (region);
    CREATE TABLE north PARTITION OF event FOR VALUES IN (1) PARTITION BY RANGE (id); CREATE TABLE north_low PARTITION OF north FOR VALUES FROM (0) TO (100)"
}
query_both "$(format_creation_sql int)"
query_publisher "INSERT INTO event VALUES (1, 1)" "CREATE PUBLICATION p FOR ALL TABLES WITH (publish_via_partition_root)" || fail_setup schema
start_replication
query_publisher "DROP TABLE event; $(format_creation_sql "$(is_control && echo int || echo bigint)")" "INSERT INTO event VALUES (1, 2)" || fail_setup migration
has_settled() { wait_for_subscriber 1 || has_state blocked || has_state conflict; }
wait_until 30 has_settled || fail_setup "neither current nor stopped"
if ! wait_for_subscriber 5; then record_fault "the subscription stops: $(print_status)"; else "$PGFANOUT" verify s || record_fault "the rows differ"; fi
exit_with_result
