#!/usr/bin/env bash
# Promise: F4, T1, K9: a server's time zone never changes a result, and resync copies the slice.
# Trigger: both servers have the same generated column with a timestamptz constant, and different time zones.
#   The subscription is upgraded from 0.3.0, and then resynchronized. CONTROL=1 gives both the zone UTC.
# Expected: the copy completes.
# Actual: blocked, because the column "has another expression on the publisher".
# Cause: sqlconn.ReadExpressionHashes hashes the result of pg_get_expr, which formats constants in the session's TimeZone.
. "$(dirname "$0")/../lib.sh"
start_server publisher "$PUBLISHER_PORT" "timezone='UTC'"
start_server subscriber "$SUBSCRIBER_PORT" "timezone='$(is_control && echo UTC || echo Asia/Tokyo)'"
query_both "CREATE TABLE item (id int PRIMARY KEY, created timestamptz, is_legacy bool GENERATED ALWAYS AS (created < '2020-01-01 00:00+00') STORED)"
query_publisher "INSERT INTO item VALUES (1, now())" "CREATE PUBLICATION p FOR TABLE item" || fail_setup publication
PGFANOUT=${PGFANOUT_0_3_0:?} start_replication
stop_applier; kill "$RELAY_PID"; wait "$RELAY_PID"
start_replication
"$PGFANOUT" resync s || fail_setup resync
wait_for_subscriber 20 || record_fault "the copy has not completed: $(print_status)"
exit_with_result
