#!/usr/bin/env bash
# Promise: A8, P1, P3, I1: an adopted prepared transaction survives restarts of the subscriber, and its commit delivers its rows.
# Trigger: a PostgreSQL 17 or 18 subscriber crashes near the end of a checkpoint while an adopted transaction is in doubt. A client reads the
#   table, and the server is restarted before the verdict. The applier and the relay run throughout. CONTROL=1 crashes it after the checkpoint.
#   VARIANT=one_crash omits the restart.
# Expected: the subscriber has the row.
# Actual: the row is lost silently, and wait exits with 0. In the variant the verdict is a permanent conflict, "ended manually".
# Cause: order.Recover in internal/apply/order/recovery.go applies CrashState only to own transactions. EndAdopted commits the restored one,
#   whose rows the reader has marked as aborted.
. "$(dirname "$0")/../lib.sh"
start_server publisher "$PUBLISHER_PORT"; start_server subscriber "$SUBSCRIBER_PORT" fsync=on
query_both "CREATE TABLE t (id int PRIMARY KEY)"; query_publisher "CREATE PUBLICATION p FOR TABLE t"
query_subscriber "CREATE SUBSCRIPTION builtin CONNECTION '$(format_dsn "$PUBLISHER_PORT")' PUBLICATION p WITH (two_phase = true)" 2>/dev/null
wait_until 30 has_result "$SUBSCRIBER_PORT" "SELECT subtwophasestate FROM pg_subscription" e || fail_setup "built-in subscription"
write_config; start_relay
wait_until 30 is_relay_streaming || fail_setup relay
query_publisher "BEGIN; INSERT INTO t VALUES (1); PREPARE TRANSACTION 'payment'"
wait_until 30 has_result "$SUBSCRIBER_PORT" "SELECT count(*) FROM pg_prepared_xacts" 1 || fail_setup PREPARE
run_command adopt s --from-subscription builtin || fail_setup adopt
start_applier
wait_for_subscriber 20 || fail_setup "wait after adopt"
crash_in_checkpoint subscriber "$SUBSCRIBER_PORT"
query_publisher "INSERT INTO t VALUES (2)"; wait_for_subscriber 10
query_subscriber "TABLE t" >/dev/null
[ "${VARIANT:-}" = one_crash ] || run_pg_ctl subscriber -m fast restart || fail_setup "restart the subscriber"
query_publisher "COMMIT PREPARED 'payment'" "INSERT INTO t VALUES (3)"
wait_for_subscriber 20; echo "wait: exit code $?; $(print_status)"
has_result "$SUBSCRIBER_PORT" "SELECT count(*) FROM t" 3 || record_fault "the subscriber lacks the committed row"
has_result "$SUBSCRIBER_PORT" "SELECT count(*) FROM pg_prepared_xacts" 0 || record_fault "a transaction stays prepared"
exit_with_result
