#!/usr/bin/env bash
# Promise: D3, D4, D7 (partitions and inheritance follow; repair SQL resumes a subscription).
# Trigger: with schema_changes = "all" and publish_via_partition_root, one transaction converts inheritance to declarative partitioning:
#   NO INHERIT, a new root, ATTACH PARTITION, and DROP TABLE of the former parent. CONTROL=1 commits NO INHERIT first.
# Expected: the subscriber follows, as it does with "additive".
# Actual: blocked with "cannot drop table events because other objects depend on it", and the repair SQL fails in the same way.
# Cause: the former parent is dropped while the subscriber's children, which become partitions of a published root, still inherit from it.
. "$(dirname "$0")/../lib.sh"
start_servers
query_both "CREATE TABLE events (id int PRIMARY KEY)" "CREATE TABLE events_1 (PRIMARY KEY (id)) INHERITS (events)"
query_publisher "INSERT INTO events_1 VALUES (1)" "CREATE PUBLICATION p FOR TABLES IN SCHEMA public WITH (publish_via_partition_root)" || fail_setup "schema"
SUBSCRIPTION_KEYS='schema_changes = "all"' start_replication
SEPARATION_SQL="ALTER TABLE events_1 NO INHERIT events;"
if is_control; then query_publisher "$SEPARATION_SQL" || fail_setup "NO INHERIT"; SEPARATION_SQL=""; fi
query_publisher "$SEPARATION_SQL ALTER TABLE events RENAME TO former_events; CREATE TABLE events (LIKE former_events INCLUDING ALL) PARTITION BY RANGE (id);
  ALTER TABLE events ATTACH PARTITION events_1 FOR VALUES FROM (0) TO (10); DROP TABLE former_events" "INSERT INTO events VALUES (2)" || fail_setup "migration"
if ! wait_for_subscriber 20; then
  REPAIR_SQL=$(get_status_field 'failure.repair_sql // ""')
  query_subscriber <<<"$REPAIR_SQL" || record_fault "the repair SQL has failed: $REPAIR_SQL"
  wait_for_subscriber 20 || record_fault "the subscription is not current: $(print_status)"
fi
has_result "$SUBSCRIBER_PORT" "SELECT array_agg(id ORDER BY id) FROM events" "{1,2}" || record_fault "the subscriber has other rows than the publisher"
exit_with_result
