#!/usr/bin/env bash
# Promise: D7; docs/schema-changes.md: "With removed_partitions = "keep", or if not all actions are published, a removed partition stays attached."
# Trigger: a publication without delete publishes the leaves of a two-level table under their own names, and retention drops an intermediate partition.
#   VARIANT=detach detaches it. VARIANT=all sets schema_changes = "all".
#   CONTROL=1 makes the removed partition a leaf.
# Expected: the subscriber's root keeps the rows.
# Actual: they silently leave the root.
# Cause: detachFormerPartition (internal/apply/alter/parents.go) looks for the guard of the removed table itself, and only its leaves have one.
. "$(dirname "$0")/../lib.sh"
start_servers
SUBPARTITION_SQL="PARTITION BY LIST (id); CREATE TABLE events_2023_default PARTITION OF events_2023 DEFAULT"
is_control && SUBPARTITION_SQL=""
ACTIONS="insert, update" REMOVAL_SQL="DROP TABLE events_2023"
case ${VARIANT:-} in
  detach) REMOVAL_SQL="ALTER TABLE events DETACH PARTITION events_2023" ;;
  all) SUBSCRIPTION_KEYS='schema_changes = "all"' ;;
esac
query_both "CREATE TABLE events (year int, id int, PRIMARY KEY (year, id)) PARTITION BY LIST (year)" \
  "CREATE TABLE events_2023 PARTITION OF events FOR VALUES IN (2023) $SUBPARTITION_SQL" "CREATE TABLE events_2024 PARTITION OF events FOR VALUES IN (2024)"
query_publisher "CREATE PUBLICATION p FOR TABLE events WITH (publish = '$ACTIONS')" || fail_setup "publication"
start_replication
query_publisher "INSERT INTO events VALUES (2023, 1), (2024, 2)" && wait_for_subscriber 30 || fail_setup "rows"
query_publisher "$REMOVAL_SQL" || fail_setup "removal"
wait_for_subscriber 30 || record_fault "the subscription is not current: $(print_status)"
has_result "$SUBSCRIBER_PORT" "SELECT count(*) FROM events" 2 ||
  record_fault "the root has lost the kept row; state $(get_status_field state), tables $(query_subscriber "SELECT array_agg(tablename) FROM pg_tables WHERE schemaname = 'public'")"
exit_with_result
