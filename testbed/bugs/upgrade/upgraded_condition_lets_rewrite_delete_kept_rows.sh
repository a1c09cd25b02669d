#!/usr/bin/env bash
# Promise: D7 ("keep" retains rows), U1.
# Trigger: Release 0.3.0 keeps the rows of a dropped partition, and follows a rename of its enum label. After the upgrade, the publisher
#   rewrites the table. CONTROL=1 uses the current release throughout.
# Expected: the kept rows remain, or the subscription stops.
# Actual: they are deleted, and the state is streaming.
# Cause: only widenRetention in internal/apply/alter/removal.go corrects a condition, at the rename. Nothing corrects those that 0.3.0 left outdated.
. "$(dirname "$0")/../lib.sh"
start_servers
set_up_publisher "CREATE TYPE region AS ENUM ('north', 'south')" \
  "CREATE TABLE event (region region, id int, weight int, PRIMARY KEY (region, id)) PARTITION BY LIST (region)" \
  "CREATE TABLE event_north PARTITION OF event FOR VALUES IN ('north')" "CREATE TABLE event_south PARTITION OF event FOR VALUES IN ('south')" \
  "INSERT INTO event VALUES ('north', 1, 1), ('south', 1, 1)" "CREATE PUBLICATION p FOR TABLE event WITH (publish_via_partition_root)"
SUBSCRIPTION_KEYS='removed_partitions = "keep"'
current_release=$PGFANOUT
[ -x "${PGFANOUT_0_3_0:-}" ] || fail_setup "PGFANOUT_0_3_0 must name the binary of release 0.3.0"
is_control || PGFANOUT=$PGFANOUT_0_3_0
start_replication
set_up_publisher "DROP TABLE event_north" "ALTER TYPE region RENAME VALUE 'north' TO 'closed'"
wait_for_subscriber 20 || fail_setup "DDL: $(print_status)"
stop_applier; stop_relay
PGFANOUT=$current_release
start_relay; start_applier
wait_for_subscriber 20 && has_result "$SUBSCRIBER_PORT" "SELECT count(*) FROM event" 2 || fail_setup "upgrade: $(print_status)"
set_up_publisher "ALTER TABLE event ALTER weight TYPE bigint"
wait_for_subscriber 10 || is_stopped || fail_setup "neither applied nor stopped: $(print_status)"
has_result "$SUBSCRIBER_PORT" "SELECT count(*) FROM event" 2 || record_fault "the kept row is deleted: $(print_status)"
exit_with_result
