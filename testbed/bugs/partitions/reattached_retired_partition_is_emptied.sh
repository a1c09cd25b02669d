#!/usr/bin/env bash
# Promise: I2, D7; docs/schema-changes.md: "A removal stops at a partition that the subscriber has loaded, or has attached again with rows."
# Trigger: the publisher drops an old partition below a published root. The subscriber detaches its emptied partition, loads archived rows
#   into it and attaches it again. The publisher then rewrites the root (VARIANT=truncate: truncates it; VARIANT=copy: attaches a loaded table).
#   CONTROL=1 loads the rows into a new table instead.
# Expected: the subscriber keeps its rows; the subscription may stop.
# Actual: the rows are deleted silently.
# Cause: get_partition_state (internal/apply/store/functions/local_partitions.sql) returns 'accepted' for every table in owned_objects, which has
#   the retired partition, without has_current_acceptance. listLocalPartitions (internal/apply/copier/localpartitions.go) skips it as IsRecorded.
. "$(dirname "$0")/../lib.sh"
start_servers
query_both "CREATE TABLE events (year int, id int, amount int, PRIMARY KEY (year, id)) PARTITION BY LIST (year)" \
  "CREATE TABLE events_2023 PARTITION OF events FOR VALUES IN (2023)" "CREATE TABLE events_2024 PARTITION OF events FOR VALUES IN (2024)"
query_publisher "INSERT INTO events VALUES (2023, 1), (2024, 2)" "CREATE PUBLICATION p FOR TABLE events WITH (publish_via_partition_root)" || fail_setup "publication"
start_replication
query_publisher "DROP TABLE events_2023" && wait_for_subscriber 30 || fail_setup "removal"
query_subscriber "ALTER TABLE events DETACH PARTITION events_2023" || fail_setup "detach"
if is_control; then query_subscriber "DROP TABLE events_2023" "CREATE TABLE events_2023 (LIKE events)" || fail_setup "new table"; fi
query_subscriber "INSERT INTO events_2023 SELECT 2023, generate_series(1, 100)" "ALTER TABLE events ATTACH PARTITION events_2023 FOR VALUES IN (2023)" || fail_setup "load"
case ${VARIANT:-} in
  truncate) query_publisher "TRUNCATE events" ;;
  copy) query_publisher "CREATE TABLE events_2025 (LIKE events); INSERT INTO events_2025 VALUES (2025, 3)" "ALTER TABLE events ATTACH PARTITION events_2025 FOR VALUES IN (2025)" ;;
  *) query_publisher "ALTER TABLE events ALTER amount TYPE bigint" ;;
esac || fail_setup "migration"
wait_until 40 has_settled 2 || record_fault "neither current nor blocked: $(print_status)"
has_result "$SUBSCRIBER_PORT" "SELECT count(*) FROM events_2023" 100 || record_fault "the subscriber's 100 rows were deleted: $(print_status)"
exit_with_result
