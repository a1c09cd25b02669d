#!/usr/bin/env bash
# Promise: I2 (others' rows never change), D4 (the repair SQL resumes a stop).
# Trigger: under removed_partitions = "keep", a `resync` stops at kept rows, and a local table references the root with ON DELETE CASCADE. The operator
#   saves the kept rows and runs the repair SQL, as the message says. CONTROL=1 sets session_replication_role = replica for it.
# Expected: the local table keeps its rows, as it does when the applier deletes rows.
# Actual: the local table's rows are deleted, and are saved nowhere. The message does not mention that table.
# Cause: the repair SQL of checkKeptRows (internal/apply/keptrows.go) is a DELETE, which fires foreign keys and triggers in the operator's session.
. "$(dirname "$0")/../lib.sh"
start_servers
query_both "CREATE TABLE event (id int PRIMARY KEY) PARTITION BY RANGE (id)" "CREATE TABLE event_old PARTITION OF event FOR VALUES FROM (0) TO (10)" \
  "CREATE TABLE event_new PARTITION OF event FOR VALUES FROM (10) TO (20)"
set_up_publisher "INSERT INTO event VALUES (1), (11)" "CREATE PUBLICATION p FOR TABLE event WITH (publish_via_partition_root)"
SUBSCRIPTION_KEYS='removed_partitions = "keep"' start_configured_replication
set_up_subscriber "CREATE TABLE remark (id int REFERENCES event ON DELETE CASCADE, note text)" "INSERT INTO remark VALUES (1, 'local')"
set_up_publisher "DROP TABLE event_old"; require_subscriber; stop_applier
"$PGFANOUT" resync s || fail_setup resync
start_applier
wait_for_outcome
if [ "$OUTCOME" = stopped ]; then
  role=origin; ! is_control || role=replica
  set_up_subscriber "CREATE TABLE event_archive AS TABLE event_old" "SET session_replication_role = $role" "$(get_status_field failure.repair_sql)"
  require_subscriber
fi
expect_subscriber_rows "SELECT note FROM remark" local
exit_with_result
