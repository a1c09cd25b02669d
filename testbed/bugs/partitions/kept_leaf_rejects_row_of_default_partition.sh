#!/usr/bin/env bash
# Promise: P1, D4, D7 (valid rows arrive, or repair SQL resumes the subscription).
# Trigger: with removed_partitions = "keep" and partitions that are published under their own names, retention drops a partition,
#   and a late row of its range goes to the default partition. CONTROL=1 inserts a row of another range.
# Expected: the row arrives, or the subscription stops with repair SQL that resumes it.
# Actual: conflict, "violates partition constraint", without repair SQL; the message does not name the kept partition.
# Cause: the kept partition stays attached (detachFormerPartition in internal/apply/alter/parents.go), so the subscriber's default partition excludes its range.
. "$(dirname "$0")/../lib.sh"
start_servers
query_both "CREATE TABLE events (year int, id int, PRIMARY KEY (year, id)) PARTITION BY LIST (year)" \
  "CREATE TABLE events_2023 PARTITION OF events FOR VALUES IN (2023)" "CREATE TABLE events_default PARTITION OF events DEFAULT"
query_publisher "INSERT INTO events VALUES (2023, 1)" "CREATE PUBLICATION p FOR TABLE events" || fail_setup "publication"
SUBSCRIPTION_KEYS='removed_partitions = "keep"' start_replication
YEAR=2023; is_control && YEAR=2022
query_publisher "DROP TABLE events_2023" "INSERT INTO events VALUES ($YEAR, 2)" || fail_setup "removal"
if ! wait_for_subscriber 15; then
  get_status_field 'failure.repair_sql // ""' | query_subscriber
  wait_for_subscriber 15 || record_fault "the subscription is not current: $(print_status)"
fi
has_result "$SUBSCRIBER_PORT" "SELECT count(*) FROM events WHERE id = 2" 1 || record_fault "the late row is missing"
exit_with_result
