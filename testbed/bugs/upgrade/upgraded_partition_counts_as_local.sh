#!/usr/bin/env bash
# Promise: U1, T3, D6, D7: data of an earlier release continues, and TRUNCATE, rewrites and drops of partitions follow.
# Trigger: release 0.3.0 applies a transaction that creates a partition below a published root and inserts a row. After the upgrade the
#   publisher truncates the root. CONTROL=1 uses the new release throughout. VARIANT=rewrite widens a column instead.
# Expected: the table follows, because the subscriber has neither attached a partition nor written a row.
# Actual: blocked with "the subscriber has attached the partition public.event_2 with rows that may be its own".
# Cause: migration 006_local_rows.sql does not accept the partitions that an earlier release has created, and
#   pgfanout.find_local_partition (store/functions/truncation.sql) takes the rows of the attaching transaction as local.
. "$(dirname "$0")/../lib.sh"
start_servers
is_control && FIRST_RELEASE=$PGFANOUT || FIRST_RELEASE=${PGFANOUT_0_3_0:?}
query_both "CREATE TABLE event (id int PRIMARY KEY, amount int) PARTITION BY LIST (id); CREATE TABLE event_1 PARTITION OF event FOR VALUES IN (1)"
query_publisher "INSERT INTO event VALUES (1, 1); CREATE PUBLICATION p FOR TABLE event WITH (publish_via_partition_root)"
PGFANOUT=$FIRST_RELEASE start_replication
query_publisher "CREATE TABLE event_2 PARTITION OF event FOR VALUES IN (2); INSERT INTO event VALUES (2, 2)"
PGFANOUT=$FIRST_RELEASE wait_for_subscriber 10 || fail_setup "create the partition"
stop_applier; kill "$RELAY_PID"; wait "$RELAY_PID"
start_replication
if [ "${VARIANT:-}" = rewrite ]; then query_publisher "ALTER TABLE event ALTER amount TYPE bigint"; else query_publisher "TRUNCATE event"; fi
wait_for_subscriber 10 || record_fault "$(print_status)"
exit_with_result
