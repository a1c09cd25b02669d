#!/usr/bin/env bash
# Promise: I2, D4, D7: others' rows never change; a type change that would convert the rows of a kept partition or a local child stops.
# Trigger: both servers use Asia/Tokyo, and the subscriber keeps a dropped partition (removed_partitions = "keep"). The table leaves the publication,
#   a timestamp column becomes timestamptz, and it returns. VARIANT=child has a subscriber-only inheritance child instead. CONTROL=1 omits the conversion.
# Expected: the subscription stops, as it does for that change inside the slice, or the row keeps its meaning.
# Actual: the row, which exists nowhere else, silently becomes 9 hours later than the replicated row that had the same value.
# Cause: ConvertMissedColumns (internal/apply/ddl/missedcolumns.go) converts the whole tree `AT TIME ZONE 'UTC'`, also the tables that no copy replaces.
. "$(dirname "$0")/../lib.sh"
start_servers "timezone='Asia/Tokyo'"
if [ "${VARIANT:-}" = child ]; then
  query_both "CREATE TABLE event (id int PRIMARY KEY, created_at timestamp)"
  query_publisher "INSERT INTO event VALUES (11, '2020-01-01 12:00')" "CREATE PUBLICATION p FOR TABLE event"
  start_replication
  query_subscriber "CREATE TABLE archive () INHERITS (event)" "INSERT INTO archive VALUES (1, '2020-01-01 12:00')"
else
  query_both "CREATE TABLE event (id int PRIMARY KEY, created_at timestamp) PARTITION BY RANGE (id)" \
    "CREATE TABLE archive PARTITION OF event FOR VALUES FROM (0) TO (10)" "CREATE TABLE recent PARTITION OF event FOR VALUES FROM (10) TO (20)"
  query_publisher "INSERT INTO event VALUES (1, '2020-01-01 12:00'), (11, '2020-01-01 12:00')" "CREATE PUBLICATION p FOR TABLE event"
  SUBSCRIPTION_KEYS='removed_partitions = "keep"' start_replication
  query_publisher "DROP TABLE archive"
fi
query_publisher "ALTER PUBLICATION p DROP TABLE event"
is_control || query_publisher "ALTER TABLE event ALTER created_at TYPE timestamptz"
query_publisher "ALTER PUBLICATION p ADD TABLE event" || fail_setup "return"
wait_until 30 has_settled 2 || fail_setup "neither current nor blocked"
has_result "$SUBSCRIBER_PORT" "SELECT created_at = '2020-01-01 12:00' FROM archive" t ||
  record_fault "both rows had 12:00, but the subscriber has $(query_subscriber "SELECT array_agg(event) FROM event"): $(print_status)"
exit_with_result
