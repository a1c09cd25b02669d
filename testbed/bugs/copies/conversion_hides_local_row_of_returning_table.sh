#!/usr/bin/env bash
# Promise: D15, I2: a table that left the slice and was then written locally returns only by `resync --table`.
# Trigger: partitions that are published under their own names leave the publication, and the subscriber inserts a row. The publisher
#   changes a column to bigint, and publishes them again. With VARIANT=concurrent the table is not partitioned, and the local INSERT
#   commits while the conversion waits for its lock. CONTROL=1 omits the conversion.
# Expected: the subscription stops with foreign_rows, or the row stays.
# Actual: the copy silently deletes the row.
# Cause (inferred): after the rewrite by followMissedColumns (internal/apply/alter/missedcolumns.go), the table counts as unwritten and is retired anew.
. "$(dirname "$0")/../lib.sh"
start_servers
if [ "${VARIANT:-}" = concurrent ]; then
  query_both "CREATE TABLE event (id int PRIMARY KEY, amount int)"
else
  query_both "CREATE TABLE event (id int PRIMARY KEY, amount int) PARTITION BY RANGE (id)" \
    "CREATE TABLE low PARTITION OF event FOR VALUES FROM (0) TO (10)" "CREATE TABLE high PARTITION OF event FOR VALUES FROM (10) TO (20)"
fi
query_publisher "INSERT INTO event VALUES (1, 1), (11, 11)" "CREATE PUBLICATION p FOR TABLE event"
start_replication
query_publisher "ALTER PUBLICATION p DROP TABLE event" && wait_for_subscriber 30 || fail_setup "removal"
if [ "${VARIANT:-}" = concurrent ] && ! is_control; then
  query_subscriber "INSERT INTO event VALUES (5, 5); DO 'BEGIN WHILE NOT EXISTS (SELECT FROM pg_locks WHERE NOT granted)
    AND clock_timestamp() < now() + interval ''10 s'' LOOP PERFORM pg_sleep(0.01); END LOOP; END'" & writer_pid=$!
  wait_until 10 has_result "$SUBSCRIBER_PORT" "SELECT count(*) FROM pg_locks WHERE relation = 'event'::regclass AND mode = 'RowExclusiveLock'" 1 || fail_setup "local INSERT"
else
  query_subscriber "INSERT INTO event VALUES (5, 5)" || fail_setup "local INSERT"
fi
is_control || query_publisher "ALTER TABLE event ALTER amount TYPE bigint"
query_publisher "ALTER PUBLICATION p ADD TABLE event" || fail_setup "return"
[ -z "${writer_pid:-}" ] || wait "$writer_pid" || fail_setup "local COMMIT"
wait_until 30 has_settled 2 || fail_setup "neither current nor blocked"
has_result "$SUBSCRIBER_PORT" "SELECT count(*) FROM $([ "${VARIANT:-}" = concurrent ] && echo event || echo low) WHERE id = 5" 1 ||
  record_fault "the subscriber's own row is deleted: $(print_status)"
exit_with_result
