#!/usr/bin/env bash
# Promise: I2: rows that only the subscriber has are deleted only at the operator's command.
# Trigger: the subscriber loads two partitions of its own, and the publisher truncates the table. The operator runs the repair SQL
#   of the stop, which names one of them. CONTROL=1 detaches that partition instead.
# Expected: the subscription stops again, at the other partition.
# Actual: both are emptied.
# Cause: require_no_local_partition (store/functions/local_partitions.sql) prints accept_partitions(root), which accepts every leaf.
. "$(dirname "$0")/../known/lib.sh"
start_servers
query_both "CREATE TABLE event (id int PRIMARY KEY) PARTITION BY LIST (id); CREATE TABLE event_1 PARTITION OF event FOR VALUES IN (1)"
set_up_publisher "INSERT INTO event VALUES (1)" "CREATE PUBLICATION p FOR TABLE event WITH (publish_via_partition_root)"
start_replication
set_up_subscriber "CREATE TABLE local_2 PARTITION OF event FOR VALUES IN (2)" "CREATE TABLE local_3 PARTITION OF event FOR VALUES IN (3)" "INSERT INTO event VALUES (2), (3)"
set_up_publisher "TRUNCATE event"
wait_until 30 is_stopped || fail_setup "no stop at the first partition"
NAMED_PARTITION=$(get_status_field error | grep -o 'local_[23]' | head -n 1)
OTHER_PARTITION=$(tr 23 32 <<<"$NAMED_PARTITION")
if is_control; then set_up_subscriber "ALTER TABLE event DETACH PARTITION $NAMED_PARTITION"; else set_up_subscriber "$(get_status_field failure.repair_sql)"; fi
wait_for_subscriber 12
expect_subscriber_rows "SELECT count(*) FROM $OTHER_PARTITION" 1
exit_with_result
