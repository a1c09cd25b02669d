#!/usr/bin/env bash
# Promise: P1, P3, I1, R9, B1: a prepared transaction survives restarts of the subscriber, and its commit delivers its rows.
# Trigger: a PostgreSQL 17 or 18 subscriber crashes near the end of a checkpoint while a transaction is in doubt. A client reads the table, and the
#   server is restarted before the running applier has reconnected, here because it is paused. CONTROL=1 crashes it after the checkpoint.
#   VARIANT=stopped_relay stops the relay instead. VARIANT=two_crashes stops the applier, and the second restart is a crash too.
# Expected: the subscriber has the row, or the subscription stops.
# Actual: the row is lost silently. The state is streaming, and wait exits with 0.
# Cause: readState in internal/apply/recovery.go clears MayHaveRestoredPrepares if a.hasRecovered, assuming that a running applier connects between
#   the two starts. It then commits the restored transaction, whose rows the reader has marked as aborted. ReadCrashState also misses two crashes.
#   With a stopped relay, the applier records the transaction as released but cannot prepare it again. The restored one is then no duplicate, and
#   addOwnTransactions in internal/apply/order/recovery.go takes it for the replacement.
. "$(dirname "$0")/../lib.sh"
start_server publisher "$PUBLISHER_PORT"; start_server subscriber "$SUBSCRIBER_PORT" fsync=on
query_both "CREATE TABLE t (id int PRIMARY KEY)"; query_publisher "CREATE PUBLICATION p FOR TABLE t"
start_replication
query_publisher "BEGIN; INSERT INTO t VALUES (1); PREPARE TRANSACTION 'payment'"
wait_for_subscriber 20 || fail_setup "PREPARE"
shutdown_mode=fast
case ${VARIANT:-} in
  stopped_relay) kill "$RELAY_PID"; wait "$RELAY_PID"; sleep 2 ;;
  two_crashes) stop_applier; shutdown_mode=immediate ;;
  *) kill -STOP "$APPLIER_PID" ;;
esac
crash_in_checkpoint subscriber "$SUBSCRIBER_PORT"
query_subscriber "TABLE t" CHECKPOINT >/dev/null
run_pg_ctl subscriber -m "$shutdown_mode" restart || fail_setup "restart the subscriber"
case ${VARIANT:-} in
  stopped_relay) "$PGFANOUT" relay relay1 >>relay.log 2>&1 & ;;
  two_crashes) start_applier ;;
  *) kill -CONT "$APPLIER_PID" ;;
esac
query_publisher "COMMIT PREPARED 'payment'"
wait_for_subscriber 15
query_publisher "INSERT INTO t VALUES (2)"
wait_for_subscriber 20; exit_code=$?
echo "wait: exit code $exit_code; $(print_status)"
[ "$exit_code" != 0 ] || has_result "$SUBSCRIBER_PORT" "SELECT count(*) FROM t" 2 || record_fault "wait exited with 0, but the subscriber lacks the committed row"
exit_with_result
