#!/usr/bin/env bash
# Promise: D7 ("keep" retains the rows of a dropped or detached partition).
# Trigger: with removed_partitions = "keep", schema_changes = "all" and FOR ALL TABLES, retention detaches a partition and then drops it.
#   CONTROL=1 drops it directly.
# Expected: the subscriber's root keeps the rows, as it does in the control and with publish_via_partition_root.
# Actual: the kept partition is dropped silently.
# Cause: the drop under "all" (internal/apply/alter/tablenames.go) spares a kept partition only if hasRemainingParent finds its parent in the
#   same transaction's changes, and the DROP of a detached table changes no parent.
. "$(dirname "$0")/../lib.sh"
start_servers
query_both "CREATE TABLE events (year int, id int, PRIMARY KEY (year, id)) PARTITION BY LIST (year)" \
  "CREATE TABLE events_2023 PARTITION OF events FOR VALUES IN (2023)" "CREATE TABLE events_2024 PARTITION OF events FOR VALUES IN (2024)"
query_publisher "INSERT INTO events SELECT 2023, generate_series(1, 100)" "CREATE PUBLICATION p FOR ALL TABLES" || fail_setup "publication"
SUBSCRIPTION_KEYS=$'schema_changes = "all"\nremoved_partitions = "keep"' start_replication
is_control || query_publisher "ALTER TABLE events DETACH PARTITION events_2023 CONCURRENTLY" || fail_setup "detach"
wait_for_subscriber 30 && has_result "$SUBSCRIBER_PORT" "SELECT count(*) FROM events" 100 || fail_setup "rows before the drop"
query_publisher "DROP TABLE events_2023" || fail_setup "drop"
wait_for_subscriber 30 || record_fault "the subscription is not current: $(print_status)"
has_result "$SUBSCRIBER_PORT" "SELECT count(*) FROM events" 100 || record_fault "the 100 kept rows are lost: $(print_status)"
exit_with_result
