#!/usr/bin/env bash
# Promise: I2, U1: rows that only the subscriber has are deleted only at the operator's command, also after an upgrade.
# Trigger: under release 0.3.0 the subscriber creates a partition that the publisher lacks, and then loads it. After the upgrade
#   the publisher truncates the root. CONTROL=1 uses the new release throughout.
# Expected: the subscription stops, and the rows remain.
# Actual: the partition is emptied, and the state is streaming.
# Cause: classify_unrecorded_partitions (store/functions/local_partitions.sql) accepts a leaf whose rows are newer than its attachment.
. "$(dirname "$0")/../lib.sh"
start_servers
is_control && FIRST_RELEASE=$PGFANOUT || FIRST_RELEASE=${PGFANOUT_0_3_0:?}
query_both "CREATE TABLE event (id int PRIMARY KEY) PARTITION BY LIST (id); CREATE TABLE event_1 PARTITION OF event FOR VALUES IN (1)"
set_up_publisher "INSERT INTO event VALUES (1)" "CREATE PUBLICATION p FOR TABLE event WITH (publish_via_partition_root)"
PGFANOUT=$FIRST_RELEASE start_replication
set_up_subscriber "CREATE TABLE archive PARTITION OF event FOR VALUES IN (0)" "INSERT INTO archive VALUES (0)"
stop_applier; stop_relay
start_replication
set_up_publisher "TRUNCATE event"
wait_for_outcome
expect_subscriber_rows "SELECT count(*) FROM archive" 1
exit_with_result
