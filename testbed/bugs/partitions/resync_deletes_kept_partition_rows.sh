#!/usr/bin/env bash
# Promise: D7 (with removed_partitions = "keep" the rows of a removed partition stay, and a copy that would delete them stops).
# Trigger: the subscriber has kept the rows of a dropped partition of a published root. The operator runs `resync`, as the runbook says for a lost slot.
#   VARIANT=detach detaches the partition instead. VARIANT=skipped drops it in the range that the resync skips.
#   CONTROL=1 causes an automatic copy in place of the resync, which stops.
# Effect: the kept rows, which exist nowhere else, are deleted without a stop or a warning. `wait` and `verify` exit with 0.
# Cause: Policy.selectGuard in internal/apply/copier/policy.go returns no guard for a requested copy before it examines HasRetainedRows,
#   and a resync requests every table.
. "$(dirname "$0")/../lib.sh"
start_servers
query_both "CREATE TABLE event (id int PRIMARY KEY) PARTITION BY RANGE (id)" "CREATE TABLE event_old PARTITION OF event FOR VALUES FROM (0) TO (10)" \
  "CREATE TABLE event_new PARTITION OF event FOR VALUES FROM (10) TO (20)"
set_up_publisher "INSERT INTO event VALUES (1), (11)" "CREATE PUBLICATION p FOR TABLE event WITH (publish_via_partition_root)"
SUBSCRIPTION_KEYS='removed_partitions = "keep"' start_replication
removal_sql="DROP TABLE event_old"; [ "${VARIANT:-}" != detach ] || removal_sql="ALTER TABLE event DETACH PARTITION event_old"
if [ "${VARIANT:-}" = skipped ]; then stop_applier; set_up_publisher "$removal_sql"; else set_up_publisher "$removal_sql"; require_subscriber; stop_applier; fi
has_result "$SUBSCRIBER_PORT" "SELECT count(*) FROM event" 2 || fail_setup "the subscriber has not kept the row"
if is_control; then set_up_publisher "ALTER PUBLICATION p SET TABLE event WHERE (id <> 15)"; else "$PGFANOUT" resync s || echo "resync refuses"; fi
start_applier
wait_for_outcome
has_result "$SUBSCRIBER_PORT" "SELECT count(*) FROM event_old" 1 || record_fault "the kept row of event_old is deleted: $(print_status)"
exit_with_result
