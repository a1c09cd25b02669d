#!/usr/bin/env bash
# Promise: P1, P3, R7, R9: a prepared transaction survives a failover of the subscriber, and its commit delivers its rows.
# Trigger: while no applier runs, a PostgreSQL 17 or 18 subscriber crashes near the end of a checkpoint, recovers, vacuums the table and fails over.
#   CONTROL=1 crashes it after the checkpoint.
# Expected: the subscriber has the row, or the subscription stops.
# Actual: the row is lost silently. The state is streaming, and wait exits with 0.
# Cause: the primary loses the transaction and removes its rows. The standby replays that removal but keeps the transaction prepared, and
#   hasRecoveredOnceSQL in internal/apply/store/crash.go takes every transaction of a promoted standby as intact.
. "$(dirname "$0")/../failover/lib.sh"
start_servers wal_keep_size=256MB
query_both "CREATE TABLE t (id int PRIMARY KEY)"; query_publisher "CREATE PUBLICATION p FOR TABLE t"
create_standby subscriber_standby "$SUBSCRIBER_STANDBY_PORT" "$SUBSCRIBER_PORT"
print_config 1 "$PUBLISHER_PORT" "$SUBSCRIBER_PORT $SUBSCRIBER_STANDBY_PORT" >pgfanout.toml
start_relay relay1; start_applier
wait_for_subscriber 30 || fail_setup "initial copy"
query_publisher "BEGIN; INSERT INTO t VALUES (1); PREPARE TRANSACTION 'payment'"
wait_for_subscriber 20 || fail_setup "PREPARE"
stop_applier
crash_in_checkpoint subscriber "$SUBSCRIBER_PORT"
query_subscriber "VACUUM t" "CREATE TABLE flushed ()"
wait_for_replay "$SUBSCRIBER_STANDBY_PORT" "$SUBSCRIBER_PORT"
run_pg_ctl subscriber -m immediate stop; promote_standby "$SUBSCRIBER_STANDBY_PORT"
start_applier
query_publisher "COMMIT PREPARED 'payment'"
wait_for_subscriber 20; exit_code=$?
echo "wait: exit code $exit_code; $(print_status)"
[ "$exit_code" != 0 ] || [ "$(count_rows "$SUBSCRIBER_STANDBY_PORT")" = 1 ] || record_fault "wait exited with 0, but the subscriber lacks the committed row"
exit_with_result
