#!/usr/bin/env bash
# Promise: P1, D7 (partitions follow, and valid rows arrive).
# Trigger: below a published root with a default partition, a tenant's partition that has partitions of its own is dropped.
#   A later row of that tenant goes to the publisher's default partition. The subscriber started with the publisher's schema.
#   VARIANT=unique_index: the dropped partition is a leaf with a unique index of its own, on both servers. CONTROL=1 drops a plain leaf.
# Expected: the row arrives.
# Actual: conflict, 'no partition of relation "events_7" found for row' or a duplicate key, without repair SQL.
# Cause: the emptied partition stays attached with its bounds and constraints (removeRows in internal/apply/alter/removal.go, retireMember),
#   although the default partition has taken its range.
. "$(dirname "$0")/../lib.sh"
start_servers
query_both "CREATE TABLE events (tenant int, year int, id int, PRIMARY KEY (tenant, year, id)) PARTITION BY LIST (tenant)"
query_publisher "CREATE PUBLICATION p FOR TABLE events WITH (publish_via_partition_root)" || fail_setup "publication"
PARTITION_SQL="CREATE TABLE events_7 PARTITION OF events FOR VALUES IN (7)"
if is_control; then :
elif [ "${VARIANT:-}" = unique_index ]; then PARTITION_SQL+="; CREATE UNIQUE INDEX ON events_7 (id)"
else PARTITION_SQL+=" PARTITION BY LIST (year); CREATE TABLE events_7_2024 PARTITION OF events_7 FOR VALUES IN (2024)"
fi
query_both "$PARTITION_SQL"
start_replication
query_publisher "CREATE TABLE events_default PARTITION OF events DEFAULT" "INSERT INTO events VALUES (7, 2024, 1)" || fail_setup "partitions"
wait_for_subscriber 30 || fail_setup "first row"
query_publisher "DROP TABLE events_7" "INSERT INTO events VALUES (7, 2024, 2), (7, 2025, 2)" || fail_setup "removal"
wait_for_subscriber 20 || record_fault "the subscription is not current: $(print_status)"
has_result "$SUBSCRIBER_PORT" "SELECT count(*), min(id) FROM events" "2|2" || record_fault "the subscriber has other rows than the publisher"
exit_with_result
