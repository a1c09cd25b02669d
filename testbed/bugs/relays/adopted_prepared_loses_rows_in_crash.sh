#!/usr/bin/env bash
# Promise: A8, P1, P3, I1: an adopted prepared transaction survives restarts of the subscriber, and its commit delivers its rows.
# Trigger: a PostgreSQL 17 or 18 subscriber crashes near the end of a checkpoint while an adopted transaction is in doubt. A client reads the
#   table, and the server is restarted before the verdict. The applier and the relay run throughout. CONTROL=1 crashes it after the checkpoint.
#   VARIANT=one_crash omits the restart.
# Expected: the subscriber has the row.
# Actual: the row is lost silently, and wait exits with 0. In the variant the verdict is a permanent conflict, "ended manually".
# Cause: order.Recover in internal/apply/order/recovery.go applies CrashState only to own transactions. EndAdopted commits the restored one,
#   whose rows the reader has marked as aborted.
. "$(dirname "$0")/../tools/lib.sh"
# crash_in_checkpoint NAME PORT stops the server while a checkpoint writes pg_twophase, or in the control after that checkpoint, and restarts it.
# The empty prepared transactions only lengthen that step.
crash_in_checkpoint() {
  local checkpointer_pid index
  for index in $(seq 2500); do echo "BEGIN; PREPARE TRANSACTION 'filler_$index';"; done | run_sql "$2" || fail_setup "filler transactions"
  checkpointer_pid=$(run_sql "$2" "SELECT pid FROM pg_stat_activity WHERE backend_type = 'checkpointer'")
  if is_control; then run_sql "$2" CHECKPOINT; else run_sql "$2" "SELECT pg_sleep(1)" CHECKPOINT >/dev/null 2>&1 & fi
  timeout 30 python3 -c 'import os, signal, sys, time
directory, pid = sys.argv[1], int(sys.argv[2])
while len(os.listdir(directory)) < 3: pass
while True:  # a partial state file (below 132 bytes) would prevent a later start
    os.kill(pid, signal.SIGSTOP); time.sleep(0.2)
    if all(entry.stat().st_size >= 132 for entry in os.scandir(directory)): break
    os.kill(pid, signal.SIGCONT); time.sleep(0.001)
os.kill(pid, signal.SIGKILL)' "$1/pg_twophase" "$checkpointer_pid" || fail_setup "no file in $1/pg_twophase"
  wait_until 30 grep -q "automatic recovery in progress" "$1.log" && wait_until 40 has_result "$2" "SELECT 1" 1 2>/dev/null || fail_setup "recovery of $1"
  run_sql "$2" "SELECT format('ROLLBACK PREPARED %L;', gid) FROM pg_prepared_xacts WHERE gid LIKE 'filler%'" | run_sql "$2"
  is_control || grep -m 1 "could not recover two-phase state" "$1.log" || fail_setup "the checkpoint ended before the crash"
}
start_server publisher "$PUBLISHER_PORT"; start_server subscriber "$SUBSCRIBER_PORT" fsync=on max_prepared_transactions=2600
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
exit_with_result
