#!/usr/bin/env bash
# Promise: I2, U1: rows that only the subscriber has are deleted only at the operator's command, also after an upgrade.
# Trigger: under release 0.3.0 a subscriber that partitions an ordinary table of the publisher adds a partition, and then loads it.
#   After the upgrade the publisher truncates the table. CONTROL=1 uses the new release throughout.
#   VARIANT=twice upgrades to 0.4.0 in between.
# Expected: the rows move to pgfanout.saved_rows without a stop. Under CONTROL=1 the subscription stops and the rows remain.
# Actual: the partition is emptied, and the state is streaming.
# Cause: classify_unrecorded_partitions (store/functions/local_partitions.sql) accepts a leaf whose rows are newer than its attachment,
#   and the publisher has no bounds that would exclude them.
. "$(dirname "$0")/../lib.sh"
start_servers
is_control && FIRST_RELEASE=$PGFANOUT || FIRST_RELEASE=${PGFANOUT_0_3_0:?}
set_up_subscriber "CREATE TABLE event (id int PRIMARY KEY) PARTITION BY LIST (id); CREATE TABLE event_1 PARTITION OF event FOR VALUES IN (1)"
set_up_publisher "CREATE TABLE event (id int PRIMARY KEY)" "INSERT INTO event VALUES (1)" "CREATE PUBLICATION p FOR TABLE event"
PGFANOUT=$FIRST_RELEASE start_replication
set_up_subscriber "CREATE TABLE archive PARTITION OF event FOR VALUES IN (0)" "INSERT INTO archive VALUES (0)"
stop_applier; stop_relay
if [ "${VARIANT:-}" = twice ] && ! is_control; then PGFANOUT=${PGFANOUT_0_4_0:?} start_replication; stop_applier; stop_relay; fi
start_replication
set_up_publisher "TRUNCATE event"
wait_for_outcome
if is_control; then expect_subscriber_rows "SELECT count(*) FROM archive" 1; else expect_no_stop; fi
expect_subscriber_rows "SELECT id FROM archive UNION ALL SELECT id FROM (SELECT saved.id FROM pgfanout.saved_rows,
  pgfanout.parse_saved_row(column_names, row_text, NULL::event) saved) saved WHERE id = 0" 0
exit_with_result
